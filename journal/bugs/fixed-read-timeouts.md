# Four reads had fixed timeouts, which a long round trip always exceeded

**Found by** the fixer of the indexer, by reading, and by a search of the client, the gateway and the planner for the same mistake. Each was reproduced with a mock committee.

| Read | Timeout | Symptom | Test |
|---|---|---|---|
| An account's owner, in the gateway | 2 s | No statement or past balance while another shard was stopped | `statement_is_served_beside_a_stopped_shard_if_reads_take_3_s` |
| A shard's height, in the gateway | 2 s | The current index of an idle ledger was `unavailable` | `current_index_of_an_idle_ledger_is_served_if_reads_take_3_s` |
| Inherited times, in the gateway | 5 s | SDKs got no time for the ids of accounts that had left a shard that is ahead | `inherited_time_is_served_if_reads_take_6_s` |
| Ledger time, in a command | 3 s | Ids followed the wall clock, although ledger time was ahead | `command_dates_its_id_by_the_ledger_time_at_a_round_trip_of_3_s` |

**Fix.** The gateway allows four times the latency of its periodic header reads, if that is longer. A command whose wait has expired waits again, for 15 measured round trips.

**Cost.** Under such a delay, a call that needs a stopped shard fails that much later. At first, a slow shard also [delayed other calls](slow-shard-delayed-other-statements.md).

Except for [a follower's](slow-follower-gave-no-signal.md), the other fixed timeouts decide only `/ready` and the reported lag, or lie between a caller and its gateway.
