# A due partition stopped the indexer, or escaped a publication

**Found by** the tester of public use, a model. The indexer exited at every start while a `VACUUM` ran, or under a role that did not own `entries`. A publication `FOR TABLE entries` covered 500 of 2,002 entries.

**Cause.** A commit could not continue without the next child table. `INHERIT` needs the owner and the lock that `VACUUM` holds, and a publication does not gain later children.

**Fix.** The parent has no constraint, so it takes the entries whenever no child can be added. The lock is taken with `NOWAIT`. The retention also skips a child that the role cannot drop.

Adding the child to the publication was rejected: it needs the publication's owner, and a subscriber that lacks the table would stop.

**Cost.** A published or foreign `entries` is not partitioned, so it is limited to 32 TB, which the warning says. Children that an earlier release added after a publication stay outside it.

**Tests.** `vacuum_stops_indexer_at_partition`, `partition_needs_table_owner` and `publication_omits_partitions` in `tests/bugs`
