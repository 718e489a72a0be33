# The archiver deleted its inputs behind a checkpoint that it had never read

Five minutes after writing a checkpoint, the archiver deleted all older inputs. A review removed one chunk of that checkpoint from the store, as a lost write would.
`restore --dry-run` still reached block 42 from genesis. After the deletion it reached block 0, while `/ready`, the metrics and `archive verify` stayed clean.

The cause was a wrong argument: a restore verifies every input against certificates, so inputs needed no confirmation. That shows that damage is detected, not that another copy exists.

The archiver now reads a checkpoint back before it deletes anything behind it. If no newer checkpoint comes for an hour, it reads back everything that a restore needs.
Damage counts in `mojave_archiver_losses_total`, and is handled like any gap: validators are asked for a checkpoint beyond it, and no shard deletes an input until that is stored.
Keeping two checkpoints was the other option. It doubles the space, and would still have found no damage.

The same review found that the list of staged buckets to store lived only in memory. An archiver that was killed between a commit and its bucket never stored the bucket.
A starting archiver now treats its last stored commit as a gap. That was found by reading, and has no test of its own.
