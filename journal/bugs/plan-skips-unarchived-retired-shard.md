# A plan does not ask a retired shard for blocks that the archive lacks

**Open.** Found by a tester of the restore, a model, on real processes (2 of 2 runs). Release 0.2.0 has it too, without a message.

A shard retires while the archiver is down, and `proposal install` writes the retirement to `genesis.json`. A restore with every disk intact then exits with 0, and prints a gap "which no survivor has".
All four validators of that shard have those blocks, but the plan asks only those of live shards. Hosts no longer start them, so `archive verify` fails for good and a new index stalls. Balances are right.

With a `genesis.json` that lacks the retirement, the plan asks them and fills the gap. The fix to try is to ask a retired shard's hosts whenever its archived blocks end before its retirement, and to require consent without them.

`tests/bugs/scripts/restore_abandons_unarchived_retired_blocks.py` is expected to fail.
