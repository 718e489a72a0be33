# After a gap, holdings, listings and past balances were wrong

**Found** by the testers of payouts and of the finance fixes, as results of [reordered hops](skipped-hop-released-out-of-order.md) and [blocks](block-after-gap-overtook-older-blocks.md).
The fixer of the indexer found them without any reordering: an account with a skipped credit of 30 had a balance that was 30 too low, also at the current time.

**Cause.** These answers are derived from the indexed entries, and were served although `--skip-gaps` had omitted or reordered some. No order of the feed can correct that.

**Fix.** An answer is served only if no gap can have changed it. Otherwise it is `unavailable`.

- Holdings and listings need indexed issues for all seats that the ledger has, none of which can precede a gap, and no ticket whose arrival is indexed before its departure.
- An entry cannot precede a gap if receipts lead from the gap's end to it, or if its block was certified after the indexer had found the gap. Row 2 of `progress` has those heights.
- The migration of an older release's database finds such arrivals too, since a search for each page is [too slow](listings-scanned-event-after-gap.md).
- An arrival must follow the departure of its own request. The first fix compared only the ticket's states, and the tester of the finance fixes found that
  three reordered resales between two shards still alternate, so a migrated index served a wrong resale price. Indexing had the same fault. Both now use `ArrivalCheck`.
- A balance after the gaps comes from the account's next entry, or from the ledger if there is none.

**Cost.** Only an index with a gap is affected. It never serves holdings or listings of an older event, and after a move on the network no balance from before the gap's end.
Each page of a later event takes a second query and a read of the ledger. Every index has one more posting per issue.
An arrival reads its ticket's history if the departure precedes the indexer's start or the migration's page.

**Tests.** Those in `gap_answers.rs`, and the gateway's `answers_that_a_gap_may_have_changed_are_refused`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
