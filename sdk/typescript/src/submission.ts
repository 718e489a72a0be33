/** Sends one batch until each request resolves. Only a verified proof resolves a request. */

import { viewBytes } from "./codec.js";
import { LedgerError, RejectedError, UnresolvedError } from "./errors.js";
import type { Network } from "./network.js";
import { RetryTimer, TRANSIENT_CODES } from "./retry.js";
import type { SignedRequest } from "./signing.js";
import { convertError, type ErrorJson, type Transport } from "./transport.js";
import { interpretRefusal } from "./validity.js";
import type { Outcome } from "./views.js";

export type WaitFor = "saved" | "settled";
export type SubmitResult = Outcome | RejectedError | UnresolvedError;

interface BatchJson {
  results: { outcome?: { certificate_index: number; proven_entry: string }; error?: ErrorJson }[];
  certificates: string[];
}

export interface SubmissionContext {
  transport: Transport;
  network: Network;
  waitFor: WaitFor;
  timeoutMs: number;
}

/** Throws if the result is invalid. */
function interpretResult(
  context: SubmissionContext,
  request: SignedRequest,
  response: BatchJson,
  index: number,
): SubmitResult {
  const result = response.results[index];
  const error = result?.error && convertError(result.error);
  if (error && !result.outcome) return interpretRefusal(context.network, request, error);
  if (!result?.outcome) throw new LedgerError("invalid_response", "the result is empty");
  const certificate = response.certificates[result.outcome.certificate_index] ?? "";
  const outcome = context.network.verifyEntry(certificate, result.outcome.proven_entry);
  if (outcome.sender !== request.sender || outcome.request_id !== request.requestId) {
    throw new LedgerError("invalid_proof", "the proof is about another request");
  }
  if (outcome.digest !== request.digest) {
    return new RejectedError("id_conflict", "another body was executed under this id", request, outcome);
  }
  if (outcome.rejection) {
    const detail = error?.code === outcome.rejection ? error.detail : "the ledger rejected the request";
    return new RejectedError(outcome.rejection, detail, request, outcome);
  }
  if (outcome.status === "settled" || context.waitFor === "saved") return outcome;
  const cause = error ?? new LedgerError("timeout", "the request is saved, not settled");
  return interpretRefusal(context.network, request, cause, outcome);
}

function markUnresolved(error: unknown, request: SignedRequest): UnresolvedError {
  const cause =
    error instanceof LedgerError
      ? error
      : new LedgerError("invalid_response", `the response is not a batch result: ${error}`);
  return new UnresolvedError(cause, request);
}

interface Slot {
  request: SignedRequest;
  result?: SubmitResult;
}

async function sendAttempt(context: SubmissionContext, slots: Slot[], timer: RetryTimer): Promise<void> {
  const requests = slots.map((slot) => viewBytes(slot.request.data).toString("hex"));
  const body = { requests, wait_for: context.waitFor, timeout_ms: timer.getGatewayTimeoutMs() };
  const [call] = await Promise.allSettled([
    context.transport.callOnce<BatchJson>("/v1/batches", timer.getResponseTimeoutMs(), body),
  ]);
  slots.forEach((slot, index) => {
    const previous = slot.result;
    try {
      if (call.status === "rejected") throw call.reason;
      slot.result = interpretResult(context, slot.request, call.value, index);
    } catch (error) {
      slot.result = markUnresolved(error, slot.request);
    }
    if (slot.result instanceof UnresolvedError && previous instanceof UnresolvedError)
      slot.result.saved ??= previous.saved;
  });
}

export async function resolveBatch(context: SubmissionContext, requests: SignedRequest[]): Promise<SubmitResult[]> {
  const timer = new RetryTimer(context.timeoutMs);
  const slots: Slot[] = requests.map((request) => ({ request }));
  const getRetryDelayMs = ({ result }: Slot): number =>
    result instanceof UnresolvedError && TRANSIENT_CODES.has(result.code) ? result.retryAfterMs : -1;
  let pending = slots;
  do {
    await sendAttempt(context, pending, timer);
    pending = pending.filter((slot) => getRetryDelayMs(slot) >= 0);
  } while (pending.length > 0 && (await timer.waitForRetry(Math.max(...pending.map(getRetryDelayMs)))));
  return slots.flatMap((slot) => slot.result ?? []);
}
