# `refund-event` accepted a gap of a shard whose clock was behind

**Found** by the tester of the ledger fixes, as a lead. The index had skipped a resale on one shard, and the issuer's shard had later ledger times. The holder got the face price.

**Cause.** The command compared the time of the issue with the time at which the gap ended, but those came from two shards' clocks.

**Fix.** The index decides by causal order (`event_gaps.rs`). A gap is harmless if a chain of requests and receipts leads from its end to the event's first issue. Before the first
epoch change, it also suffices that no seat reached the gap's shard until after it, and that no ticket's arrival is missing. Later a move may have carried tickets there without an entry.

**Cost.** With a gap, the command reads the event's entries twice, and up to a million entries before its issue. On a network that has had an epoch change, it refuses an event if a
shard with a gap sent nothing towards the issuer's shard in that span. Without an epoch change or such a chain, it refuses while a ticket is in transit.

**Tests.** `gap_with_an_earlier_time_than_the_issue_hides_a_delivery` and `gap_after_a_move_is_harmless_only_if_a_receipt_orders_it_before_the_issue`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
