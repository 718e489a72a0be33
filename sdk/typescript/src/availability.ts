/** The states of an event's seats, from a gateway's cache. */

import { LedgerError } from "./errors.js";
import type { TicketTerms } from "./operations.js";
import { RetryTimer, sleep, TRANSIENT_CODES } from "./retry.js";
import { convertError, type ErrorJson, type Transport } from "./transport.js";

/** Indexed by a seat's two bits. */
const STATES = ["available", "held", "sold", "withdrawn"] as const;
/** A connection ends after this time, so a silent one lasts no longer. */
const CONNECTION_TIMEOUT_MS = 15_000;
/** Between the reads that replace a stream. It is also their `max_age_ms`. */
const POLL_INTERVAL_MS = 500;

export type SeatState = (typeof STATES)[number];
export type SeatCounts = Record<SeatState, number>;

export interface RangeAvailability {
  first_seat: number;
  seat_count: number;
  terms: TicketTerms;
  opens_at_ms: number;
  counts: SeatCounts;
  /** Four seats per byte, from its lowest bits. It is null if only the counts were read. */
  states: Uint8Array | null;
}

/** Bounded-stale: the state at `height` of `shard`, which was current `age_ms` before the gateway sent it. */
export interface Availability {
  shard: number;
  height: number;
  age_ms: number;
  is_cancelled: boolean;
  page_count: number;
  counts: SeatCounts;
  ranges: RangeAvailability[];
}

export interface AvailabilityJson extends Omit<Availability, "ranges"> {
  ranges: (Omit<RangeAvailability, "states"> & { states?: string })[];
}

type EventJson = AvailabilityJson & { type: string; changes?: Record<SeatState, number[]>; error?: ErrorJson };

function getStates({ states }: RangeAvailability): Uint8Array {
  if (!states) throw new RangeError("the availability was read with countsOnly, so it has no seat states");
  return states;
}

function getBits(states: Uint8Array, offset: number): number {
  return ((states[offset >> 2] ?? 0) >> (2 * (offset & 3))) & 3;
}

function findRange(ranges: RangeAvailability[], seat: number): RangeAvailability {
  const range = ranges.find(({ first_seat, seat_count }) => seat >= first_seat && seat < first_seat + seat_count);
  if (!range) throw new RangeError(`seat ${seat} is in no range of this page`);
  return range;
}

/** Throws `RangeError` for a seat that is not issued, or is on another page. */
export function getSeatState({ ranges }: Availability, seat: number): SeatState {
  const range = findRange(ranges, seat);
  return STATES[getBits(getStates(range), seat - range.first_seat)] as SeatState;
}

/** Yields the seats that have `state`, in ascending order. */
export function* listSeatsInState({ ranges }: Availability, state: SeatState = "available"): Generator<number> {
  const bits = STATES.indexOf(state);
  if (bits < 0) throw new RangeError(`state must be one of ${STATES.join(", ")}, got ${state}`);
  for (const range of ranges) {
    const states = getStates(range);
    for (let offset = 0; offset < range.seat_count; offset++) {
      if (getBits(states, offset) === bits) yield range.first_seat + offset;
    }
  }
}

export function convertAvailability(json: AvailabilityJson): Availability {
  const { shard, height, age_ms, is_cancelled, page_count, counts } = json;
  const ranges = json.ranges.map(({ states, ...range }) => ({
    ...range,
    states: states === undefined ? null : new Uint8Array(Buffer.from(states, "base64")),
  }));
  return { shard, height, age_ms, is_cancelled, page_count, counts, ranges };
}

function applyEvent(previous: Availability | undefined, event: EventJson): Availability {
  if (event.type === "error") throw convertError(event.error);
  if (event.type === "snapshot" || !previous) return convertAvailability(event);
  const { shard, height, age_ms, counts = previous.counts, changes } = event;
  const ranges = changes ? structuredClone(previous.ranges) : previous.ranges;
  for (const [bits, state] of STATES.entries()) {
    for (const seat of changes?.[state] ?? []) {
      const range = findRange(ranges, seat);
      const [states, offset] = [getStates(range), seat - range.first_seat];
      const oldBits = getBits(states, offset);
      states[offset >> 2] = (states[offset >> 2] ?? 0) ^ ((oldBits ^ bits) << (2 * (offset & 3)));
      range.counts[STATES[oldBits] as SeatState]--;
      range.counts[state]++;
    }
  }
  return { ...previous, shard, height, age_ms, counts, ranges };
}

/** Yields the states of one connection, which it reads in the background so that a slow consumer gets the newest. */
async function* followConnection(
  transport: Transport,
  target: string,
  timeoutMs: number,
): AsyncGenerator<Availability> {
  const shared: { unread?: Availability | undefined; error?: unknown; isClosed?: boolean } = {};
  let notify = () => {};
  const receiveEvents = async () => {
    let newest: Availability | undefined;
    for await (const event of transport.sendCall<EventJson>(target, timeoutMs)) {
      if (shared.isClosed) return;
      if (!event.subject?.network_id) throw new TypeError("it has no subject");
      newest = applyEvent(newest, event);
      shared.unread = newest;
      notify();
    }
    throw new LedgerError("unreachable", `the gateway has ended ${target}`);
  };
  receiveEvents().catch((error) => {
    const message = `an event of ${target} is invalid: ${error}`;
    shared.error = error instanceof LedgerError ? error : new LedgerError("invalid_response", message);
    notify();
  });
  try {
    while (!shared.error) {
      const { unread } = shared;
      shared.unread = undefined;
      if (unread) yield unread;
      else
        await new Promise<void>((resolve) => {
          notify = resolve;
        });
    }
    throw shared.error;
  } finally {
    shared.isClosed = true;
  }
}

/** `path` is that of the event's availability. It polls while a stream would take a connection that other calls need. */
export async function* followAvailability(
  transport: Transport,
  path: string,
  page: number,
  timeoutMs: number,
): AsyncGenerator<Availability> {
  while (!transport.canHoldStream()) {
    const query = { page, max_age_ms: POLL_INTERVAL_MS };
    const availability = convertAvailability(await transport.getJson<AvailabilityJson>(path, timeoutMs, query));
    const nextPollAt = performance.now() + POLL_INTERVAL_MS;
    yield availability;
    await sleep(Math.max(nextPollAt - performance.now(), 0));
  }
  const target = `${path}/stream?page=${page}`;
  for (let timer = new RetryTimer(timeoutMs); ;) {
    try {
      const connectionTimeoutMs = Math.min(CONNECTION_TIMEOUT_MS, timer.getRemainingMs());
      for await (const availability of followConnection(transport, target, connectionTimeoutMs)) {
        yield availability;
        timer = new RetryTimer(timeoutMs);
      }
    } catch (error) {
      const isRetried = error instanceof LedgerError && TRANSIENT_CODES.has(error.code);
      const delayMs = isRetried ? timer.planRetry(error.retryAfterMs) : undefined;
      if (delayMs === undefined) throw error;
      await sleep(delayMs);
    }
  }
}
