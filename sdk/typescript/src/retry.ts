/** The policy for repeating a call. */

/** Other errors need the caller's attention, even those that are not final. */
export const TRANSIENT_CODES = new Set(["timeout", "overloaded", "unavailable", "internal", "unreachable"]);
/** The gateway's default and largest `timeout_ms`. */
const FIRST_ATTEMPT_TIMEOUT_MS = 10_000;
const MAX_ATTEMPT_TIMEOUT_MS = 600_000;
const MIN_RESPONSE_MARGIN_MS = 2000;
const FIRST_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
/** With one, a backlog would not speed up after the overload. */
const RESENDS_PER_RESULT = 2;
const MIN_RESENDS_PER_S = 100;
const MAX_RESEND_BURST = 16_384;

export function computeResponseTimeoutMs(gatewayTimeoutMs: number): number {
  return gatewayTimeoutMs + Math.max(MIN_RESPONSE_MARGIN_MS, gatewayTimeoutMs / 5);
}

/** Allows two resends after `overloaded` per request that got its result, so they cannot sustain an overload. */
export class ResendBudget {
  #balance = MIN_RESENDS_PER_S;
  #refilledAt = performance.now();

  recordResult(): void {
    this.#balance = Math.min(this.#balance + RESENDS_PER_RESULT, MAX_RESEND_BURST);
  }

  trySpend(): boolean {
    const now = performance.now();
    const refill = ((now - this.#refilledAt) / 1000) * MIN_RESENDS_PER_S;
    this.#balance = Math.max(this.#balance, Math.min(this.#balance + refill, MIN_RESENDS_PER_S));
    this.#refilledAt = now;
    if (this.#balance < 1) return false;
    this.#balance--;
    return true;
  }
}

/** Exponential backoff with jitter, up to a deadline. An attempt may take twice as long as the slowest before it. */
export class RetryTimer {
  readonly #deadline: number;
  #attemptStartedAt = performance.now();
  #attemptTimeoutMs = FIRST_ATTEMPT_TIMEOUT_MS;
  #backoffMs = FIRST_BACKOFF_MS;

  constructor(timeoutMs: number) {
    this.#deadline = this.#attemptStartedAt + timeoutMs;
  }

  /** Returns the time from the start of this attempt to the deadline. */
  getRemainingMs(): number {
    return this.#deadline - this.#attemptStartedAt;
  }

  /** Returns how long the gateway may wait in this attempt. */
  getGatewayTimeoutMs(): number {
    return Math.max(Math.floor(Math.min(this.#attemptTimeoutMs, this.getRemainingMs())), 1);
  }

  /** Returns the delay before the next attempt, or undefined if the deadline would pass first. */
  planRetry(retryAfterMs: number): number | undefined {
    const now = performance.now();
    const doubledDurationMs = 2 * (now - this.#attemptStartedAt);
    this.#attemptTimeoutMs = Math.min(Math.max(this.#attemptTimeoutMs, doubledDurationMs), MAX_ATTEMPT_TIMEOUT_MS);
    const delayMs = retryAfterMs + this.#backoffMs * Math.random();
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
    if (now + delayMs >= this.#deadline) return undefined;
    this.#attemptStartedAt = now + delayMs;
    return delayMs;
  }
}

export function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
