# A read of a moved account timed out while two shards were silent

**Found** by the tester of the payout and refund fixes. The account had left one of the silent shards. With a timeout of 20 s, 4 of 40 reads failed.

**Cause.** Each timeout asked one random shard for the ownership map, which could be the other silent one every time.

**Fix.** While no shard has answered, the client asks one more every second.

**Cost.** Up to one read of the map per shard is in flight.

**Test.** `unanswered_refresh_of_the_routes_reaches_every_shard`.
