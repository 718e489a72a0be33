/** One request, from its first attempt to its result. Only a verified proof resolves a request. */

import { Reader, viewBytes } from "./codec.js";
import { interpretDuplicate } from "./duplicates.js";
import { LedgerError, RejectedError, UnresolvedError } from "./errors.js";
import type { Network } from "./network.js";
import { RetryTimer, TRANSIENT_CODES } from "./retry.js";
import type { SignedRequest } from "./signing.js";
import { convertError, type ErrorJson } from "./transport.js";
import { interpretRefusal } from "./validity.js";
import type { Outcome } from "./views.js";
import * as wire from "./wire.js";

/** With "allocated", a purchase may return one hop early, as "saved" with the `seats` that it will get. */
export type WaitFor = "saved" | "allocated" | "settled";
export type SubmitResult = Outcome | RejectedError | UnresolvedError;

export interface ResultJson {
  outcome?: { certificate_index: number; proven_entry: string };
  duplicate_outcome?: ResultJson["outcome"];
  claimant_outcome?: ResultJson["outcome"];
  error?: ErrorJson;
}

/** The seats in the seller's entry of an order are sold. Those of a cart's leg can still return. */
function isOrder(provenEntry: string): boolean {
  const { step } = wire.entry.read(new Reader(Buffer.from(provenEntry, "hex")));
  return step.type === "receipt" && step.value.type === "order";
}

export class Submission {
  readonly text: string;
  readonly timer: RetryTimer;
  #saved: Outcome | undefined;

  constructor(
    readonly request: SignedRequest,
    readonly waitFor: WaitFor,
    timeoutMs: number,
    readonly onResult: (result: SubmitResult) => void,
  ) {
    this.text = viewBytes(request.data).toString("hex");
    this.timer = new RetryTimer(timeoutMs);
  }

  /** Throws if the result is invalid. */
  interpretResult(network: Network, result: ResultJson, certificates: string[]): SubmitResult {
    const { request } = this;
    const error = result.error && convertError(result.error);
    const proof = result.outcome ?? result.duplicate_outcome;
    if (error && !proof) return interpretRefusal(network, request, error);
    if (!proof) throw new LedgerError("invalid_response", "the result is empty");
    const certificate = certificates[proof.certificate_index] ?? "";
    const outcome = network.verifyEntry(certificate, proof.proven_entry);
    // Retired keys can sign an old height, and a resend gets a proof from the current committee.
    if (network.isSuperseded(outcome))
      throw new LedgerError("unavailable", "the proof is from a committee that has ended");
    if (outcome.sender !== request.sender || outcome.request_id !== request.requestId) {
      throw new LedgerError("invalid_proof", "the proof is about another request");
    }
    if (outcome.digest !== request.digest) {
      return new RejectedError("id_conflict", "another body was executed under this id", request, outcome);
    }
    if (outcome.rejection === "duplicate_reference") {
      return interpretDuplicate(network, request, outcome, result, certificates);
    }
    if (outcome.rejection) {
      const detail = error?.code === outcome.rejection ? error.detail : "the ledger rejected the request";
      return new RejectedError(outcome.rejection, detail, request, outcome);
    }
    if (outcome.status === "settled" || this.waitFor === "saved") return outcome;
    if (this.waitFor === "allocated" && outcome.seats.length > 0 && isOrder(proof.proven_entry)) return outcome;
    this.#saved = outcome;
    const cause = error ?? new LedgerError("timeout", "the request is saved, not settled");
    return interpretRefusal(network, request, cause, outcome);
  }

  /** Returns the delay before the next attempt, or reports `result` and returns undefined. */
  finishAttempt(result: SubmitResult): number | undefined {
    if (result instanceof UnresolvedError) {
      result.saved = this.#saved;
      const delayMs = TRANSIENT_CODES.has(result.code) ? this.timer.planRetry(result.retryAfterMs) : undefined;
      if (delayMs !== undefined) return delayMs;
    }
    this.onResult(result);
    return undefined;
  }
}
