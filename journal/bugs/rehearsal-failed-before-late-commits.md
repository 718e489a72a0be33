# A rehearsal failed while a segment preceded its commits

**Found by** a tester of regressions, a model, in one run.

**Cause.** A segment waits at most 5 s for its commits, and not at all while the archiver seeks a checkpoint. The rehearsal waited 15 s for those, once.

**Fix.** It waits again while the archive grows, for up to a minute. From then on the archiver reports the backup as behind, and the failure is right.

A copy with `--as-new-network` shares that code. It now also [ends at the heights](dry-run-had-no-end.md) that were archived at its start, which include the last archived commit. It had to overtake a running source, which was not timed.

**Test.** `tests/bugs/scripts/rehearsal_fails_before_late_commits.py`.
