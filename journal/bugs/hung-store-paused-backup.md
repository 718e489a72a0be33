# One of two stores that hung paused the backup, and its return did so again

This was a known issue, which the author of [the switch to one store](failed-store-stopped-both.md), a model, had estimated.

**Symptom.** The archiver wrote only the working store 36 s after the other had stopped answering. After the return it stored no new block before the missed ones, and the working store got a gap in its commits if validators had released those.

**Cause.** The switch took four timeouts of 10 s in a row: a request, two probes, and the probe of the next start. With both stores, the archiver resumed from the end of what both had.

**Fix.** Each store records how long its requests have waited without any answer. After 1 s both are probed, on threads of their own, and after 3 s the archiver leaves the silent one if the other has passed.
Before it uses both again, it copies the missed segments from the working store, while the backup continues there. Commits resume from the later of the two stores. The switch took 6.3 s; both figures are one run at a load average near 100.

| Other option | Why not |
|---|---|
| Resume the blocks from the later store, and let the repairs fill the gap | The scrubber would report a loss, and the tree of headers would start again after the gap. |
| Pass the failed store to the next start, which saves 3 s | A store that is only slow would be left and taken back for ever, since the two starts would judge it differently. |

**Cost.** A store that answers nothing for 3 s is left, where the limit was 10 s. The returned store alone restores nothing new until the next checkpoint.

**Test.** `tests/bugs/scripts/hung_store_pauses_backup.py`.

## A hung store does not delay moves

A review suspected that, since the scans of exports share a validator's pool of 64 threads with its reads of the archive. At most 7 jobs wait for the store: 4 queries of clients, a confirmation, a search for a gap and a volume.
In the script, 32 buckets moved in 0.3 s while the store hung, before the fix too.
