/** Decides whether a duplicate's first request has settled, which callers take as their own success. */

import { Reader } from "./codec.js";
import { LedgerError, RejectedError } from "./errors.js";
import type { Network } from "./network.js";
import type { SignedRequest } from "./signing.js";
import type { ResultJson } from "./submission.js";
import type { Outcome } from "./views.js";
import * as wire from "./wire.js";

const SETTLED_MESSAGE = "an earlier request with the same operation and unique reference has settled";
const RELEASED_MESSAGE =
  "this request was a duplicate, but the first request with its reference was then rejected, so neither has had any effect; sign a new request";

/** `outcome` is the verified rejection of `request` as `duplicate_reference`. Throws if the claimant's proof is invalid or missing. */
export function interpretDuplicate(
  network: Network,
  request: SignedRequest,
  outcome: Outcome,
  result: ResultJson,
  certificates: string[],
): RejectedError {
  const createRejection = (hasSettled: boolean): RejectedError =>
    hasSettled
      ? new RejectedError("duplicate_reference", SETTLED_MESSAGE, request, outcome)
      : new RejectedError("reference_released", RELEASED_MESSAGE, request, outcome);
  const isReportedReleased = result.error?.code === "reference_released";
  const reader = new Reader(Buffer.from(outcome.proof, "hex"));
  wire.certificate.read(reader);
  const { seats } = wire.entry.read(reader);
  // Before protocol 6, the entry names no claimant, so only the gateway can tell.
  if (seats.length === 0) return createRejection(!isReportedReleased);
  const [, isExpired, ...words] = seats;
  const claimantId = words.map((word) => word.toString(16).padStart(8, "0")).join("");
  const proof = result.claimant_outcome;
  if (proof) {
    const first = network.verifyEntry(certificates[proof.certificate_index] ?? "", proof.proven_entry);
    if (network.isSuperseded(first))
      throw new LedgerError("unavailable", "the proof is from a committee that has ended");
    const isClaimant = first.sender === request.sender && first.request_id === claimantId;
    if (isClaimant && first.status !== "saved") return createRejection(first.status === "settled");
    throw new LedgerError("invalid_proof", "the proof is not the first request's outcome");
  }
  // Validators prove no request whose record has expired. That can also happen before a resend of the duplicate.
  const expiresAtMs = Number.parseInt(claimantId.slice(0, 12), 16) + network.recordRetentionMs;
  if (isExpired || expiresAtMs < outcome.ledger_time_ms) return createRejection(!isReportedReleased);
  throw new LedgerError("unavailable", "the first request's outcome has no proof");
}
