/**
 * The time for new request ids: the wall clock, or a certified ledger time of the sender's shard if that is later.
 *
 * The wall clock is the median of this device's clock, the gateway's and the newest certified time. A gateway can
 * withhold new certificates, so it can move that time back by itself, and `MAX_BACKDATING_DIVISOR` bounds how far.
 */

import { RejectedError, UnresolvedError } from "./errors.js";
import type { Network } from "./network.js";
import type { AccountId } from "./operations.js";
import type { SubmitResult } from "./submission.js";

const BUCKET_COUNT = 4096n;
/** It limits the refreshes if the gateway does not confirm the lead of an outcome, as when the local clock is slow. */
const MIN_OUTCOME_REFRESH_INTERVAL_MS = 5000;
/** Reads carry no ledger time, so they refresh leads that are older than this. */
const MAX_LEAD_AGE_MS = 30_000;
/** A smaller offset may be the delay of a response. */
const MIN_CLOCK_OFFSET_MS = 10_000;
/** An id is at most the record retention divided by this behind the device's clock. Its record ends that much earlier. */
const MAX_BACKDATING_DIVISOR = 12;

/** The members of a response to /v1/network that an older gateway lacks. */
export interface GatewayClock {
  time_ms?: unknown;
  newest_certificate?: unknown;
}

export interface LedgerLead {
  certificate: string;
  time_ms?: number;
  buckets: number[];
}

/** It changes when the device's clock is set, and rises by the duration of a suspension. */
function getDeviceOriginMs(): number {
  return Date.now() - performance.now();
}

function mixBits(value: bigint): bigint {
  const first = BigInt.asUintN(64, (value ^ (value >> 30n)) * 0xbf58476d1ce4e5b9n);
  const second = BigInt.asUintN(64, (first ^ (first >> 27n)) * 0x94d049bb133111ebn);
  return second ^ (second >> 31n);
}

function computeBucket(account: AccountId): number {
  const [high, low] = [BigInt(`0x${account.slice(0, 16)}`), BigInt(`0x${account.slice(16)}`)];
  return Number((mixBits(high ^ mixBits(low >> 12n)) ^ low) % BUCKET_COUNT);
}

export class IdClock {
  #timesByBucketMs = new Map<number, number>();
  #refreshedAt = performance.now();
  #outcomeRefreshedAt = Number.NEGATIVE_INFINITY;
  /** Both offsets are relative to this device's clock, which also runs while it is suspended. */
  #gatewayOffsetMs = 0;
  #certifiedOffsetMs = Number.NEGATIVE_INFINITY;
  #deviceOriginMs = getDeviceOriginMs();

  constructor(private readonly network: Network) {}

  /** Returns what to add to the device's clock, less any step by which that may have been corrected since. */
  #computeCorrectionMs(): number {
    const stepMs = getDeviceOriginMs() - this.#deviceOriginMs;
    if (stepMs <= -MIN_CLOCK_OFFSET_MS / 2) return 0;
    const [low, high] = [Math.min(0, this.#gatewayOffsetMs), Math.max(0, this.#gatewayOffsetMs)];
    const offsetMs = Math.min(high, Math.max(low, this.#certifiedOffsetMs));
    // A suspension looks like the correction of a slow clock. Ignoring either would extend a token's lifetime.
    return Math.max(Math.min(0, offsetMs), offsetMs - Math.max(0, Math.trunc(stepMs)));
  }

  #observeCertifiedTime(timeMs: number): void {
    this.#certifiedOffsetMs = Math.max(this.#certifiedOffsetMs, timeMs - Date.now());
  }

  /** Returns whether the caller must refresh the leads because of their age, or of a step of the device's clock. */
  claimPeriodicRefresh(): boolean {
    const hasStepped = Math.abs(getDeviceOriginMs() - this.#deviceOriginMs) >= MIN_CLOCK_OFFSET_MS / 2;
    if (!hasStepped && performance.now() - this.#refreshedAt < MAX_LEAD_AGE_MS) return false;
    this.#refreshedAt = performance.now();
    return true;
  }

  /** Returns whether the caller must refresh the leads because `result` contradicts them. */
  claimRefresh(result: SubmitResult): boolean {
    if (result instanceof UnresolvedError) {
      // The sender has a lower lead after a move, or an id that is current here is too old for the ledger.
      const mayBeMisdated = !result.isFinal || this.#gatewayOffsetMs !== 0;
      return result.code === "id_in_future" || (result.code === "outcome_unknown" && mayBeMisdated);
    }
    const outcome = result instanceof RejectedError ? result.outcome : result;
    if (outcome) this.#observeCertifiedTime(outcome.ledger_time_ms);
    if (!outcome || outcome.ledger_time_ms <= this.#getMaxExpectedTimeMs(outcome.sender)) return false;
    if (performance.now() - this.#outcomeRefreshedAt < MIN_OUTCOME_REFRESH_INTERVAL_MS) return false;
    this.#outcomeRefreshedAt = performance.now();
    return true;
  }

  /** A gateway reports no lead below `max_id_lead_ms`. A known one gains milliseconds, which ids must follow. */
  #getMaxExpectedTimeMs(sender: AccountId): number {
    const timeMs = this.getTimeMs(sender);
    const hasLead = this.#timesByBucketMs.size > 0 && this.#timesByBucketMs.get(computeBucket(sender)) === timeMs;
    return hasLead ? timeMs : timeMs + this.network.maxIdLeadMs;
  }

  /** Only a certificate can date an id ahead, since that extends its lifetime. */
  updateLeads(leads: readonly LedgerLead[]): void {
    const entries = leads.flatMap(({ certificate, time_ms: bucketTimeMs, buckets }) => {
      const certifiedMs = this.network.verifyLedgerTimeMs(certificate);
      // A bucket that has left a shard keeps the time of its move.
      const timeMs = Number.isSafeInteger(bucketTimeMs) ? Math.min(certifiedMs, Number(bucketTimeMs)) : certifiedMs;
      return buckets.map((bucket): [number, number] => [bucket, timeMs]);
    });
    this.#timesByBucketMs = new Map(entries);
  }

  updateOffsets({ time_ms: gatewayTimeMs, newest_certificate: certificate }: GatewayClock): void {
    const reportedOffsetMs = Number.isSafeInteger(gatewayTimeMs) ? Number(gatewayTimeMs) - Date.now() : 0;
    const offsetMs = Math.max(reportedOffsetMs, -Math.floor(this.network.recordRetentionMs / MAX_BACKDATING_DIVISOR));
    this.#gatewayOffsetMs = Math.abs(offsetMs) >= MIN_CLOCK_OFFSET_MS ? offsetMs : 0;
    this.#certifiedOffsetMs = Number.NEGATIVE_INFINITY;
    this.#deviceOriginMs = getDeviceOriginMs();
    if (this.#gatewayOffsetMs === 0 || typeof certificate !== "string") return;
    try {
      this.#observeCertifiedTime(this.network.verifyLedgerTimeMs(certificate));
    } catch {
      // One that this object cannot verify only corrects nothing.
    }
  }

  getTimeMs(sender: AccountId): number {
    const wallTimeMs = Date.now() + (this.#gatewayOffsetMs === 0 ? 0 : this.#computeCorrectionMs());
    if (this.#timesByBucketMs.size === 0) return wallTimeMs;
    return Math.max(wallTimeMs, this.#timesByBucketMs.get(computeBucket(sender)) ?? 0);
  }

  /** An earlier id does no harm, but an earlier token expires, so this time is never behind the device's clock. */
  getTokenTimeMs(holder: AccountId): number {
    return Math.max(Date.now(), this.getTimeMs(holder));
  }
}
