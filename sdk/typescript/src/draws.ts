/** The draw of an event, the verification of its seed, and the ranks and admission times that follow from it. */

import { ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { encodeValue } from "./codec.js";
import { hashTagged } from "./crypto.js";
import type { AccountId, Digest, DrawSchedule, EventId } from "./operations.js";
import * as wire from "./wire.js";

export interface DrawSeed {
  value: Digest;
  closing_height: number;
  shares: { index: number; share: string }[];
}

export interface Draw {
  event: EventId;
  revision: number;
  schedule: DrawSchedule;
  /** Null until the draw has closed. */
  seed: DrawSeed | null;
}

/** `rank` and `admitted_at_ms` are null until the draw has a seed. */
export interface Admission {
  draw: Draw;
  opened_at_ms: number;
  rank: number | null;
  admitted_at_ms: number | null;
}

/** Returns a number below 2^32. A lower rank is admitted earlier. */
export function computeRank({ seed }: Draw, account: AccountId): number | null {
  if (!/^[0-9a-f]{32}$/i.test(account)) throw new RangeError(`account must be 32 hexadecimal digits, got ${account}`);
  return seed && Number.parseInt(hashTagged("mojave/rank:", Buffer.from(seed.value + account, "hex")).slice(0, 8), 16);
}

/** Returns the first ledger time at which `account` may order, once there is a seed. */
export function computeAdmissionTimeMs(draw: Draw, account: AccountId, openedAtMs = 0): number | null {
  const rank = computeRank(draw, account);
  const { closes_at_ms, starts_at_ms, ends_at_ms } = draw.schedule;
  if (rank === null) return null;
  if (openedAtMs > closes_at_ms) return ends_at_ms;
  return starts_at_ms + Number((BigInt(rank) * BigInt(ends_at_ms - starts_at_ms)) >> 32n);
}

const { Point } = ristretto255;
const { Fn: scalars } = Point;
type Element = InstanceType<typeof Point>;

function hashWide(tag: string, ...parts: Uint8Array[]): Uint8Array {
  return sha512(Buffer.concat([Buffer.from(tag), ...parts]));
}

function decodeElement(bytes: Uint8Array): Element {
  try {
    return Point.fromBytes(bytes);
  } catch {
    throw new RangeError(`${Buffer.from(bytes).toString("hex")} is not a group element`);
  }
}

/** Throws a RangeError unless `shares` are a quorum of valid ones under the coin keys `keys`. */
export function computeSeed(networkId: Digest, event: EventId, keys: string[], shares: DrawSeed["shares"]): Digest {
  const quorum = 2 * Math.floor((keys.length - 1) / 3) + 1;
  const indexes = new Set(shares.map(({ index }) => index));
  if (shares.length !== quorum || indexes.size !== quorum) {
    throw new RangeError(`a seed needs exactly ${quorum} shares of distinct validators`);
  }
  const scope = Buffer.concat([Buffer.from(networkId, "hex"), encodeValue(wire.eventId, event)]);
  const name = Buffer.from(hashTagged("mojave/draw:", scope), "hex");
  const base = ristretto255_hasher.deriveToCurve?.(hashWide("mojave/coin/base", name)) as Element;
  const factorial = keys.reduce((product, _, index) => scalars.mul(product, BigInt(index + 1)), 1n);
  const verifyShare = ({ index, share }: DrawSeed["shares"][number]): Element => {
    const [key, bytes] = [Buffer.from(keys[index] ?? "", "hex"), Buffer.from(share, "hex")];
    if (!Number.isInteger(index) || key.length === 0 || bytes.length !== 128) {
      throw new RangeError(`share ${index} must have 128 bytes and an index below ${keys.length}`);
    }
    const [element, response] = [decodeElement(bytes.subarray(0, 32)), bytesToNumberLE(bytes.subarray(96))];
    const challengeHash = hashWide("mojave/coin/challenge", key, name, bytes.subarray(0, 96));
    const challenge = scalars.create(bytesToNumberLE(challengeHash));
    const computeCommitment = (generator: Element, image: Element): Uint8Array =>
      generator.multiplyUnsafe(scalars.create(response)).subtract(image.multiplyUnsafe(challenge)).toBytes();
    const commitments = [computeCommitment(Point.BASE, decodeElement(key)), computeCommitment(base, element)];
    if (response >= scalars.ORDER || !Buffer.concat(commitments).equals(bytes.subarray(32, 96))) {
      throw new RangeError(`the proof of share ${index} is invalid`);
    }
    return element;
  };
  const verified = shares.map((share) => [share.index, verifyShare(share)] as const);
  let sum = Point.ZERO;
  for (const [index, element] of verified) {
    const others = [...indexes].filter((other) => other !== index);
    const factors = others.map((other) => scalars.div(BigInt(other + 1), scalars.create(BigInt(other - index))));
    sum = sum.add(element.multiplyUnsafe(factors.reduce((product, factor) => scalars.mul(product, factor), factorial)));
  }
  return hashTagged("mojave/coin/value", Buffer.concat([name, sum.toBytes()]));
}
