# `refund-event` paid outdated resale prices

**Found** by the tester of the ledger's rules. With a stopped indexer, the command paid 100 and 900 instead of 500 and 200, with exit code 0.
The tester of clients and connectors got wrong amounts from a current index that had skipped blocks.

**Cause.** It trusted the index at any age. The ledger checks the holder and the face price of a recall, but not its premium.

**Fix.** Under `resale_price`, the command waits until the index has the settled cancellation, after which no shard resells. It then reads the height of every shard, and
waits for the index to reach it. A limit on the lag would still have missed the last resales. An index with a gap in the lifetime of the event is refused.

**Cost.** Under `resale_price`, the command needs the indexer and all shards, and reads the event's entries once.

**Test.** `refund_pays_the_last_resale_between_two_accounts_although_the_indexer_had_stopped`.
