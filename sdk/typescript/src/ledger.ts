/** The client of one gateway. */

import type { AsyncSigner } from "./async-keys.js";
import { type Availability, type AvailabilityJson, convertAvailability, followAvailability } from "./availability.js";
import { Batcher, fetchHandovers, MAX_BATCH_SIZE } from "./batcher.js";
import { encodeValue, requireKnownKeys } from "./codec.js";
import { type Admission, computeAdmissionTimeMs, computeRank, type Draw } from "./draws.js";
import { type HeaderValues, parseEndpoint } from "./endpoint.js";
import { LedgerError, RejectedError, TicketRedeemedError } from "./errors.js";
import { IdClock } from "./id-clock.js";
import { iterateItems, type Page } from "./items.js";
import { computeNetworkId, Network, splitProof } from "./network.js";
import type {
  AccountId,
  Amount,
  Digest,
  EventId,
  Operation,
  OrderLimits,
  Reference,
  Request,
  RequestId,
  ScanPermit,
  TicketId,
} from "./operations.js";
import { getDefaultToken } from "./platform.js";
import { createReference } from "./references.js";
import { decodeToken, signPermit, signPermitAsync } from "./scan-tokens.js";
import { createRequestId, SignedRequest, type Signer } from "./signing.js";
import { Submission, type SubmitResult, type WaitFor } from "./submission.js";
import { type Query, Transport } from "./transport.js";
import { describeMalformedOperation, describeUnusableId } from "./validity.js";
import type {
  Account,
  AccountControls,
  BalanceRow,
  Buyer,
  ChangePage,
  Entry,
  Event,
  Holding,
  Listing,
  Outcome,
  RequestRecord,
  Reserves,
  Sale,
  SeatStatus,
  Ticket,
} from "./views.js";
import * as wire from "./wire.js";

const MAX_ACCOUNTS_PER_READ = 200;
const MAX_CONCURRENT_BATCHES = 8;
const ID_CLOCK_TIMEOUT_MS = 2000;

type Segments = (string | number)[];

export interface ConnectOptions {
  /** How long each call retries transient errors. */
  timeoutMs?: number;
  /** The gateway's token. The default is $MOJAVE_GATEWAY_TOKEN. */
  token?: string;
  /** Added to every call, for a proxy. */
  headers?: HeaderValues;
}

export interface ChangeOptions {
  limit?: number;
  waitMs?: number;
  /** Selects the entries of one account or event. */
  about?: AccountId | EventId;
}

export interface AvailabilityOptions {
  countsOnly?: boolean;
  maxAgeMs?: number;
  page?: number;
}

export interface SignOptions {
  expiresAtMs?: number;
  requestId?: RequestId;
  reference?: Reference;
}

export interface SubmitOptions {
  waitFor?: WaitFor;
}

export interface TokenOptions {
  lifetimeMs?: number;
}

export interface PageOptions {
  pageSize?: number;
}

/** Both ledger times are included. */
export interface StatementOptions extends PageOptions {
  sinceMs?: number;
  /** With it the result is final: the call waits until no shard can add an entry up to then, or fails. */
  untilMs?: number;
}

function buildPath(segments: Segments): string {
  return `/v1/${segments.map(encodeURIComponent).join("/")}`;
}

function getPageSize(options: PageOptions, defaultSize: number): number {
  requireKnownKeys(options, ["pageSize"], "option");
  return options.pageSize ?? defaultSize;
}

function getWaitFor(options: SubmitOptions): WaitFor {
  requireKnownKeys(options, ["waitFor"], "option");
  const { waitFor = "settled" } = options;
  if (waitFor !== "saved" && waitFor !== "allocated" && waitFor !== "settled") {
    throw new RangeError(`waitFor must be "saved", "allocated" or "settled", got ${waitFor}`);
  }
  return waitFor;
}

export class Ledger {
  readonly #transport: Transport;
  readonly #batcher: Batcher;
  readonly #idClock: IdClock;
  readonly #timeoutMs: number;

  private constructor(
    transport: Transport,
    readonly network: Network,
    timeoutMs: number,
  ) {
    this.#transport = transport;
    this.#batcher = new Batcher(transport, network);
    this.#idClock = new IdClock(network);
    this.#timeoutMs = timeoutMs;
  }

  /**
   * `network` is a pinned genesis, or a pinned network id, whose genesis is then fetched and checked by its hash.
   * A wrong network fails at once. This and all later calls retry transient errors for up to `timeoutMs`.
   */
  static async connect(url: string, network: Network | Digest, options: ConnectOptions = {}): Promise<Ledger> {
    requireKnownKeys(options, ["timeoutMs", "token", "headers"], "option");
    const { timeoutMs = 60_000, token = getDefaultToken(), headers = {} } = options;
    if (typeof timeoutMs !== "number" || !(timeoutMs > 0)) {
      throw new RangeError(`timeoutMs must be a positive number, got ${timeoutMs}`);
    }
    const expectedId = network instanceof Network ? network.id : network.toLowerCase();
    const transport = new Transport(parseEndpoint(url, token, headers), expectedId);
    const { genesis, leads, clock, restores, recordHashes, handovers, additions } =
      await transport.fetchNetwork(timeoutMs);
    const actualId = computeNetworkId(genesis);
    if (actualId !== expectedId) {
      throw new LedgerError("wrong_network", `the gateway serves network ${actualId}, expected ${expectedId}`);
    }
    const pinned = network instanceof Network ? network : new Network(genesis);
    const ledger = new Ledger(transport, pinned.withReportedRestores(restores, recordHashes), timeoutMs);
    ledger.network.addHandovers(handovers, additions);
    ledger.#idClock.updateLeads(leads);
    ledger.#idClock.updateOffsets(clock);
    return ledger;
  }

  async #updateIdClock(): Promise<void> {
    try {
      const { leads, clock, handovers, additions } = await this.#transport.fetchNetwork(ID_CLOCK_TIMEOUT_MS);
      this.network.addHandovers(handovers, additions);
      this.#idClock.updateLeads(leads);
      this.#idClock.updateOffsets(clock);
    } catch {
      // The caller's result matters more, and a later call tries again.
    }
  }

  #createRequest(sender: AccountId, operation: Operation, options: SignOptions): Request {
    requireKnownKeys(options, ["expiresAtMs", "requestId", "reference"], "option");
    const { expiresAtMs, requestId = createRequestId(this.#idClock.getTimeMs(sender)) } = options;
    return { sender, request_id: requestId, expires_at_ms: expiresAtMs, reference: options.reference, operation };
  }

  /** It relies on the types that encoding has checked. */
  #checkRequest({ operation, request_id }: Request): void {
    const reason =
      describeMalformedOperation(operation, this.network.id) ?? describeUnusableId(request_id, this.network);
    if (reason) throw new RangeError(reason);
  }

  /** Signs under a new id, unless one is given. It makes no network call. Invalid input throws `RangeError`. */
  sign(signer: Signer, operation: Operation, options: SignOptions = {}): SignedRequest {
    const request = this.#createRequest(signer.account, operation, options);
    const signed = SignedRequest.sign(this.network.id, signer.key, request);
    this.#checkRequest(request);
    return signed;
  }

  /** As `sign`, for a key in WebCrypto or a key management service. Invalid input never reaches the key. */
  async signAsync(signer: AsyncSigner, operation: Operation, options: SignOptions = {}): Promise<SignedRequest> {
    const request = this.#createRequest(signer.account, operation, options);
    encodeValue(wire.request, request);
    this.#checkRequest(request);
    return SignedRequest.signAsync(this.network.id, signer.key, request);
  }

  #resolveRequest(request: SignedRequest, waitFor: WaitFor): Promise<SubmitResult> {
    return new Promise((resolve) =>
      this.#batcher.addSubmission(new Submission(request, waitFor, this.#timeoutMs, resolve)),
    );
  }

  /** Returns a verified outcome, or throws `RejectedError` or `UnresolvedError`. Concurrent calls share HTTP calls. */
  async submit(request: SignedRequest, options: SubmitOptions = {}): Promise<Outcome> {
    const result = await this.#resolveRequest(request, getWaitFor(options));
    if (this.#idClock.claimRefresh(result)) await this.#updateIdClock();
    if (result instanceof LedgerError) throw result;
    return result;
  }

  /**
   * Returns each request's outcome or error. The requests are executed in no particular order.
   * The timeout applies to each group of 1,000 from when it is first sent.
   */
  async submitBatch(requests: readonly SignedRequest[], options: SubmitOptions = {}): Promise<SubmitResult[]> {
    const waitFor = getWaitFor(options);
    const groups: SubmitResult[][] = [];
    let nextIndex = 0;
    const resolveGroups = async (): Promise<void> => {
      while (nextIndex * MAX_BATCH_SIZE < requests.length) {
        const index = nextIndex++;
        const group = requests.slice(index * MAX_BATCH_SIZE, (index + 1) * MAX_BATCH_SIZE);
        groups[index] = await Promise.all(group.map((request) => this.#resolveRequest(request, waitFor)));
      }
    };
    await Promise.all(Array.from({ length: MAX_CONCURRENT_BATCHES }, resolveGroups));
    const results = groups.flat();
    if (results.some((result) => this.#idClock.claimRefresh(result))) await this.#updateIdClock();
    return results;
  }

  #createPermit(holder: AccountId, ticket: TicketId, scanner: AccountId, options: TokenOptions): ScanPermit {
    requireKnownKeys(options, ["lifetimeMs"], "option");
    const expiresAtMs = this.#idClock.getTokenTimeMs(holder) + (options.lifetimeMs ?? 60_000);
    return { holder, ticket, scanner, expires_at_ms: expiresAtMs };
  }

  /** Returns the text with which the account `scanner` can redeem `ticket`. It makes no network call. */
  createScanToken(holder: Signer, ticket: TicketId, scanner: AccountId, options: TokenOptions = {}): string {
    return signPermit(this.network.id, holder.key, this.#createPermit(holder.account, ticket, scanner, options));
  }

  async createScanTokenAsync(
    holder: AsyncSigner,
    ticket: TicketId,
    scanner: AccountId,
    options: TokenOptions = {},
  ): Promise<string> {
    return signPermitAsync(this.network.id, holder.key, this.#createPermit(holder.account, ticket, scanner, options));
  }

  /**
   * Redeems the ticket of a holder's `token`, or throws as `submit` does.
   * A second scan throws `TicketRedeemedError`. A token that is forged or not for `event` throws `RangeError`.
   */
  async scanTicket(scanner: AsyncSigner, event: EventId, token: string, gate: number): Promise<Outcome> {
    const decoded = decodeToken(token, event);
    try {
      return await this.submit(await this.signAsync(scanner, { type: "scan_ticket", token: decoded, gate }));
    } catch (error) {
      if (!(error instanceof RejectedError && error.code === "ticket_redeemed")) throw error;
      const ticket = await this.getTicket(decoded.permit.holder, decoded.permit.ticket).catch(() => null);
      throw new TicketRedeemedError(error, ticket?.scan ?? null);
    }
  }

  async #getJson<T>(path: string, query?: Query): Promise<T> {
    const document = await this.#transport.getJson<T>(path, this.#timeoutMs, query);
    if (this.#idClock.claimPeriodicRefresh()) await this.#updateIdClock();
    return document;
  }

  async #getOptional<T>(segments: Segments, query?: Query): Promise<T | null> {
    try {
      return await this.#getJson<T>(buildPath(segments), query);
    } catch (error) {
      if (error instanceof LedgerError && error.code === "not_found") return null;
      throw error;
    }
  }

  #listItems<T>(segments: Segments, limit: number, filters: Query = {}): AsyncGenerator<T> {
    return iterateItems(async (cursor) => {
      const page = await this.#getJson<Page<T>>(buildPath(segments), { ...filters, limit, cursor });
      const { until_ms: untilMs } = filters;
      if (untilMs !== undefined && untilMs !== null && !page.is_final) {
        const message = `untilMs ${untilMs} is in the future; use an earlier one, or none for all entries so far`;
        throw new LedgerError("invalid_parameter", message);
      }
      return page;
    });
  }

  /**
   * Like `Network.verifyProof`, but fetches new handovers, and the path of a block from before a restore.
   * `Outcome.proof` then includes the path, and verifies offline until the next restore.
   */
  async verifyProof(proof: string): Promise<Outcome> {
    try {
      return this.network.verifyProof(proof);
    } catch {
      await fetchHandovers(this.#transport, this.network);
    }
    try {
      return this.network.verifyProof(proof);
    } catch (error) {
      if (!(error instanceof LedgerError && error.code === "missing_path")) throw error;
    }
    const [{ shard, height }, bareProof] = splitProof(proof);
    const kept = await this.#getOptional<{ path: string }>(["shards", shard, "kept-headers", String(height)]);
    return this.network.verifyProof(bareProof + (kept?.path ?? ""));
  }

  getAccount(account: AccountId): Promise<Account | null> {
    return this.#getOptional(["accounts", account]);
  }

  /** Returns what `getAccount` does for each of any number of ids. The result is not one snapshot. */
  async getAccounts(accounts: readonly AccountId[]): Promise<(Account | null)[]> {
    const groups: (Account | null)[][] = [];
    let nextIndex = 0;
    const readGroups = async () => {
      while (nextIndex * MAX_ACCOUNTS_PER_READ < accounts.length) {
        const index = nextIndex++;
        const ids = accounts.slice(index * MAX_ACCOUNTS_PER_READ, nextIndex * MAX_ACCOUNTS_PER_READ);
        const group = await this.#getJson<{ accounts: (Account | null)[] }>("/v1/accounts", { ids: ids.join() });
        if (group.accounts.length !== ids.length) {
          throw new LedgerError("invalid_parameter", "an account id contains a comma");
        }
        groups[index] = group.accounts;
      }
    };
    try {
      await Promise.all(Array.from({ length: MAX_CONCURRENT_BATCHES }, readGroups));
    } finally {
      nextIndex = Infinity;
    }
    return groups.flat();
  }

  /** Null means that the account has no controller, or does not exist. */
  getControls(account: AccountId): Promise<AccountControls | null> {
    return this.#getOptional(["accounts", account, "controls"]);
  }

  /** Null does not mean that the request will never be executed. */
  getRequest(sender: AccountId, requestId: RequestId): Promise<RequestRecord | null> {
    return this.#getOptional(["accounts", sender, "requests", requestId]);
  }

  /** Returns the request that has claimed a unique reference. `text` is its id, or what that was made from. */
  async getReferenceClaim(sender: AccountId, text: string, options: { code?: number } = {}): Promise<RequestId | null> {
    const { id, code } = createReference(text, options);
    const claim = await this.#getOptional<{ request_id: RequestId }>(["accounts", sender, "references", id], { code });
    return claim?.request_id ?? null;
  }

  /** Returns the request's indexed hops, oldest first. */
  async listRequestEntries(sender: AccountId, requestId: RequestId): Promise<Entry[]> {
    return (await this.#getJson<Page<Entry>>(buildPath(["accounts", sender, "requests", requestId, "entries"]))).items;
  }

  /** Yields the indexed hops of the sender's requests with that reference and any code, newest first. */
  listReferenceEntries(sender: AccountId, text: string, options: PageOptions = {}): AsyncGenerator<Entry> {
    const segments = ["accounts", sender, "references", createReference(text).id, "entries"];
    return this.#listItems(segments, getPageSize(options, 100));
  }

  getTicket(holder: AccountId, { event, seat }: TicketId): Promise<Ticket | null> {
    return this.#getOptional(["accounts", holder, "tickets", event.issuer, event.number, seat]);
  }

  getEvent(event: EventId): Promise<Event | null> {
    return this.#getOptional(["events", event.issuer, event.number]);
  }

  getSale(event: EventId): Promise<Sale | null> {
    return this.#getOptional(["events", event.issuer, event.number, "sale"]);
  }

  getOrderLimits(event: EventId): Promise<OrderLimits | null> {
    return this.#getOptional(["events", event.issuer, event.number, "order-limits"]);
  }

  async #verifyDraw(draw: Draw, event: EventId): Promise<void> {
    if (draw.event.issuer !== event.issuer.toLowerCase() || draw.event.number !== event.number) {
      throw new LedgerError("invalid_response", "the gateway returned the draw of another event");
    }
    try {
      this.network.verifyDraw(draw);
    } catch {
      await fetchHandovers(this.#transport, this.network);
      this.network.verifyDraw(draw);
    }
  }

  /** Returns the draw with a verified seed, or null if the event has no draw. */
  async getDraw(event: EventId): Promise<Draw | null> {
    const draw = await this.#getOptional<Draw>(["events", event.issuer, event.number, "draw"]);
    if (draw) await this.#verifyDraw(draw, event);
    return draw;
  }

  /** Returns the rank and the time that follow from the verified seed, or null if the event has no draw. */
  async getAdmission(event: EventId, account: AccountId): Promise<Admission | null> {
    const reported = await this.#getOptional<Admission>(["events", event.issuer, event.number, "admissions", account]);
    if (!reported) return null;
    const { draw, opened_at_ms } = reported;
    await this.#verifyDraw(draw, event);
    const admitted_at_ms = computeAdmissionTimeMs(draw, account, opened_at_ms);
    return { draw, opened_at_ms, rank: computeRank(draw, account), admitted_at_ms };
  }

  getBuyer(event: EventId, account: AccountId): Promise<Buyer> {
    return this.#getJson(buildPath(["events", event.issuer, event.number, "buyers", account]));
  }

  getReserves(account: AccountId): Promise<Reserves> {
    return this.#getJson(buildPath(["accounts", account, "reserves"]));
  }

  /** Returns the gateway's cached seats, which reflect what was certified `maxAgeMs` (1,000) before the call. */
  async getAvailability(event: EventId, options: AvailabilityOptions = {}): Promise<Availability | null> {
    requireKnownKeys(options, ["countsOnly", "maxAgeMs", "page"], "option");
    const segments = ["events", event.issuer, event.number, "availability", ...(options.countsOnly ? ["counts"] : [])];
    const query = { max_age_ms: options.maxAgeMs, page: options.page };
    const json = await this.#getOptional<AvailabilityJson>(segments, query);
    return json && convertAvailability(json);
  }

  /** Yields the newest seats after each change, and about once a second without one. It ends only with an error. */
  followAvailability(event: EventId, options: { page?: number } = {}): AsyncGenerator<Availability> {
    requireKnownKeys(options, ["page"], "option");
    const path = buildPath(["events", event.issuer, event.number, "availability"]);
    return followAvailability(this.#transport, path, Number(options.page ?? 0), this.#timeoutMs);
  }

  listSeats(event: EventId, options: PageOptions = {}): AsyncGenerator<SeatStatus> {
    return this.#listItems(["events", event.issuer, event.number, "seats"], getPageSize(options, 1000));
  }

  listTickets(holder: AccountId, options: PageOptions = {}): AsyncGenerator<Ticket> {
    return this.#listItems(["accounts", holder, "tickets"], getPageSize(options, 1000));
  }

  listUnsoldSeats(event: EventId, options: PageOptions = {}): AsyncGenerator<number> {
    return this.#listItems(["events", event.issuer, event.number, "unsold-seats"], getPageSize(options, 1000));
  }

  /** Yields the event's indexed listings, cheapest first. */
  listListings(event: EventId, options: PageOptions = {}): AsyncGenerator<Listing> {
    return this.#listItems(["events", event.issuer, event.number, "listings"], getPageSize(options, 100));
  }

  /** Yields the indexed holder of every seat that was ever sold. */
  listHoldings(event: EventId, options: PageOptions = {}): AsyncGenerator<Holding> {
    return this.#listItems(["events", event.issuer, event.number, "holdings"], getPageSize(options, 1000));
  }

  /** Yields the account's indexed entries, newest first. */
  listStatement(account: AccountId, options: StatementOptions = {}): AsyncGenerator<Entry> {
    requireKnownKeys(options, ["pageSize", "sinceMs", "untilMs"], "option");
    const { pageSize = 100, sinceMs, untilMs } = options;
    return this.#listItems(["accounts", account, "statement"], pageSize, { since_ms: sinceMs, until_ms: untilMs });
  }

  /** Yields every balance at that ledger time and the money in flight, which add up to the supply. */
  listBalances(timeMs: number, options: PageOptions = {}): AsyncGenerator<BalanceRow> {
    return this.#listItems(["balances"], getPageSize(options, 1000), { time_ms: timeMs });
  }

  /** Returns the balance after the account's entries up to that ledger time, once no shard can add one. */
  async getPastBalance(account: AccountId, timeMs: number): Promise<Amount> {
    const path = buildPath(["accounts", account, "balance"]);
    return (await this.#getJson<{ balance: Amount }>(path, { time_ms: timeMs })).balance;
  }

  /** Yields the ticket's indexed entries, newest first. */
  listTicketHistory({ event, seat }: TicketId, options: PageOptions = {}): AsyncGenerator<Entry> {
    return this.#listItems(["events", event.issuer, event.number, "seats", seat, "history"], getPageSize(options, 100));
  }

  /** Returns the cursor from which `readChanges` yields only entries that are not indexed yet. */
  async getEndCursor(): Promise<string> {
    return (await this.#getJson<{ end_cursor: string }>("/v1/index")).end_cursor;
  }

  /** Returns the entries after `cursor`, or from the start. If there are none, it waits up to `waitMs`. */
  async readChanges(cursor?: string | null, options: ChangeOptions = {}): Promise<ChangePage> {
    requireKnownKeys(options, ["limit", "waitMs", "about"], "option");
    const { limit = 1000, waitMs = 0, about } = options;
    let segments: Segments = [];
    if (about != null)
      segments = typeof about === "string" ? ["accounts", about] : ["events", about.issuer, about.number];
    const query = { cursor, limit, wait_ms: Math.ceil(waitMs) };
    return this.#getJson(buildPath([...segments, "changes"]), query);
  }
}
