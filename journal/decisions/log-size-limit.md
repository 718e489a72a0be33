# Limiting the log by its real size

**Problem.** The schedule of checkpoints is replicated, so it can count only committed inputs. A faulty author
[filled all disks](../bugs/uncommitted-batches-filled-disks.md) with batches that never commit. Only the chosen option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Count a payload budget per round as input | It needs a new protocol, and makes a lightly loaded shard hash its state at every snapshot. |
| Log a batch only once its vertex is complete and within the budget | A vertex that is shown to one peer is complete there, and never commits. |
| Order a checkpoint above a size of the whole log | That includes leased log and the last 48 rounds, which no checkpoint releases. An idle shard would take checkpoints forever. |
| Order one at disk pressure 1 | A release takes about three snapshots, and a paused validator orders nothing. |
| **Order one once it would release more than a limit** | Chosen. It measures from the checkpoint's replay position to that of the newest decision, with or without payload. |

A checkpoint alone releases nothing on an idle shard, since only the next flush stores its proof. So a second measure, from the retained position to the
checkpoint's, makes the validator tick until two more snapshots exist. Before protocol 5 it measures to the newest decision, which bounds an idle shard's log there too.

The limit is twice the interval, so that the replicated schedule acts first, and falls with the free space. Its floor of 4 MiB exceeds the rounds that the remedy itself takes.

| 19 MB of state, 1.2 MB/s of such batches, rounds of 0.6 s | Largest log | 60 s after the attack |
|---|---|---|
| Before | 125 MB | 125 MB |
| After | 73 MB | 7 MB |

About 35 MB of that peak are the 48 rounds that consensus needs, and the rest is two snapshot intervals of 15 s.

**Why the simulator missed it.** It bounded the log's age at 192 rounds, but its states were so small that a checkpoint was due every 48 rounds anyway. It also had no disk size,
and leases of 32 KiB. The focus `Checkpoints` has 50,000 accounts, small disks and the default lease.

**What remains.** A validator that is downloading a snapshot executes nothing, and so releases nothing until it has caught up.
