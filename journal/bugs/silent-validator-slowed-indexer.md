# One silent validator cut the indexer to a tenth of its rate

**Found** by the tester of clients and connectors. With 1 of 4 validators paused, the index took 4,700 payments/s, and history became `unavailable`.

**Cause.** Each `get_blocks` call fetches one page, and forgot which validators were silent. Every fourth page waited for the timeout of 1 s.

**Fix.** The client keeps that set per shard, across calls. `audit` uses the same call. With the same validators and payout, the index took 81,586 payments/s instead of 5,668, in one run each.

**Cost.** None.

**Test.** `silent_validator_is_asked_at_most_once_across_calls`.
