/** The token that a ticket's holder shows at the gate, as hexadecimal text. */

import { decodeValue, encodeValue } from "./codec.js";
import { buildSignedMessage, hashTagged, verifySignature } from "./crypto.js";
import type { Digest, EventId, ScanPermit, ScanToken } from "./operations.js";
import type { SecretKey } from "./signing.js";
import * as wire from "./wire.js";

function buildMessage(networkId: Digest, permit: ScanPermit): ReturnType<typeof buildSignedMessage> {
  const digest = hashTagged("mojave/scan-permit:", encodeValue(wire.scanPermit, permit));
  return buildSignedMessage("mojave/request", networkId, digest);
}

export function signPermit(networkId: Digest, key: SecretKey, permit: ScanPermit): string {
  const signature = Buffer.from(key.signMessage(buildMessage(networkId, permit))).toString("hex");
  return Buffer.from(encodeValue(wire.scanToken, { permit, public_key: key.publicKey, signature })).toString("hex");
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
