# A payout of protocol 3 that had returned was reported as paid

**Found** by the tester of the ledger fixes. A restore kept five debits of protocol 3 and lost the openings of their recipients. After the openings were resent, the
command said that every row was paid, while the recipients had 0. The tester also suspected that for a return of protocol 4 that is still in transit.

**Cause.** Protocol 3 leaves the index of a returned payout paid, and its blocks must replay unchanged. The command noticed a return only while the recipient was missing.

**Fix.** The command reads its recipients first, so its payouts return only in the first blocks after a restore. Before it skips a row on a restored network, it reads those
blocks, waits for the payer's returns, and reads the batch again. On a network that began before protocol 4, it reports each skipped row that equals a returned credit.
It does not pay such a row, because the payer may already have done so in another batch.

A credit's entry does not show its batch, so next month's equal row would be reported too. Hence a run that finds no such row, as the first run of a batch does, records
that in an auxiliary batch. Freeing the slots in the restore would have missed earlier restores, and made the state depend on the release that wrote the snapshot.

**Cost.** On a restored network, a repeated run reads a few blocks of every shard, and reports its skipped rows as unconfirmed if one is down. If the network began before
protocol 4, it does so too once those blocks are deleted, and a batch sends one payout of 0 per restore.

**Test.** `row_of_protocol_3_that_has_returned_is_not_reported_as_paid` and `row_of_protocol_4_that_has_returned_is_paid_again`. No test delays a return.
