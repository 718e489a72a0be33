# The staged copies of an expired lease kept a shard paused

**Found by** the tester of the core's fixes. No release had it.

**Symptom.** One validator synced slowly during moves, and its three peers reached disk pressure 3. They kept 165 MiB of copies after its lease had expired, and after a restart. Payments timed out.

**Cause.** The [copies that a lease keeps](state-sync-repeated-during-moves.md) were released only at a flush or an installation, and a paused validator never flushes.

**Fix.** They are also released when the last lease ends, 15 s after a start, and as soon as the disk has no room for a move.

**Cost.** A sync during moves can repeat while the peers lack that room.

**Tests.** `a_lease_keeps_the_bucket_that_its_log_needs_until_it_expires`, `disk_pressure_releases_a_leased_bucket_without_a_flush`, `a_restart_releases_a_leased_bucket_unless_the_lease_is_renewed`, `a_restart_keeps_a_bucket_that_is_listed_or_only_in_the_newest_snapshot`.
