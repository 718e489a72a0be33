# A skipped delivery hid a ticket's holder and face price

**Found** by the fixer of the indexer. With `--skip-gaps`, a ticket that was delivered in a gap had no holding, stayed in flight or had a `face_price` of 0.
`refund-event` left 11,734 of 20,000 such tickets unpaid, and exited with 1.

**Cause.** The command took each holder and face price from the index. The event's ranges cannot replace the price, since a sold seat keeps its terms after `UpdateSeats`.

**Fix.** If a gap [may have changed the event's holdings](gap-changed-holdings-and-balances.md), the command reads them from the ledger: the tickets of every account in every bucket that has any.
Reading only the accounts that the index names for the event still left 10,603 unpaid.

**Cost.** One read per account and pass. With 20,000 accounts, the whole refund took 1.4 s. Larger ledgers have not been measured.

**Tests.** `listed_ticket_with_a_skipped_delivery_is_refunded` and `ticket_without_an_indexed_entry_is_refunded`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
