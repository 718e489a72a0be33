/** Recognizes requests that no resend can resolve: before they are signed, and after the ledger refuses them. */

import { type LedgerError, RejectedError, UnresolvedError } from "./errors.js";
import type { Network } from "./network.js";
import { MAX_SEATS_PER_PURCHASE, type Operation, type RequestId } from "./operations.js";
import type { SignedRequest } from "./signing.js";
import type { Outcome } from "./views.js";

/** An id of another format than UUIDv7 whose time is this far ahead counts as never executable. */
const ID_HORIZON_MS = 10 * 365 * 24 * 3_600_000;

/** Returns why validators never order `operation`, or null if they do. */
export function describeMalformedOperation(operation: Operation): string | null {
  if (operation.type !== "purchase") return null;
  const { seats } = operation;
  const range = `1 to ${MAX_SEATS_PER_PURCHASE}`;
  const isInRange = (count: number): boolean => count >= 1 && count <= MAX_SEATS_PER_PURCHASE;
  if (seats.type === "any") return isInRange(seats.count) ? null : `seats: count must be ${range}, got ${seats.count}`;
  const { numbers } = seats;
  if (isInRange(numbers.length) && numbers.every((seat, index) => seat > (numbers[index - 1] ?? -1))) return null;
  return `seats: numbers must be ${range} distinct seats in ascending order, got [${numbers.join(", ")}]`;
}

function getIdTimeMs(requestId: RequestId): number {
  return Number.parseInt(requestId.slice(0, 12), 16);
}

function getIdAgeMs(requestId: RequestId): number {
  return Date.now() - getIdTimeMs(requestId);
}

function isOutsideNetworkLifetime(requestId: RequestId, network: Network): boolean {
  const firstWatermarkMs = network.createdAtMs - network.recordRetentionMs;
  return getIdTimeMs(requestId) < firstWatermarkMs || -getIdAgeMs(requestId) > ID_HORIZON_MS;
}

/** The ledger reads only the first 48 bits, so an id of another format is usable if they are a current time. */
export function describeUnusableId(requestId: RequestId, network: Network): string | null {
  const isUuid7 = requestId[12] === "7";
  const ageMs = getIdAgeMs(requestId);
  if (isUuid7 || (-network.maxIdLeadMs <= ageMs && ageMs <= network.recordRetentionMs)) return null;
  return `requestId must be a UUIDv7, as createRequestId returns, got ${requestId}`;
}

/** A refusal has no proof, so it ends the request only if the request's own bytes confirm it. */
export function interpretRefusal(
  network: Network,
  request: SignedRequest,
  error: LedgerError,
  saved?: Outcome,
): RejectedError | UnresolvedError {
  if (error.code === "malformed" || error.code === "bad_signature") {
    // These bytes never execute, but they may be a damaged copy of bytes that did.
    if (!request.hasValidSignature(network.id)) return new UnresolvedError(error, request, saved, true);
    const reason = describeMalformedOperation(request.decodeBody().operation);
    if (reason) return new RejectedError("malformed", reason, request, undefined);
  }
  if (error.code === "expired" && request.hasValidSignature(network.id)) {
    const expiresAtMs = request.decodeBody().expires_at_ms ?? Number.POSITIVE_INFINITY;
    return new UnresolvedError(error, request, saved, expiresAtMs < Date.now());
  }
  const isIdRefused = ["outcome_unknown", "id_in_future", "invalid_parameter"].includes(error.code);
  if (isIdRefused && request.hasValidSignature(network.id) && isOutsideNetworkLifetime(request.requestId, network)) {
    const reason = describeUnusableId(request.requestId, network);
    if (reason) return new RejectedError("malformed", reason, request, undefined);
  }
  const isFinal = isIdRefused && Math.abs(getIdAgeMs(request.requestId)) > network.recordRetentionMs;
  return new UnresolvedError(error, request, saved, isFinal);
}
