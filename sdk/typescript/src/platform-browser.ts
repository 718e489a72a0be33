/** The functions of `platform.ts` for browsers. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type * as platform from "./platform.js";

type Platform = typeof platform;

/** `crypto.randomUUID` exists only in secure contexts. */
export function createRandomUuid(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return bytesToHex(bytes.map((byte, index) => (index === 8 ? (byte & 0x3f) | 0x80 : byte)));
}

export const decodePercentEscapes: Platform["decodePercentEscapes"] = decodeURIComponent;

export function scheduleTask(task: () => void): void {
  setTimeout(task);
}

export const deriveKeyPair: Platform["deriveKeyPair"] = (seed) => ({
  publicKey: bytesToHex(ed25519.getPublicKey(seed)),
  signMessage: (message) => ed25519.sign(message, seed),
});

/** WebCrypto has no synchronous verification. */
export const verifyNatively: Platform["verifyNatively"] = () => false;

export const computeSha256: Platform["computeSha256"] = (data) => bytesToHex(sha256(data));

export const readTextFile: Platform["readTextFile"] = (path) => {
  throw new RangeError(`a browser cannot read the file ${path}; use Network.parse or WebCryptoKey`);
};

export const getDefaultToken: Platform["getDefaultToken"] = () => "";

export const createUtilizationMeter: Platform["createUtilizationMeter"] = () => () => 0;

/** All tabs share six HTTP/1.1 connections to an origin, so it needs an earlier response over HTTP/2 or HTTP/3. */
export const canHoldStream: Platform["canHoldStream"] = (url) => {
  const prefix = `${new URL(url).origin}/`;
  const entries: { name: string; nextHopProtocol?: string }[] = performance.getEntries();
  const newest = entries.filter(({ name, nextHopProtocol }) => nextHopProtocol && name.startsWith(prefix)).at(-1);
  return /^h[23]/.test(newest?.nextHopProtocol ?? "");
};
