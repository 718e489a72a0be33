/** Ids, keys and signed requests. */

import { type AsyncKey, requestSignature } from "./async-keys.js";
import { decodeValue, encodeValue, viewBytes } from "./codec.js";
import { buildSignedMessage, hashTagged, verifySignature } from "./crypto.js";
import type { AccountId, Digest, PublicKey, Request, RequestId } from "./operations.js";
import { createRandomUuid, deriveKeyPair, type KeyPair, readTextFile } from "./platform.js";
import * as wire from "./wire.js";

const PUBLIC_KEY_AND_SIGNATURE_BYTES = 96;

function createRandomBytes(length: number): Buffer {
  return crypto.getRandomValues(Buffer.alloc(length));
}

export function createAccountId(): AccountId {
  return createRandomBytes(16).toString("hex");
}

/** Returns a UUIDv7 of `timeMs`. A UUIDv4 has the same variant and random bits. */
export function createRequestId(timeMs: number = Date.now()): RequestId {
  return `${timeMs.toString(16).padStart(12, "0")}7${createRandomUuid().replaceAll("-", "").slice(13)}`;
}

/** An Ed25519 key. Without a 32-byte `seed`, it is random. */
export class SecretKey {
  readonly publicKey: PublicKey;
  readonly #seed: Uint8Array;
  readonly #keyPair: KeyPair;

  constructor(seed: Uint8Array = createRandomBytes(32)) {
    if (seed.length !== 32) throw new RangeError(`seed must have 32 bytes, got ${seed.length}`);
    this.#seed = Uint8Array.from(seed);
    this.#keyPair = deriveKeyPair(this.#seed);
    this.publicKey = this.#keyPair.publicKey;
  }

  exportSeed(): Uint8Array {
    return Buffer.from(this.#seed);
  }

  signMessage(message: Uint8Array): Uint8Array {
    return this.#keyPair.signMessage(message);
  }
}

/** An account and its key or recovery key. */
export interface Signer {
  account: AccountId;
  key: SecretKey;
}

/** Returns a random id and key, for an account that is not open yet. */
export function createSigner(): Signer {
  return { account: createAccountId(), key: new SecretKey() };
}

/** Reads a key file that the `mojave` command wrote. */
export function loadSigner(path: string): Signer {
  const document = JSON.parse(readTextFile(path));
  if (document.format_version !== 1 || !document.account || !document.secret_key) {
    throw new RangeError(`${path} must be a key file of format_version 1 with an account and a secret_key`);
  }
  return { account: document.account, key: new SecretKey(Buffer.from(document.secret_key, "hex")) };
}

/** Store `data` before the first submission, and resending is safe even after a crash. */
export class SignedRequest {
  readonly sender: AccountId;
  readonly requestId: RequestId;
  readonly digest: Digest;

  constructor(readonly data: Uint8Array) {
    const bytes = viewBytes(data);
    this.sender = bytes.toString("hex", 0, 16);
    this.requestId = bytes.toString("hex", 16, 32);
    this.digest = hashBody(bytes.subarray(0, -PUBLIC_KEY_AND_SIGNATURE_BYTES));
  }

  static sign(networkId: Digest, key: SecretKey, request: Request): SignedRequest {
    const body = encodeValue(wire.request, request);
    return attachSignature(body, key, key.signMessage(buildRequestMessage(networkId, body)));
  }

  static async signAsync(networkId: Digest, key: AsyncKey, request: Request): Promise<SignedRequest> {
    const body = encodeValue(wire.request, request);
    return attachSignature(body, key, await requestSignature(key, buildRequestMessage(networkId, body)));
  }

  decodeBody(): Request {
    return decodeValue(wire.signedRequest, viewBytes(this.data)).request;
  }

  /** Returns whether `data` decodes, and its own public key signed it for `networkId`. */
  hasValidSignature(networkId: Digest): boolean {
    try {
      const { public_key, signature } = decodeValue(wire.signedRequest, viewBytes(this.data));
      const message = buildSignedMessage("mojave/request", networkId, this.digest);
      return verifySignature(public_key, message, Buffer.from(signature, "hex"));
    } catch {
      return false;
    }
  }
}

function hashBody(body: Uint8Array): Digest {
  return hashTagged("mojave/request:", body);
}

function buildRequestMessage(networkId: Digest, body: Uint8Array): Uint8Array {
  return buildSignedMessage("mojave/request", networkId, hashBody(body));
}

function attachSignature(body: Uint8Array, key: AsyncKey, signature: Uint8Array): SignedRequest {
  return new SignedRequest(Buffer.concat([body, Buffer.from(key.publicKey, "hex"), signature]));
}
