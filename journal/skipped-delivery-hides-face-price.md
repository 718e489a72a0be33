# A skipped delivery hides a ticket's face price

**Open. Found** by the fixer of the indexer. With `--skip-gaps`, a ticket was delivered in a gap and listed after it. Its holding had a `face_price` of 0.
The ledger rejected each recall of `refund-event` as `invalid_argument`, so the command exited with 1. No money is lost.

**Cause.** Only receipts that carry a seat have its terms, so the index keeps the default of 0, which `refund-event` sends as the refund.
The event's ranges cannot replace it, since a sold seat keeps its terms after `UpdateSeats`.

**Why it is open.** The command could read the terms from the holder's shard, but that helps only if a later entry names the holder.
Otherwise the holding is missing or in flight. A full fix rebuilds the holdings from the ledger's state after a gap.

**Workaround.** Index from the archive, let the holder claim the refund, or use `mojave ticket recall` with the face price.

**Test.** `listed_ticket_with_a_skipped_delivery_is_refunded` is expected to fail. `listed_ticket_is_refunded` has no gap, and passes.
