/** Hashes and signatures as the ledger uses them. */

import { ed25519 } from "@noble/curves/ed25519.js";
import type { Digest, PublicKey } from "./operations.js";
import { computeSha256, verifyNatively } from "./platform.js";

export function hashTagged(tag: string, data: Uint8Array): Digest {
  return computeSha256(Buffer.concat([Buffer.from(tag), data]));
}

/** The tag 1 and two digests. It is reused, since an allocation costs more than the hash. */
const merkleNode = Buffer.alloc(65, 1);

export function hashChildren(left: Digest, right: Digest): Digest {
  merkleNode.write(left + right, 1, "hex");
  return computeSha256(merkleNode);
}

export function buildSignedMessage(tag: string, networkId: Digest, digest: Digest): Uint8Array {
  return Buffer.concat([Buffer.of(tag.length + 32), Buffer.from(tag), Buffer.from(networkId + digest, "hex")]);
}

/**
 * Verifies with ZIP-215 validity, which is what validators use. OpenSSL is faster but accepts only a subset, and a
 * Byzantine validator could sign outside that subset to make valid certificates look forged.
 */
export function verifySignature(publicKey: PublicKey, message: Uint8Array, signature: Uint8Array): boolean {
  const keyBytes = Buffer.from(publicKey, "hex");
  return verifyNatively(keyBytes, message, signature) || ed25519.verify(signature, message, keyBytes, { zip215: true });
}
