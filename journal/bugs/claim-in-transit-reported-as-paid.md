# A claim in transit was reported as a payment

**Found by** the testers of the connectors and of public use, both models.

**Symptom.** Of two concurrent runs of a payout with a closed recipient, one exited with 0 and said that every row was paid. The manual's webhook handler acknowledged a top-up
whose first request waited for a stopped shard, and then returned.

**Cause.** The sender's first hop claims a payout's index or a unique reference, and only a return frees it. The command took `already_paid` and a paid index as success, and the recipe `duplicate_reference`.

**Fix.** A claim counts only once its request has settled. The gateway and the CLI follow a duplicate's claim, and answer `reference_released` if that request was rejected.
A payout does not know the ids behind its indexes, so it waits until the channels have delivered all that was queued, and the returns too, and then reads the batch again. A claim whose record has expired uses the same wait.

| Option | Verdict |
|---|---|
| A receipt that tells the sender of the settlement | It doubles the hops of every payout, and needs a new protocol |
| Read each skipped recipient, and report the closed ones | A row that was paid before its recipient closed would fail for good, and a closure can be queued ahead of the payment. It remains as the fallback if buckets have moved and an unrelated shard does not answer. |
| Follow the claim in the SDKs | Programs with a released SDK, or with none, would keep the bug |

A gateway follows at most 64 claims at a time per sixteenth of the senders. That bound is a precaution: a second tester's 20,000 waiting duplicates delayed no other account without it.
That tester also found [a remainder](duplicate-confirmed-by-other-operation.md).

**Cost.** A duplicate takes three more reads, or up to 15 rounds of reads after the record retention. A duplicate, and a payout with skipped rows, now need the recipients' shards.
A released SDK reports `reference_released` as an `UnresolvedError`.

**Tests.** `sdk/tests/test_claims_in_transit.py`
