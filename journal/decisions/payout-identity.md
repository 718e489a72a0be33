# The identity of a payout

**Problem.** A payout file must pay each row once, but request records expire after 24 hours and an id carries its time. So the ledger alone could not
tell a repeat from a new payment, and a local journal decided. That failed in four ways, each with exit code 0 or a stuck batch:

- Two machines ran `--batch salaries-2027-03`, each with its own journal, and both paid.
- A restored ledger had lost payments that the journal still reported as paid.
- Without a name, heuristics chose the batch. `--amend` on a renamed, edited file paid everyone again, and next month's equal file with an older
  modification time was skipped.
- All ids of a run had its start time. After 150 s they were frozen, and a payout of 1.6 million rows failed at the quota of frozen ids.

## What identifies a batch

| Identity | Why it is not enough |
|---|---|
| The path or the inode | Links, copies, and editors that save by renaming |
| A hash of the contents | Correcting one row pays all others again, and two equal months are one |
| Contents compared with earlier journals, plus modification times | Two releases tried it. A next batch that repeats the paid rows looks exactly like an amended one. |
| A required name (chosen) | It breaks scripts without `--batch`. We first rejected it for that, wrongly: every guess ended in a wrong payment. |

## Where it is remembered

The sizes are computed for a batch of 1.6 million rows.

| Option | State | Result |
|---|---|---|
| Request ids derived from the name | None | An id needs a time, on which two machines cannot agree, and its record expires. |
| A permanent idempotency key per payment | 72 MB | The simplest, and independent of row order. But the payer's bucket, and the time to move it, grow with every payment. A quota low enough to bound that stops a large payer within months. |
| One row per batch with the file's digest, and a cursor | 100 bytes | Payments must execute in order, so one lost request stalls the pipeline, and no row can be corrected. |
| A bitmap of paid indexes, a manifest hash and a checksum (chosen) | 330 kB | One operation and one query. A payer's pages are limited to 1,000,000, at most 180 MB. |

An index means nothing without the list that it refers to, the manifest. Two machines with differently sorted files would each pay "index 0" and "index 1",
and so one row twice. Hence each payment names its manifest, and may replace the batch's manifest only if it also names the current checksum. That is a
compare-and-swap, folded into the payment so that no separate operation opens or amends a batch.

The checksum is the sum of the hashes of the payments made. It lets any machine verify that the paid indexes of its file hold exactly those payments, so
rows can be corrected in place or appended with no local state. Other edits need the previous manifest, which is cached under its hash. A missing cache
causes a refusal, never a payment.

A file that changes a paid row is refused whole. Paying its other rows first looks helpful, but if it is next month's file under last month's name, the
rerun under the right name pays those rows twice.

A credit to an unknown account returns, which [frees its index](../bugs/returned-payout-stayed-paid.md) from protocol 4 on. A concurrent reader can still see a
payment that is about to return. Accounts are never deleted, so the command reads each recipient first.

## Old journals

Their payments are imported as payouts of 0 that carry the row's hash, before anything else is paid, so other machines see them too. A request without
a recorded outcome may still be in flight, so an expired request is sent under its id first. Reading a million sealed records would take hours, but a restore
loses a suffix: the check goes backwards, and stops at the first window of 4,096 payments without a loss.

## Speed

Measured on 2 shards of 4 validators at an emulated round trip of 150 ms, with distinct recipients. The machine's 32 cores were shared with other work, at a load
average of 30 to 100, so only large differences count.

| Payments in flight | 200,000 rows, each run | 1.6 million rows |
|---|---|---|
| 8,192 | 34, 35 and 40 s | |
| 32,768 | 11 to 22 s, in 7 runs | 75 s |
| Adaptive, shrinking to the minimum within a slow round trip | 22, 31, 35 and 36 s | 141 s |
| Adaptive, shrinking by a quarter per round trip (chosen) | 19, 24 and 53 s | 88 s, in 495 MB |

Ten rows take 2.3 to 2.7 s there, and a rerun of 1.6 million paid rows 3.9 s. The fixed 32,768 is the fastest, but on a starved machine the shard shed load and the run
ended in timeouts, twice in two runs. The adaptive window alone did not cure that: the client drains a refused backlog slowly while latency is above its minimum.
So commands turn that yielding off, and a call that times out is repeated for as long as others finish.

The CSV reader keeps the text and 32 bytes per row, and parses it twice. A preview of 5 million rows takes 6.5 s and 452 MB, and one of 10 million 17 s and 738 MB.
