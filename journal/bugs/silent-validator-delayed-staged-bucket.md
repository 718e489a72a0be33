# One silent validator and a move left the archive unrestorable for minutes

The independent check ran `restore --dry-run` with one validator down. The replay stopped at block 5,925 of about 11,000, while `archive verify` reported a complete archive.

A commit that switches a bucket needs its staged rows. The archiver asked random members for them in turn, and gave each 30 s. After a silent one, the others had released
the rows, so three more timeouts passed before it stored a checkpoint instead.

It now asks all members for the first page at once, which also leases the rows on each holder, and downloads from those among the first 2f+1 that have it.
If none has it within 3 s, it asks for a checkpoint at once.

| 2 shards of 4, one host paused, 31 buckets moved, a dry run 25 s later (one run each) | Blocks recovered |
|---|---|
| Before | 5 of 15, and 6 of 15 |
| After | 14 of 14, and 23 of 23 |

CI has no test, because the difference is one of timing. `scripts/test-promises EXECUTABLE --schedule operations` covers it.

A faulty holder that sent the first page and then nothing still cost 30 s, until [each chunk came from any holder](moves-stopped-the-backup.md).
