/** Combinators for the Borsh encoding. */

export class Reader {
  offset = 0;

  constructor(readonly data: Buffer) {}

  /** Advances by `length` bytes and returns the previous offset. */
  consumeBytes(length: number): number {
    const start = this.offset;
    this.offset += length;
    if (this.offset > this.data.length) {
      throw new RangeError(`the encoding ends after ${this.data.length} bytes, but needs ${this.offset}`);
    }
    return start;
  }

  readVariant<T>(variants: readonly T[]): T {
    const tag = this.data.readUInt8(this.consumeBytes(1));
    const variant = variants[tag];
    if (variant === undefined) throw new RangeError(`a variant tag must be below ${variants.length}, got ${tag}`);
    return variant;
  }

  requireEnd(): void {
    const trailingCount = this.data.length - this.offset;
    if (trailingCount > 0) throw new RangeError(`the encoding has ${trailingCount} trailing bytes`);
  }
}

export interface Codec<T> {
  write(value: T, parts: Uint8Array[]): void;
  read(reader: Reader): T;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type Struct<F extends Fields> = { [Name in keyof F]: Decoded<F[Name]> };
type Union<V extends Record<string, Fields>> = { [Name in keyof V]: { type: Name } & Struct<V[Name]> }[keyof V];

export function encodeValue<T>(codec: Codec<T>, value: T): Buffer {
  const parts: Uint8Array[] = [];
  codec.write(value, parts);
  return Buffer.concat(parts);
}

export function decodeValue<T>(codec: Codec<T>, data: Buffer): T {
  const reader = new Reader(data);
  const value = codec.read(reader);
  reader.requireEnd();
  return value;
}

/** Views `data` as a Buffer without copying it. */
export function viewBytes(data: Uint8Array): Buffer {
  return Buffer.from(data.buffer, data.byteOffset, data.byteLength);
}

function writeUnsigned(value: number | bigint, length: number, parts: Uint8Array[]): void {
  const maximum = (1n << BigInt(8 * length)) - 1n;
  // A number above 2^53 has already lost digits.
  if (!(typeof value === "bigint" || Number.isSafeInteger(value)) || value < 0 || value > maximum) {
    throw new RangeError(`must be an exact integer from 0 to ${maximum}, got ${value}`);
  }
  const bytes = Buffer.allocUnsafe(8);
  bytes.writeBigUInt64LE(BigInt(value));
  parts.push(bytes.subarray(0, length));
}

function defineUnsigned(length: 1 | 2 | 4): Codec<number> {
  return {
    write: (value, parts) => writeUnsigned(value, length, parts),
    read: (reader) => reader.data.readUIntLE(reader.consumeBytes(length), length),
  };
}

export const u8 = defineUnsigned(1);
export const u16 = defineUnsigned(2);
export const u32 = defineUnsigned(4);
export const u64: Codec<bigint> = {
  write: (value, parts) => writeUnsigned(value, 8, parts),
  read: (reader) => reader.data.readBigUInt64LE(reader.consumeBytes(8)),
};
export const i64: Codec<bigint> = {
  write: (value, parts) => u64.write(BigInt.asUintN(64, value), parts),
  read: (reader) => BigInt.asIntN(64, u64.read(reader)),
};
/** A 64-bit time in milliseconds, which is exact as a number for 285,000 years. */
export const milliseconds: Codec<number> = {
  write: (value, parts) => writeUnsigned(value, 8, parts),
  read: (reader) => Number(u64.read(reader)),
};

export const utf8String: Codec<string> = {
  write(value, parts) {
    u32.write(Buffer.byteLength(value), parts);
    parts.push(Buffer.from(value));
  },
  read: (reader) => reader.data.toString("utf8", reader.consumeBytes(u32.read(reader)), reader.offset),
};

export function defineHex(length: number): Codec<string> {
  const pattern = new RegExp(`^[0-9a-fA-F]{${2 * length}}$`);
  return {
    write(value, parts) {
      if (typeof value !== "string" || !pattern.test(value)) {
        throw new RangeError(`must be ${2 * length} hexadecimal digits, got ${value}`);
      }
      parts.push(Buffer.from(value, "hex"));
    },
    read: (reader) => reader.data.toString("hex", reader.consumeBytes(length), reader.offset),
  };
}

export function defineEnum<const T>(values: readonly T[]): Codec<T> {
  return {
    write(value, parts) {
      const tag = values.indexOf(value);
      if (tag < 0) throw new RangeError(`must be one of ${values.join(", ")}, got ${value}`);
      u8.write(tag, parts);
    },
    read: (reader) => reader.readVariant(values),
  };
}

export const flag = defineEnum([false, true]);

export function defineOption<T>(inner: Codec<T>): Codec<T | null | undefined> {
  return {
    write(value, parts) {
      const isPresent = value !== null && value !== undefined;
      flag.write(isPresent, parts);
      if (isPresent) inner.write(value, parts);
    },
    read: (reader) => (flag.read(reader) ? inner.read(reader) : null),
  };
}

/** An option that takes no byte if it is absent. The next field never starts with `tag`. */
export function defineTaggedOption<T>(tag: number, inner: Codec<T>): Codec<T | null | undefined> {
  return {
    write(value, parts) {
      if (value === null || value === undefined) return;
      u8.write(tag, parts);
      inner.write(value, parts);
    },
    read(reader) {
      if (reader.data[reader.offset] !== tag) return undefined;
      reader.consumeBytes(1);
      return inner.read(reader);
    },
  };
}

export function defineList<T>(item: Codec<T>): Codec<T[]> {
  return {
    write(values, parts) {
      u32.write(values.length, parts);
      for (const value of values) item.write(value, parts);
    },
    read(reader) {
      // The length is untrusted, so the array grows only as items are read.
      const values = [];
      for (let remaining = u32.read(reader); remaining > 0; remaining--) values.push(item.read(reader));
      return values;
    },
  };
}

/** Throws unless `value` is an object with no other keys than `names`, since a misspelled key would be ignored. */
export function requireKnownKeys(value: unknown, names: readonly string[], noun: "field" | "option"): void {
  const describeExpected = (): string => (names.length > 0 ? `the ${noun}s ${names.join(", ")}` : `no ${noun}s`);
  if (Object.prototype.toString.call(value) !== "[object Object]") {
    throw new RangeError(`expected an object with ${describeExpected()}, got ${value === null ? null : typeof value}`);
  }
  for (const key of Object.keys(value as object)) {
    if (!names.includes(key)) throw new RangeError(`unknown ${noun} ${key}; expected ${describeExpected()}`);
  }
}

/** The fields in the order of `fields`. A value may also have `unencodedNames`. */
export function defineStruct<F extends Fields>(fields: F, unencodedNames: string[] = []): Codec<Struct<F>> {
  const entries = Object.entries(fields);
  const names = [...unencodedNames, ...Object.keys(fields)];
  return {
    write(value, parts) {
      requireKnownKeys(value, names, "field");
      for (const [name, codec] of entries) {
        try {
          codec.write(value[name], parts);
        } catch (error) {
          throw new RangeError(`${name}: ${(error as Error).message}`);
        }
      }
    },
    read(reader) {
      const value: Record<string, unknown> = {};
      for (const [name, codec] of entries) {
        const field = codec.read(reader);
        if (field !== undefined) value[name] = field;
      }
      return value as Struct<F>;
    },
  };
}

/** The index of `type` in `variants`, then that variant's fields. */
export function defineUnion<V extends Record<string, Fields>>(variants: V): Codec<Union<V>> {
  const tag = defineEnum(Object.keys(variants));
  const structs = new Map(Object.entries(variants).map(([type, fields]) => [type, defineStruct(fields, ["type"])]));
  return {
    write(value, parts) {
      const type = value.type as string;
      tag.write(type, parts);
      structs.get(type)?.write(value, parts);
    },
    read(reader) {
      const type = tag.read(reader);
      return { type, ...structs.get(type)?.read(reader) } as Union<V>;
    },
  };
}
