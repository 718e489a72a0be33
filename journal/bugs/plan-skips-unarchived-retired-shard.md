# A plan did not ask a retired shard for blocks that the archive lacked

**Found by** a tester of the restore, a model, on real processes (2 of 2 runs). Release 0.2.0 has it too, without a message.

**Symptom.** A shard retires while the archiver is down, and `proposal install` writes the retirement to `genesis.json`. A restore with every disk intact then exited with 0, and printed a gap "which no survivor has".
All four validators of that shard had those blocks. Hosts no longer started them, so `archive verify` failed for good and a new index stalled. Balances were right.

**Cause.** The plan asked only the validators of live shards, and a host with only retired validators refused to take part.

**Fix.** The plan asks a retired shard's hosts in the first restore after its retirement, which also covers a gap in the middle, and in every later one while the archive lacks its last blocks.
Their disks stay as they are, so a repeated plan can still fill the gap, and the report says so. Such a validator may keep running, and the failure of its host fails no restore.

**Rejected.** Requiring consent if none of those hosts answers. The manual lets the operator delete them, no payment is lost, and `restore_discards_retired_shard.py` requires that restore to succeed.

**Cost.** Such a plan waits 10 s if one of those hosts is gone.

**Test.** `tests/bugs/scripts/restore_abandons_unarchived_retired_blocks.py`, which was expected to fail.
