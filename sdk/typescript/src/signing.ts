/** Ids, keys and signed requests. */

import { createPrivateKey, createPublicKey, type KeyObject, randomBytes, randomUUID, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { decodeValue, encodeValue, viewBytes } from "./codec.js";
import { buildSignedMessage, hashTagged, verifySignature } from "./crypto.js";
import type { AccountId, Digest, PublicKey, Request, RequestId } from "./operations.js";
import * as wire from "./wire.js";

/** The DER encoding of an Ed25519 private key up to its seed (RFC 8410). */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const PUBLIC_KEY_AND_SIGNATURE_BYTES = 96;

export function createAccountId(): AccountId {
  return randomBytes(16).toString("hex");
}

/** Returns a UUIDv7 of `timeMs`. A UUIDv4 has the same variant and random bits. */
export function createRequestId(timeMs: number = Date.now()): RequestId {
  return `${timeMs.toString(16).padStart(12, "0")}7${randomUUID().replaceAll("-", "").slice(13)}`;
}

/** An Ed25519 key. Without a 32-byte `seed`, it is random. */
export class SecretKey {
  readonly publicKey: PublicKey;
  readonly #key: KeyObject;

  constructor(seed: Uint8Array = randomBytes(32)) {
    if (seed.length !== 32) throw new RangeError(`seed must have 32 bytes, got ${seed.length}`);
    this.#key = createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, seed]), format: "der", type: "pkcs8" });
    this.publicKey = createPublicKey(this.#key).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");
  }

  exportSeed(): Uint8Array {
    return this.#key.export({ format: "der", type: "pkcs8" }).subarray(-32);
  }

  signMessage(message: Uint8Array): Uint8Array {
    return sign(null, message, this.#key);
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
  const document = JSON.parse(readFileSync(path, "utf8"));
  if (document.format_version !== 1 || !document.account) {
    throw new RangeError(`${path} must be a key file of format_version 1 with an account`);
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
    const signature = key.signMessage(buildSignedMessage("mojave/request", networkId, hashBody(body)));
    return new SignedRequest(Buffer.concat([body, Buffer.from(key.publicKey, "hex"), signature]));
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
