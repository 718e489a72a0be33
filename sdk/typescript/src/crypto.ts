/** Hashes and signatures as the ledger uses them. */

import { createPublicKey, hash, verify } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Digest, PublicKey } from "./operations.js";

export function hashTagged(tag: string, data: Uint8Array): Digest {
  return hash("sha256", Buffer.concat([Buffer.from(tag), data]), "hex");
}

/** The tag 1 and two digests. It is reused, since an allocation costs more than the hash. */
const merkleNode = Buffer.alloc(65, 1);

export function hashChildren(left: Digest, right: Digest): Digest {
  merkleNode.write(left + right, 1, "hex");
  return hash("sha256", merkleNode, "hex");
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
  const key = createPublicKey({
    format: "jwk",
    key: { kty: "OKP", crv: "Ed25519", x: keyBytes.toString("base64url") },
  });
  return verify(null, message, key, signature) || ed25519.verify(signature, message, keyBytes, { zip215: true });
}
