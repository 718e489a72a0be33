# A returned payout stayed paid

**Found** by the tester of the bugs that the documents had admitted. A restore kept five debits and lost the openings of their recipients. The money returned,
and the payout command said that every row was paid.

**Cause.** A `Return` did not know the slot of its payout.

**Fix.** In protocol 4, the receipts of a payout carry its slot beside their body, and the `Return` frees it. Entries do not show the slot, and a restore derives it from
the request's entry. New kinds of receipts would have broken every SDK and indexer in use. A row per payout on the payer could never be deleted, because
the payer does not hear of a credit that succeeds.

An index is still paid while its money is in transit. So on a restored network the command also reads the recipients of the rows that it skips.

**Cost.** 45 more bytes per receipt of a payout between shards. On a restored network, one read per recipient of a skipped row.

**Test.** `returned_payout_frees_its_slot_from_protocol_4_on`, `payout_that_returns_after_a_restore_and_the_record_retention_frees_its_slot` and
`paid_row_whose_recipient_is_missing_after_a_restore_is_reported`.
