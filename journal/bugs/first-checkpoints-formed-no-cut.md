# The first checkpoints after an activation restored nothing

**Found by** the independent check's schedule of restores, which a model ran.

**Symptom.** A network had activated protocol 5 without an archiver. The archiver stored a checkpoint of each shard, and was killed before it stored the later ones from which its commits began.
Validators admitted the new operations, and the next archiver reported a recovery point within 1 s. After the loss of every disk the plan found no consistent cut, and `--nonces` was refused. Nothing was restorable.

**Cause.** Three places took a weaker fact for a restorable archive.

| Place | It relied on | Now |
|---|---|---|
| The validators' gate | One checkpoint of each shard. Those are of different times, so one may have received what another has not sent. | The archiver writes `restorable-<generation>` once the commits of all shards reach the time at which it stored the last of those checkpoints. The gate waits for that object. |
| The refusal of `--nonces` | The same | It also needs that object, or an earlier restore by execution. |
| The recovery point | The protocol of genesis, until validators had answered. Before protocol 5, blocks suffice. | Blocks count only once f+1 validators report such a protocol. |

A validator cannot decide the first from ledger times, since an idle shard has no later block. Only the archiver knows the heights of all shards.

**Cost.** The new operations wait for one more segment and for the check of the volumes. They need an archiver of this release, also on a validator that joins an upgraded network with an empty disk.

**Tests.** `tests/bugs/scripts/first_checkpoints_form_no_cut.py`, in which all three failed before, and `cut_is_consistent_once_the_commits_of_every_shard_reach_the_last_checkpoint`.
