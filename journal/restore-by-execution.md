# Planning a restore by ordinary execution

## Problem

`mojave restore` applies entries with a second state machine, trusts one key for its snapshots, and needs running survivors to agree on their uncertified blocks.
With certified checkpoints, the ordinary executor can do the same work from inputs that need no trust. `mojave-recovery` is the planner for that. No command uses it yet.

## Design

A source is an archive or a survivor, and can only withhold. Each shard starts from the newest checkpoint whose chunks any sources have. It then executes the archived
commits, those that the committer derives from all logs merged, and at most one tentative commit.

Execution cannot go back, so each rule of the cut is checked at the earliest moment that it can be:

| Rule | Checked | If it fails |
|---|---|---|
| Each bundle's source block is in the cut, be it only an acknowledgement | Before the commit | The shard waits, perhaps for good |
| An archived commit yields its certificate's header | After the commit | The plan starts again without that source's commits |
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

## Open

- Validators do not serve commits or logs, and the archiver stores no inputs.
- The shards run on one thread.
- A generation starts by resetting channels and totals and by raising the epoch. If channels continue instead, an epoch marker in transit has a lower epoch than its
  receiver, which ignores it. So the first block must apply the missed epochs, or the generation must leave the epoch.
- A checkpoint can hold another shard's certificate as proof of a lead. The cursors do not show whether the cut discards that block.
- A restore in the first moments of a generation has no checkpoint of that generation to start from.
