/** Keys whose secret is outside the process's memory, such as in a key management service or in WebCrypto. */

import type { webcrypto } from "node:crypto";
import { verifySignature } from "./crypto.js";
import type { AccountId, PublicKey } from "./operations.js";

const PUBLIC_KEY_PATTERN = /^[0-9a-f]{64}$/i;

/** An Ed25519 key. A `SecretKey` is one too. */
export interface AsyncKey {
  readonly publicKey: PublicKey;
  /** Returns the 64-byte signature of `message` itself (RFC 8032), without hashing it first. */
  signMessage(message: Uint8Array): Promise<Uint8Array> | Uint8Array;
}

export interface AsyncSigner {
  account: AccountId;
  key: AsyncKey;
}

/** Throws `RangeError` for an invalid signature, which a gateway would only report after the request was stored. */
export async function requestSignature(key: AsyncKey, message: Uint8Array): Promise<Uint8Array> {
  if (!PUBLIC_KEY_PATTERN.test(key.publicKey)) {
    throw new RangeError(`publicKey must be 64 hexadecimal digits, got ${key.publicKey}`);
  }
  const signature = await key.signMessage(Buffer.from(message));
  if (!(signature instanceof Uint8Array && signature.length === 64)) {
    throw new RangeError("signMessage must return a Uint8Array of 64 bytes");
  }
  if (!verifySignature(key.publicKey, message, signature)) {
    throw new RangeError(`signMessage returned no Ed25519 signature of the message by publicKey ${key.publicKey}`);
  }
  return signature;
}

/** A key that scripts can use but not read. Store `keyPair` in IndexedDB to keep it. */
export class WebCryptoKey implements AsyncKey {
  private constructor(
    readonly keyPair: webcrypto.CryptoKeyPair,
    readonly publicKey: PublicKey,
  ) {}

  /** Returns a random key that is not extractable. */
  static async generate(): Promise<WebCryptoKey> {
    const keyPair = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
    return WebCryptoKey.fromKeyPair(keyPair as webcrypto.CryptoKeyPair);
  }

  static async fromKeyPair(keyPair: webcrypto.CryptoKeyPair): Promise<WebCryptoKey> {
    const { name } = keyPair.privateKey.algorithm;
    if (name !== "Ed25519") throw new RangeError(`the algorithm of keyPair must be Ed25519, got ${name}`);
    const publicKey = await crypto.subtle.exportKey("raw", keyPair.publicKey);
    return new WebCryptoKey(keyPair, Buffer.from(publicKey).toString("hex"));
  }

  async signMessage(message: Uint8Array): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.keyPair.privateKey, Uint8Array.from(message)));
  }
}
