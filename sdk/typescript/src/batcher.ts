/**
 * Combines concurrent submissions into batch calls, and returns each result as it arrives.
 *
 * A submission that is alone is sent at once. Calls are further apart the more of them are open, so their number grows
 * only with the square root of the ledger's latency (journal/decisions/sdk-batching.md).
 */

import { LedgerError, UnresolvedError } from "./errors.js";
import type { Network } from "./network.js";
import { MAX_SIGNED_REQUEST_BYTES } from "./operations.js";
import { createUtilizationMeter, scheduleTask } from "./platform.js";
import { computeResponseTimeoutMs, ResendBudget } from "./retry.js";
import type { ResultJson, Submission, SubmitResult } from "./submission.js";
import type { Transport } from "./transport.js";

export const MAX_BATCH_SIZE = 1000;
/** The requests of one call, as JSON. The body then stays below 1 MiB, which is a common limit of proxies. */
const MAX_BATCH_BYTES = 1_040_000;
const HANDOVER_TIMEOUT_MS = 10_000;
const INTERVAL_PER_OPEN_CALL_MS = 1;
/** The further interval while the event loop is never idle, when fewer calls save more time than the wait costs. */
const BUSY_INTERVAL_MS = 25;

/** A gateway that does not stream sends all results in order, without `indexes`. */
interface BatchJson {
  results: ResultJson[];
  indexes?: number[];
  certificates: string[];
}

function markUnresolved(error: unknown, { request }: Submission): UnresolvedError {
  const cause =
    error instanceof LedgerError
      ? error
      : new LedgerError("invalid_response", `the response is not a batch result: ${error}`);
  return new UnresolvedError(cause, request);
}

/** It never rejects, since the verification that follows reports what is wrong. */
export async function fetchHandovers(transport: Transport, network: Network): Promise<void> {
  try {
    const { handovers, additions } = await transport.fetchNetwork(HANDOVER_TIMEOUT_MS);
    network.addHandovers(handovers, additions);
  } catch {
    // The proof then stays invalid.
  }
}

function* splitGroup(group: Submission[]): Generator<Submission[]> {
  let batch: Submission[] = [];
  let byteCount = 0;
  for (const submission of group) {
    const jsonByteCount = submission.text.length + '"",'.length;
    if (batch.length > 0 && (batch.length === MAX_BATCH_SIZE || byteCount + jsonByteCount > MAX_BATCH_BYTES)) {
      yield batch;
      [batch, byteCount] = [[], 0];
    }
    batch.push(submission);
    byteCount += jsonByteCount;
  }
  yield batch;
}

export class Batcher {
  readonly #transport: Transport;
  readonly #network: Network;
  readonly #budget = new ResendBudget();
  #queue: Submission[] = [];
  #flushedAt = 0;
  readonly #measureUtilization = createUtilizationMeter();
  #utilization = 0;
  #openCallCount = 0;
  #unansweredCount = 0;

  constructor(transport: Transport, network: Network) {
    this.#transport = transport;
    this.#network = network;
  }

  addSubmission(submission: Submission): void {
    if (this.#queue.push(submission) > 1) return;
    const intervalMs = this.#openCallCount * INTERVAL_PER_OPEN_CALL_MS + this.#utilization * BUSY_INTERVAL_MS;
    const delayMs = this.#flushedAt + intervalMs - performance.now();
    if (this.#unansweredCount > 0 && delayMs > 0) setTimeout(() => this.#flushQueue(), delayMs);
    else scheduleTask(() => this.#flushQueue());
  }

  #flushQueue(): void {
    this.#flushedAt = performance.now();
    this.#utilization = this.#measureUtilization();
    this.#unansweredCount += this.#queue.length;
    const groups = new Map<string | Submission, Submission[]>();
    for (const submission of this.#queue.splice(0)) {
      // A call has one timeout, so only timeouts within a factor of two share it.
      const sharedKey = submission.waitFor + Math.clz32(submission.timer.getGatewayTimeoutMs());
      // A longer request is invalid, and could make the gateway refuse its whole call.
      const key = submission.request.data.length <= MAX_SIGNED_REQUEST_BYTES ? sharedKey : submission;
      if (!groups.get(key)?.push(submission)) groups.set(key, [submission]);
    }
    for (const group of groups.values()) {
      for (const batch of splitGroup(group)) void this.#sendBatch(batch);
    }
  }

  #finishAttempt(submission: Submission, result: SubmitResult): void {
    this.#unansweredCount--;
    if (!(result instanceof UnresolvedError)) this.#budget.recordResult();
    this.#planResend(submission, result);
  }

  #planResend(submission: Submission, result: SubmitResult): void {
    const delayMs = submission.finishAttempt(result);
    if (delayMs === undefined) return;
    const isOverloaded = result instanceof UnresolvedError && result.code === "overloaded";
    setTimeout(() => {
      if (isOverloaded && !this.#budget.trySpend()) this.#planResend(submission, result);
      else this.addSubmission(submission);
    }, delayMs);
  }

  #applyResults(unanswered: Map<number, Submission>, document: BatchJson): void {
    const { results, certificates, indexes = [...unanswered.keys()] } = document;
    if (results.length !== indexes.length) throw new RangeError(`expected ${indexes.length} results`);
    let refresh: Promise<void> | undefined;
    indexes.forEach((index, position) => {
      const submission = unanswered.get(index);
      if (!submission) throw new RangeError(`index ${index} is unknown or repeated`);
      unanswered.delete(index);
      const interpretResult = (): SubmitResult => {
        try {
          return submission.interpretResult(this.#network, results[position] ?? {}, certificates);
        } catch (error) {
          return markUnresolved(error, submission);
        }
      };
      const result = interpretResult();
      if (result instanceof UnresolvedError && result.code === "invalid_proof") {
        // A committee that the network does not know yet may have signed it.
        refresh ??= fetchHandovers(this.#transport, this.#network);
        void refresh.then(() => this.#finishAttempt(submission, interpretResult()));
      } else {
        this.#finishAttempt(submission, result);
      }
    });
  }

  /** It never rejects: each submission gets a result or another attempt. */
  async #sendBatch(submissions: Submission[]): Promise<void> {
    const unanswered = new Map(submissions.entries());
    const timeoutMs = Math.min(...submissions.map(({ timer }) => timer.getGatewayTimeoutMs()));
    const requests = submissions.map(({ text }) => text);
    const body = { requests, wait_for: submissions[0]?.waitFor, timeout_ms: timeoutMs };
    this.#openCallCount++;
    try {
      const documents = this.#transport.sendCall<BatchJson>("/v1/batches", computeResponseTimeoutMs(timeoutMs), body);
      for await (const document of documents) this.#applyResults(unanswered, document);
      if (unanswered.size > 0) throw new LedgerError("unreachable", "the response ended before the request's result");
    } catch (error) {
      for (const submission of unanswered.values()) this.#finishAttempt(submission, markUnresolved(error, submission));
    }
    this.#openCallCount--;
  }
}
