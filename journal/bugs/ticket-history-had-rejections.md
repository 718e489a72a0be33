# A ticket's history listed rejected transfers and listings

**Found** by the tester of the indexer, payouts and commands, and by the tester of the clients' record. Requests for a redeemed ticket appeared in its history.

**Cause.** Every rejection with `ticket_redeemed` was taken for a second scan. A recall that the holder's shard refused was listed too.

**Fix.** One function decides by the kind of the entry. Readers apply it too, so existing databases need no rebuild.

**Cost.** A history in an existing database skips those entries when it is read.

**Test.** `ticket_history_has_no_rejection_but_a_second_scan`.
