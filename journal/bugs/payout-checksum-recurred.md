# A return let a payout row be paid twice

**Found** by the tester of the ledger fixes. A run read that X was paid at index 0, and stalled. The money returned, and another machine paid X at index 1 of a
reordered file. The checksum was the same again, so the ledger accepted the stalled run's manifest. X got 200 and Y nothing, with exit code 0.

**Cause.** The checksum is a sum without indexes. It identified the paid indexes only while they could not be freed. A model of runs and returns found a second case
without a stall: a file that swaps two paid rows matches the checksum, and becomes the batch's manifest. A return then frees an index at which that manifest has the other row.

**Fix.** The invariant is that the batch's manifest has exactly the batch's payments at the paid indexes, in any order. In protocol 4, a return adds 1 to the checksum, so equal
checksums mean an unchanged batch. The return of a payment of another manifest also clears `manifest_hash`, so the next run verifies its file against the checksum.

| Alternative | Why not |
|---|---|
| Hash the index into `payment_hash` | A batch that began under protocol 3 would mix both hashes, and no file could be verified against it |
| Clear `manifest_hash` at every return | A program that sends one manifest with `base_checksum` 0 would stop at its first unknown recipient |

**Cost.** A wrong file passes the checksum with a probability of 2⁻⁴⁰ instead of 2⁻⁶⁴, since the command allows for 2²⁴ returns. A batch whose payments have all returned keeps
its row. After a return, the command of the release with protocol 3 may refuse a file that it would have accepted.

**Test.** `returns_between_interleaved_runs_never_pay_a_row_twice_or_skip_an_unpaid_one` runs 10,000 random histories, some of which begin under protocol 3.
`stalled_run_is_rejected_after_its_paid_row_has_returned_and_moved` and `return_invalidates_a_manifest_that_has_swapped_paid_rows` show the two cases, and
`return_rejects_the_payments_that_an_earlier_state_of_the_batch_allowed` the ledger's rule.
