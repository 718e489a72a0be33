# Restoring by ordinary execution

## Problem

`mojave restore` applied entries with a second state machine, trusted one key for its snapshots, and needed running survivors to agree on their uncertified blocks.
With certified checkpoints, the ordinary executor can do the same work from inputs that need no trust. `mojave-recovery` is the planner for that.

## Design

A source is an archive or a survivor, and can only withhold. Each shard starts from the newest checkpoint whose chunks any sources have. It then executes the archived
commits, those that the committer derives from all logs merged, and at most one tentative commit.

Execution cannot go back, so each rule of the cut is checked at the earliest moment that it can be:

| Rule | Checked | If it fails |
|---|---|---|
| Each bundle's source block is in the cut, be it only an acknowledgement | Before the commit | The shard waits, perhaps for good |
| An archived commit yields its certificate's header | After the commit | The plan starts again without that commit |
| A commit that sends `Ready` has its bucket in some source | After the commit | It starts again, and ends the shard before that commit |
| No checkpoint has received what its peer's cut has not sent | At the end, from the channels' cursors | It starts again from an older checkpoint |

Each new attempt has tighter limits, so the plan ends. Without a loss or a forgery there is one attempt.

| Rejected on paper | Why |
|---|---|
| Take dependencies from all bundles of a commit | A faulty author could order an invalid bundle of a height that never existed, and end the cut there. Only valid items count. |
| Compare only heights | With fewer than f+1 survivors, a shard's tentative block may differ from the certified one that another shard has executed. Those blocks are compared by hash. |
| Replay every shard to its end, and cut afterwards | Any loss would need a second replay of every shard |
| Let the archiver vouch for commits | That is again one trusted key. A header covers its commit's digest, so execution verifies it. |

## Tests

`simulator/tests/simulator/restore_plans.rs` plans from the synced bytes of disks on 3 shards of 4, under traffic and during a move. In 160 plans from two survivors per shard,
one of them stopped early in half of the runs, every certified block was kept.

## Decisions around the planner

None of the alternatives was built or timed.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who serves a survivor's log? | The host's own `mojave restore`, from the stopped disk | A running validator could certify further blocks after the plan has read it, and a damaged one does not start. The same connection also carries the nonces and the plan. |
| Do hosts replay, or download the planned state? | They replay | A download halves the time, but whoever makes the plan could then forge balances. |
| How does the archiver trust a commit? | f+1 equal digests | Only execution proves it, and an archiver that executes needs the state of every shard. |
| Where does a validator keep commits? | An index of digests into its log | A ring in memory costs the batches' size, and covers a shorter outage of the archiver. |
| How do epochs continue? | A shard keeps its index and takes the new generation; a marker is compared by its index | Applying the missed epochs in the first block needs their moves in the manifest, and would overtake the messages before each marker. |
| A staged bucket after `Ready`? | It becomes part of the state at the restore | Installing it as a staged copy needs a checkpoint of its own on each new disk. |
| A second restore before the first new checkpoint? | The replay repeats earlier restores at their cuts, and each plan completes the archive | A checkpoint of the restored state would have no certificate. |
| A volume that was sealed but not archived? | The replay builds it at the commit that ends its seal | Ending the cut before that commit would lose settled payments to keep old outcomes. |
| When are inputs deleted? | 5 minutes behind a checkpoint of every shard, with unbroken commits since | The exact rule needs the channel cursors of each checkpoint, and so an executor. |

## What failed

- **The first drill had production's network id.** The id covers no address, and test networks of one name have the same keys. A copy now gets a random suffix in its name.
- **A dry run on a running network reported a loss.** The last archived commit of one shard names a block of another that is certified but not archived yet. A dry run now counts only
  the blocks that were archived at its start.
- **A thread per shard and step deadlocked the simulator.** Its workers waited for threads that needed the same pool to verify signatures. The replay now has a pool of its own.
- **A survivor of a fork would have won.** After a start of all hosts from old disks, its checkpoint is the newest, and the heights show no loss. The plan now compares each survivor's
  certificate with the archive's block at one height, and needs consent to go on without it.

## Measurements

[docs/restore.md](../../docs/recovery.md#time-and-space) has the figures. The restore took 38 s at an age of 2 minutes and 90 s at 10, so **these two runs do not show a constant time**. The second
lost its disks 3 minutes after shard 1's last stored checkpoint, and the first after about one. The state was still growing too, from 40 to 80 MB per checkpoint. The interval between stored checkpoints bounds
the replay, and the 10-minute archive had deleted its first checkpoint, but no run at 30 minutes or with committees of 10 was made.

## Open

- A drill that keeps production's keys and writes to its archive made the direct reads of `indexer --archive` fail. Ignoring that restore would let an indexer with an
  outdated genesis read discarded blocks, so it [now asks the validators](../bugs/drill-confused-readers-of-archive.md).
- Between the activation of protocol 5 and the first archived checkpoints, a loss of every disk leaves only the replay of entries, which knows no operation of protocol 5.
- Plan and hosts each verify every signature of the replayed commits, although an archived commit has a certificate.
- The simulator has no archiver, and no restore that loses blocks.

## A restore just after the activation

`restored_network_opens_and_is_restored_again_before_and_after_an_activation` failed intermittently with "no source has a checkpoint", and a script did so in 4 of 8 runs. The archiver needs several seconds for the first checkpoint,
and the survivors, which had its rows, offered none: a validator stores a checkpoint's proof with its next flush, and an idle shard makes none. Until a second checkpoint, nothing older could replace it.
A host now reads that proof from its stored blocks. All four failed directories then restored. Waiting for the archiver in the test would have hidden a window in which every disk survives and no restore works.
