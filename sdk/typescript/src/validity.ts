/** Recognizes requests that no resend can resolve: before they are signed, and after the ledger refuses them. */

import { countSeats } from "./carts.js";
import { type LedgerError, RejectedError, UnresolvedError } from "./errors.js";
import type { Network } from "./network.js";
import {
  type CartLeg,
  type Digest,
  MAX_ACCOUNTS_PER_ADMISSION,
  MAX_CART_LEGS,
  MAX_CART_SEATS,
  MAX_ROWS_PER_UPDATE,
  MAX_SEATS_PER_PURCHASE,
  type Operation,
  type RequestId,
  type SeatChoice,
} from "./operations.js";
import { verifyToken } from "./scan-tokens.js";
import type { SignedRequest } from "./signing.js";
import type { Outcome } from "./views.js";

/** An id of another format than UUIDv7 whose time is this far ahead counts as never executable. */
const ID_HORIZON_MS = 10 * 365 * 24 * 3_600_000;

function describeCount(name: string, count: number, limit: number): string | null {
  return count >= 1 && count <= limit ? null : `${name} must be 1 to ${limit}, got ${count}`;
}

function describeSeatNumbers(numbers: number[]): string | null {
  const isAscending = numbers.every((seat, index) => seat > (numbers[index - 1] ?? -1));
  if (isAscending && numbers.length >= 1 && numbers.length <= MAX_SEATS_PER_PURCHASE) return null;
  const expected = `1 to ${MAX_SEATS_PER_PURCHASE} distinct seats in ascending order`;
  return `seats: numbers must be ${expected}, got [${numbers.join(", ")}]`;
}

function describeSeatChoice(seats: SeatChoice): string | null {
  if (seats.type === "named" || seats.type === "held") return describeSeatNumbers(seats.numbers);
  return describeCount("seats: count", seats.count, MAX_SEATS_PER_PURCHASE);
}

function describeLegs(legs: CartLeg[]): string | null {
  const namedTickets = new Set<string>();
  let seatCount = 0;
  for (const [index, leg] of legs.entries()) {
    if (leg.type !== "purchase") continue;
    const reason = describeSeatChoice(leg.seats);
    if (reason) return `legs[${index}]: ${reason}`;
    seatCount += countSeats(leg.seats);
    for (const seat of leg.seats.type === "named" || leg.seats.type === "held" ? leg.seats.numbers : []) {
      const ticket = `${leg.event.issuer.toLowerCase()}/${leg.event.number}/${seat}`;
      if (namedTickets.has(ticket)) return `legs[${index}]: seat ${seat} is in an earlier leg too`;
      namedTickets.add(ticket);
    }
  }
  if (seatCount > MAX_CART_SEATS) return `legs must have at most ${MAX_CART_SEATS} seats in total, got ${seatCount}`;
  return describeCount("legs: length", legs.length, MAX_CART_LEGS);
}

/** Returns why validators never order `operation`, or null if they do. */
export function describeMalformedOperation(operation: Operation, networkId: Digest): string | null {
  switch (operation.type) {
    case "purchase":
    case "hold_seats": {
      const { type, seats } = operation;
      if (type === "hold_seats" && seats.type === "held") return "seats: a hold takes named, any or adjacent seats";
      return describeSeatChoice(seats);
    }
    case "cart":
      return describeLegs(operation.legs);
    case "release_seats":
      return describeSeatNumbers(operation.seats);
    case "admit_accounts":
      return describeCount("accounts: length", operation.accounts.length, MAX_ACCOUNTS_PER_ADMISSION);
    case "set_rows":
      return describeCount("row_lengths: length", operation.row_lengths.length, MAX_ROWS_PER_UPDATE);
    case "scan_ticket":
      return verifyToken(networkId, operation.token) ? null : "token is forged, damaged or for another network";
    default:
      return null;
  }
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
    const reason = describeMalformedOperation(request.decodeBody().operation, network.id);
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
