# A restore replayed retired shards, and trusted the shards of genesis.json

- **Found by:** two testers, of the restore and of reconfiguration, both models.
- **Symptoms:**
  - A lossless restore cut a retired shard at the end of its archived inputs. The payee kept a payment of 777, but `mojave verify` called its proof discarded, for good.
  - Without a retired shard's inputs, which nothing can store again, the rehearsal and the plan failed.
  - Between a retirement and `proposal install` no restore was possible: the plan demanded a file that only a running shard 0 can write.
- **Cause:** The planner ignored a retired shard for dependencies, but still took its cut from a replay. It compared the cut's governance with `genesis.json` instead of using it.
- **Fix:**
  - A shard whose retirement all others have executed is not replayed. It keeps its blocks up to `Retirement::height` at least, and its header tree ends where the archive does.
    Proofs of later blocks are checked against the height and the time.
  - The planner tries to ignore each shard that the replayed control shard has retired, or that is draining and blocks a commit, or that has no start. It replays it again if the cut lacks the retirement.
  - The plan does not wait for the hosts of a draining shard until the cut needs them. It starts again with each added shard that its file lacks, and leaves out one whose addition it discards.
- **Options:** Counting a retired shard's unarchived blocks as discarded would ask for consent to a loss that is none, and still void the proofs of kept payments. Taking the governance from
  the hosts' summaries fails when every disk is lost.
- **Remains:** A retired shard's missing block is not rebuilt from archived commits. A cut from before a retirement needs that shard's keys. The rehearsal and the plan read a retired shard's last segments, so those must stay online.
- **Cost:** A plan whose `genesis.json` lacks an addition or a retirement replays once more for each.
- **Test:** `restore_discards_retired_shard.py`, `restore_needs_retired_shards_inputs.py`, `uninstalled_retirement_blocks_restore.py`,
  `restore_waits_for_retired_hosts.py` and `restore_needs_exactly_the_added_shards.py`
