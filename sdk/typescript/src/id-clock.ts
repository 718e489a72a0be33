/** The time for new request ids: the wall clock, or a certified ledger time of the sender's shard if that is later. */

import { RejectedError, UnresolvedError } from "./errors.js";
import type { Network } from "./network.js";
import type { AccountId } from "./operations.js";
import type { SubmitResult } from "./submission.js";

const BUCKET_COUNT = 4096n;
/** It limits the refreshes if the gateway does not confirm the lead of an outcome, as when the local clock is slow. */
const MIN_OUTCOME_REFRESH_INTERVAL_MS = 5000;
/** Reads carry no ledger time, so they refresh leads that are older than this. */
const MAX_LEAD_AGE_MS = 30_000;

export interface LedgerLead {
  certificate: string;
  time_ms?: number;
  buckets: number[];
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

  constructor(private readonly network: Network) {}

  /** Returns whether the caller must refresh the leads because of their age. */
  claimPeriodicRefresh(): boolean {
    if (performance.now() - this.#refreshedAt < MAX_LEAD_AGE_MS) return false;
    this.#refreshedAt = performance.now();
    return true;
  }

  /** Returns whether the caller must refresh the leads because `result` contradicts them. */
  claimRefresh(result: SubmitResult): boolean {
    if (result instanceof UnresolvedError) {
      // The sender has a lower lead after a move, or an id that is current here is too old for the ledger.
      return result.code === "id_in_future" || (result.code === "outcome_unknown" && !result.isFinal);
    }
    const outcome = result instanceof RejectedError ? result.outcome : result;
    // A gateway reports no smaller lead.
    const toleranceMs = this.network.maxIdLeadMs;
    if (!outcome || outcome.ledger_time_ms <= this.getTimeMs(outcome.sender) + toleranceMs) return false;
    if (performance.now() - this.#outcomeRefreshedAt < MIN_OUTCOME_REFRESH_INTERVAL_MS) return false;
    this.#outcomeRefreshedAt = performance.now();
    return true;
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

  getTimeMs(sender: AccountId): number {
    if (this.#timesByBucketMs.size === 0) return Date.now();
    return Math.max(Date.now(), this.#timesByBucketMs.get(computeBucket(sender)) ?? 0);
  }
}
