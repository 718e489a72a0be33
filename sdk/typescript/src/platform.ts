/** What the SDK needs from Node.js. The browser build replaces this module with `platform-browser.ts`. */

import { createPrivateKey, createPublicKey, hash, type KeyObject, sign, verify } from "node:crypto";
import { readFileSync } from "node:fs";
import { performance } from "node:perf_hooks";

export { randomUUID as createRandomUuid } from "node:crypto";
export { unescape as decodePercentEscapes } from "node:querystring";
export { setImmediate as scheduleTask } from "node:timers";

/** The DER encoding of an Ed25519 private key up to its seed (RFC 8410). */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

export interface KeyPair {
  publicKey: string;
  signMessage(message: Uint8Array): Uint8Array;
}

function importJwk(seed: Uint8Array): KeyObject {
  const d = Buffer.from(seed).toString("base64url");
  return createPrivateKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", d, x: "" } });
}

function importDer(seed: Uint8Array): KeyObject {
  return createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, seed]), format: "der", type: "pkcs8" });
}

/**
 * Node.js 20 is nine times slower with DER, and 24 refuses a JWK without its public key (journal/decisions/signers.md).
 */
function selectImporter(): (seed: Uint8Array) => KeyObject {
  try {
    importJwk(new Uint8Array(32));
    return importJwk;
  } catch {
    return importDer;
  }
}

const importKey = selectImporter();

export function deriveKeyPair(seed: Uint8Array): KeyPair {
  const key = importKey(seed);
  const publicKey = Buffer.from(createPublicKey(key).export({ format: "jwk" }).x ?? "", "base64url").toString("hex");
  return { publicKey, signMessage: (message) => sign(null, message, key) };
}

/** A fast check that accepts only valid signatures, but not all of them. */
export function verifyNatively(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  const x = Buffer.from(publicKey).toString("base64url");
  return verify(null, message, createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } }), signature);
}

/** Returns the digest in hexadecimal. */
export function computeSha256(data: Uint8Array): string {
  return hash("sha256", data, "hex");
}

export function readTextFile(path: string): string {
  return readFileSync(path, "utf8");
}

export function getDefaultToken(): string {
  return process.env.MOJAVE_GATEWAY_TOKEN ?? "";
}

/** Each call of the result returns the busy fraction of the event loop since the previous call. */
export function createUtilizationMeter(): () => number {
  let previous = performance.eventLoopUtilization();
  return () => {
    const { utilization } = performance.eventLoopUtilization(previous);
    previous = performance.eventLoopUtilization();
    return utilization || 0;
  };
}

/** Returns whether an endless response from `url` delays no other call. Node.js opens a connection per call. */
export function canHoldStream(_url: string): boolean {
  return true;
}
