/** HTTP calls to a gateway, and the check that each response belongs to its call. */

import type { Endpoint } from "./endpoint.js";
import { LedgerError } from "./errors.js";
import type { GatewayClock, LedgerLead } from "./id-clock.js";
import type { Digest } from "./operations.js";
import { canHoldStream } from "./platform.js";
import type { RestoreDocument } from "./restores.js";
import { computeResponseTimeoutMs, RetryTimer, sleep, TRANSIENT_CODES } from "./retry.js";

const AMOUNT_FIELDS = new Set([
  "debited_amount",
  "balance",
  "balance_change",
  "face_price",
  "resale_cap",
  "gross",
  "fee",
  "royalty",
  "resale_price",
  "price",
  "escrow",
  "amount",
  "total",
]);
/** Node.js fires a longer timer at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;

/** One JSON document per line. */
const STREAM_TYPE = "application/x-ndjson";
const EVENT_STREAM_TYPE = "text/event-stream";
const POST_HEADERS = { "content-type": "application/json", accept: `${STREAM_TYPE}, application/json` };

export type Query = Record<string, string | number | null | undefined>;

export interface ErrorJson {
  code: string;
  message: string;
  retry_after_ms?: number;
}

interface ResponseJson {
  subject?: { network_id?: Digest; target?: string };
  error?: ErrorJson;
}

export function convertError(error: ErrorJson | undefined): LedgerError {
  if (typeof error?.code !== "string") return new LedgerError("invalid_response", "the error has no code");
  return new LedgerError(error.code, error.message, Math.max(Number(error.retry_after_ms) || 0, 0));
}

/** Classifies a response that is not the gateway's by its status alone, whatever its body claims. */
function convertProxyResponse({ status, headers }: Response): LedgerError {
  const finalCode = [401, 403, 407].includes(status) ? "unauthorized" : "invalid_response";
  return convertError({
    code: status === 408 || status === 429 || status >= 500 ? "unavailable" : finalCode,
    message: `HTTP status ${status} without a gateway's JSON`,
    retry_after_ms: 1000 * Number(headers.get("retry-after")),
  });
}

function reviveAmount(name: string, value: unknown): unknown {
  return typeof value === "string" && AMOUNT_FIELDS.has(name) ? BigInt(value) : value;
}

function parseObject(text: string, hasAmounts: boolean): ResponseJson | null {
  try {
    // A reviver makes parsing several times slower.
    const document = JSON.parse(text, hasAmounts ? reviveAmount : undefined);
    return typeof document === "object" ? document : null;
  } catch {
    return null;
  }
}

/**
 * The deadline of one HTTP call. An abort signal alone is not enough: its timer does not keep the process alive, and
 * `fetch` ignores an abort in some states, such as while it decompresses a body that has arrived.
 */
class Deadline {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  readonly #expiry: Promise<never>;
  #timer: NodeJS.Timeout | undefined;

  constructor(timeoutMs: number) {
    const delayMs = Math.min(Math.ceil(timeoutMs), MAX_TIMER_MS);
    this.#expiry = new Promise((_, reject) => {
      this.#timer = setTimeout(() => reject(new Error(`the timeout of ${delayMs} ms has passed`)), delayMs);
    });
  }

  waitFor<T>(promise: Promise<T>): Promise<T> {
    return Promise.race([promise, this.#expiry]);
  }

  /** An incomplete call is aborted, which releases its connection. */
  finishCall(isComplete: boolean): void {
    clearTimeout(this.#timer);
    if (!isComplete) this.#controller.abort();
  }
}

function getContentType({ headers }: Response): string | undefined {
  return headers.get("content-type")?.split(";")[0]?.trim().toLowerCase();
}

async function repeatCall<T>(timer: RetryTimer, retriedCodes: Set<string>, call: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      const isRetried = error instanceof LedgerError && retriedCodes.has(error.code);
      const delayMs = isRetried ? timer.planRetry(error.retryAfterMs) : undefined;
      if (delayMs === undefined) throw error;
      await sleep(delayMs);
    }
  }
}

export class Transport {
  readonly #endpoint: Endpoint;
  readonly #networkId: Digest;

  constructor(endpoint: Endpoint, networkId: Digest) {
    this.#endpoint = endpoint;
    this.#networkId = networkId;
  }

  canHoldStream(): boolean {
    return canHoldStream(this.#endpoint.url);
  }

  /** Yields the whole body, or each line of a stream. */
  async *#fetchTexts(target: string, timeoutMs: number, body?: object): AsyncGenerator<[Response, string]> {
    const { url, headers } = this.#endpoint;
    const options = body
      ? { method: "POST", headers: { ...headers, ...POST_HEADERS }, body: JSON.stringify(body) }
      : // A browser's cache would return a seat map with the age and the height of its first response.
        { headers, cache: "no-store" as const };
    const deadline = new Deadline(timeoutMs);
    const { signal } = deadline;
    let isComplete = false;
    try {
      // Following a redirect would send the headers to another server.
      const response = await deadline.waitFor(fetch(url + target, { ...options, signal, redirect: "manual" }));
      const type = getContentType(response);
      if (!response.body || (type !== STREAM_TYPE && type !== EVENT_STREAM_TYPE)) {
        const text = await deadline.waitFor(response.text());
        isComplete = true;
        return yield [response, text];
      }
      const [reader, decoder] = [response.body.getReader(), new TextDecoder()];
      let partialLine = "";
      while (!isComplete) {
        const { value: chunk, done } = await deadline.waitFor(reader.read());
        isComplete = done;
        const lines = (partialLine + decoder.decode(chunk, { stream: true })).split("\n");
        partialLine = lines.pop() ?? "";
        for (const line of lines) {
          if (type === STREAM_TYPE) yield [response, line];
          else if (line.startsWith("data:")) yield [response, line.slice("data:".length)];
        }
      }
    } catch (error) {
      throw new LedgerError("unreachable", `${url} did not answer: ${(error as Error).cause ?? error}`);
    } finally {
      deadline.finishCall(isComplete);
    }
  }

  /** Sends a POST if there is a `body`, and otherwise a GET. A document without `subject` needs another check. */
  async *sendCall<T>(target: string, timeoutMs: number, body?: object): AsyncGenerator<T & ResponseJson> {
    for await (const [response, text] of this.#fetchTexts(target, timeoutMs, body)) {
      yield this.#checkDocument(parseObject(text, !body), response, target) as T & ResponseJson;
    }
  }

  async #getDocument<T>(target: string, timeoutMs: number): Promise<T & ResponseJson> {
    for await (const document of this.sendCall<T>(target, timeoutMs)) return document;
    throw new LedgerError("invalid_response", `the response to ${target} is empty`);
  }

  #checkDocument(document: ResponseJson | null, response: Response, target: string): ResponseJson {
    if (!document) throw convertProxyResponse(response);
    const networkId = document.subject?.network_id;
    if (networkId && networkId !== this.#networkId) {
      throw new LedgerError("wrong_network", `the gateway serves network ${networkId}, expected ${this.#networkId}`);
    }
    if (networkId && document.subject?.target !== target) {
      throw new LedgerError("invalid_response", `the response to ${target} belongs to another call`);
    }
    if (!response.ok) throw networkId ? convertError(document.error) : convertProxyResponse(response);
    return document;
  }

  async fetchNetwork(timeoutMs: number): Promise<{
    genesis: Buffer;
    leads: LedgerLead[];
    clock: GatewayClock;
    restores: RestoreDocument[];
    recordHashes: string[];
    handovers: string[];
    additions: string[];
  }> {
    const timer = new RetryTimer(timeoutMs);
    const {
      genesis,
      ledger_leads: leads = [],
      restores = [],
      committee_records: recordHashes = [],
      handovers = [],
      applied_additions: additions = [],
      ...clock
    } = await repeatCall(timer, TRANSIENT_CODES, () =>
      this.#getDocument<{
        genesis?: unknown;
        ledger_leads?: LedgerLead[];
        restores?: RestoreDocument[];
        committee_records?: string[];
        handovers?: string[];
        applied_additions?: string[];
        time_ms?: unknown;
      }>("/v1/network", timer.getRemainingMs()),
    );
    if (typeof genesis === "string")
      return { genesis: Buffer.from(genesis, "hex"), leads, clock, restores, recordHashes, handovers, additions };
    throw new LedgerError("invalid_response", "the response to /v1/network has no genesis");
  }

  /** Reads with retries. The result carries no proof, so it must name this network and this call. */
  async getJson<T>(path: string, timeoutMs: number, query: Query = {}): Promise<T> {
    const present = Object.entries(query).filter(([, value]) => value !== null && value !== undefined);
    const parameters = new URLSearchParams(present.map(([name, value]): [string, string] => [name, String(value)]));
    const waitMs = Math.max(Number(query.wait_ms) || 0, 0);
    const timer = new RetryTimer(timeoutMs + waitMs);
    const { subject, ...result } = await repeatCall(timer, TRANSIENT_CODES, () => {
      const gatewayTimeoutMs = timer.getGatewayTimeoutMs();
      parameters.set("timeout_ms", String(gatewayTimeoutMs));
      return this.#getDocument(`${path}?${parameters}`, computeResponseTimeoutMs(gatewayTimeoutMs) + waitMs);
    });
    if (subject?.network_id) return result as T;
    throw new LedgerError("invalid_response", "the response has no subject; a gateway of 0.1.0 must be upgraded");
  }
}
