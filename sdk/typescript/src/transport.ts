/** HTTP calls to a gateway, and the policy for retrying them. */

import { setTimeout as sleep } from "node:timers/promises";
import { LedgerError } from "./errors.js";

/** Other errors need the caller's attention, even those that are not final. */
export const TRANSIENT_CODES = new Set(["timeout", "overloaded", "unavailable", "internal", "unreachable"]);
const AMOUNT_FIELDS = new Set(["balance", "balance_change", "face_price", "resale_cap", "price"]);
const FIRST_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
/** Node.js fires a longer timer at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;

export type Query = Record<string, string | number | null | undefined>;

export interface ErrorJson {
  code: string;
  message: string;
  retry_after_ms?: number;
}

export function convertError(error: ErrorJson): LedgerError {
  return new LedgerError(error.code, error.message, Number(error.retry_after_ms) || 0);
}

function reviveAmount(name: string, value: unknown): unknown {
  return typeof value === "string" && AMOUNT_FIELDS.has(name) ? BigInt(value) : value;
}

/** Exponential backoff with jitter, up to a deadline. */
export class RetryTimer {
  readonly #deadline: number;
  #backoffMs = FIRST_BACKOFF_MS;

  constructor(timeoutMs: number) {
    this.#deadline = performance.now() + timeoutMs;
  }

  getRemainingMs(): number {
    return Math.max(Math.floor(this.#deadline - performance.now()), 1);
  }

  /** Sleeps, or returns false if the deadline would pass first. */
  async waitForRetry(retryAfterMs: number): Promise<boolean> {
    const delayMs = retryAfterMs + this.#backoffMs * Math.random();
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
    if (delayMs >= this.#deadline - performance.now()) return false;
    await sleep(delayMs);
    return true;
  }
}

export class Transport {
  readonly #url: string;

  constructor(url: string) {
    this.#url = url.replace(/\/+$/, "");
  }

  /** Sends a POST if there is a `body`, and otherwise a GET. */
  async callOnce<T>(path: string, timeoutMs: number, body?: object): Promise<T> {
    const options = body && {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify(body),
    };
    let response: Response;
    let text: string;
    try {
      response = await fetch(this.#url + path, {
        ...options,
        signal: AbortSignal.timeout(Math.min(timeoutMs, MAX_TIMER_MS)),
      });
      text = await response.text();
    } catch (error) {
      throw new LedgerError("unreachable", `${this.#url} did not answer: ${(error as Error).cause ?? error}`);
    }
    let error: LedgerError;
    try {
      // A batch result has no amounts, and a reviver makes parsing several times slower.
      const document = JSON.parse(text, body ? undefined : reviveAmount);
      if (response.ok) return document;
      error = convertError(document.error);
    } catch {
      // A proxy answers like this while the gateway restarts.
      const code = response.status >= 500 || response.status === 429 ? "unavailable" : "invalid_response";
      error = new LedgerError(code, `HTTP status ${response.status} without a gateway's JSON`);
    }
    throw error;
  }

  async getJson<T>(path: string, timeoutMs: number, query: Query = {}): Promise<T> {
    const present = Object.entries(query).filter(([, value]) => value !== null && value !== undefined);
    const parameters = new URLSearchParams(present.map(([name, value]): [string, string] => [name, String(value)]));
    const timer = new RetryTimer(timeoutMs);
    for (;;) {
      try {
        return await this.callOnce(`${path}?${parameters}`, timer.getRemainingMs());
      } catch (error) {
        const isTransient = error instanceof LedgerError && TRANSIENT_CODES.has(error.code);
        if (!isTransient || !(await timer.waitForRetry(error.retryAfterMs))) throw error;
      }
    }
  }
}
