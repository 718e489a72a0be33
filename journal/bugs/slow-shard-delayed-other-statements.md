# A slow link to one shard made the statements of other shards time out

**Found by** the tester of the [fix of the read timeouts](fixed-read-timeouts.md), which caused it, and by a search for the same mistake.

**Symptom.** While an idle shard's replies were 6 s late, 58 of 72 statements of an account on another shard ended with 504.

**Cause.** Each check of the index awaited a read of every idle shard, with the timeout of the slowest one.

**Fix.** Each shard has its own timeout, and a call awaits only the reads that can change its result.

| Call | Fix | Test |
|---|---|---|
| Statement | It reads the account's owner concurrently, and the first success decides. | `slow_shard_fails_no_call_that_does_not_need_it` |
| `/v1/index`, `/ready` | After 2 s they report the bound from the samples. | The same, for `/v1/index` |
| Past balance | It checks only the owner's lag. | `past_balance_does_not_await_another_shard` |
| History that needs a stopped shard | It is `unavailable` without a read of other shards. | `stopped_shard_is_reported_without_a_wait_for_a_slow_shard` |
| Long poll | It confirms only its last page, after it has released its slot. | `long_polls_hold_no_slot_while_they_await_a_slow_shard` |
| `ledger_leads` | One task per shard updates them. | `inherited_times_are_updated_beside_a_slow_and_a_stopped_shard` |

**Cost.** Beside a slow idle shard, a statement takes one more quorum read and repeats its query. `lag_ms` is never 0 while a read takes over 2 s.
Ticket histories, listings, holdings and an empty page of a feed need every shard, so they still await the slowest.
