# Adjacent statement periods lost entries after a move

**Found** by the tester of the indexer, payouts and commands, and by the tester of the clients' record. After a move to a shard whose clocks were 2 s behind, a quarter of an account's entries were in neither of two adjacent periods.

**Cause.** `until_ms` bisected the account's entries, and `since_ms` stopped at the first older one. Both assumed ascending times, which hold only within one shard.

**Fix.** Both ends of a period and the past balance use one boundary: after the account's last entry up to that time. The indexer records the entries at which a bucket
changes its shard, and the search bisects only between them. They are postings, with their progress in a second row of `progress`, so no role needs a new grant and older releases ignore them.

Filtering each entry by its own time was rejected: a period's changes would not add up to its balances. So was the highest time so far: after a move off a
shard whose time had jumped ahead, all new entries would count at that future time.

**Cost.** Each page with `since_ms` bisects too. In an older database, a search reads the account's newer entries until the backfill ends.

**Test.** `adjacent_periods_have_each_entry_once_after_moves_set_the_time_back`.
