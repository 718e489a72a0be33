/** The token that a ticket's holder shows at the gate, as hexadecimal text. */

import { type AsyncKey, requestSignature } from "./async-keys.js";
import { decodeValue, encodeValue } from "./codec.js";
import { buildSignedMessage, hashTagged, verifySignature } from "./crypto.js";
import type { Digest, EventId, ScanPermit, ScanToken } from "./operations.js";
import type { SecretKey } from "./signing.js";
import * as wire from "./wire.js";

function buildMessage(networkId: Digest, permit: ScanPermit): ReturnType<typeof buildSignedMessage> {
  const digest = hashTagged("mojave/scan-permit:", encodeValue(wire.scanPermit, permit));
  return buildSignedMessage("mojave/request", networkId, digest);
}

function encodeToken(permit: ScanPermit, key: AsyncKey, signature: Uint8Array): string {
  const token = { permit, public_key: key.publicKey, signature: Buffer.from(signature).toString("hex") };
  return encodeValue(wire.scanToken, token).toString("hex");
}

export function signPermit(networkId: Digest, key: SecretKey, permit: ScanPermit): string {
  return encodeToken(permit, key, key.signMessage(buildMessage(networkId, permit)));
}

export async function signPermitAsync(networkId: Digest, key: AsyncKey, permit: ScanPermit): Promise<string> {
  return encodeToken(permit, key, await requestSignature(key, buildMessage(networkId, permit)));
}

export function verifyToken(networkId: Digest, token: ScanToken): boolean {
  return verifySignature(token.public_key, buildMessage(networkId, token.permit), Buffer.from(token.signature, "hex"));
}

export function decodeToken(text: string, event: EventId): ScanToken {
  const token = decodeValue(wire.scanToken, Buffer.from(text, "hex"));
  const { issuer, number } = token.permit.ticket.event;
  if (issuer !== event.issuer.toLowerCase() || number !== event.number) {
    throw new RangeError(`token is for event ${issuer}/${number}, expected ${event.issuer}/${event.number}`);
  }
  return token;
}
