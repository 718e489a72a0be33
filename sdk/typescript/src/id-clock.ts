/** The time for new request ids: the wall clock, or a certified ledger time of the sender's shard if that is later. */

import type { Network } from "./network.js";
import type { AccountId } from "./operations.js";

const BUCKET_COUNT = 4096n;

export interface LedgerLead {
  certificate: string;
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

  constructor(private readonly network: Network) {}

  /** Only a certificate can date an id ahead, since that extends its lifetime. */
  updateLeads(leads: readonly LedgerLead[]): void {
    const entries = leads.flatMap(({ certificate, buckets }) => {
      const timeMs = this.network.verifyLedgerTimeMs(certificate);
      return buckets.map((bucket): [number, number] => [bucket, timeMs]);
    });
    this.#timesByBucketMs = new Map(entries);
  }

  getTimeMs(sender: AccountId): number {
    if (this.#timesByBucketMs.size === 0) return Date.now();
    return Math.max(Date.now(), this.#timesByBucketMs.get(computeBucket(sender)) ?? 0);
  }
}
