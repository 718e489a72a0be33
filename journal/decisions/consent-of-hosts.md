# When a host gives up its own blocks

## Problem

The signer of a plan could [choose an older cut](../bugs/host-installed-an-older-cut.md). An honest plan also discards blocks that hosts have: when one shard loses its disks, the others lose every block that depends on it.
A host must tell the two apart, and the signer can write to the archive.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Consent on each host for any discarded block | Under load a loss reaches all shards, so every operator would pass the option in every lossy restore, without a means to check it. The released procedure would fail. |
| The host refuses if it can extend the cut | The signer deletes the archived commits after its cut. A host's log starts at its own later checkpoint, so no host can extend it. |
| The host accepts once it has seen that its next commit depends on a block outside the cut | The signer lowers shard 1. Its hosts refuse, but those of shard 0 install, and run with reversed payments. |
| The same, with the signatures of 2f+1 members of every shard | Chosen |

## Why the signatures suffice

Dependencies have no cycle. So if a cut could be longer, some shard has a next commit that depends on no lost block. Its correct members with that block sign nothing, and f+1 of them prevent a quorum.
A host signs before it has the others' signatures, so nobody waits in a circle. A host that loses nothing needs none, and an ordinary restore has no further round.

| Detail | Reason |
|---|---|
| The host executes the next commit | Nothing else authenticates an archived commit, so the signer could add a bundle to it. |
| The required shards come from the replayed state | The signer could call a shard retired in its `genesis.json`. |
| A certificate counts only up to the end of the last generation that the host knows | With two restores and an uncertified handover, the signer could invent a committee. |
| The plan carries the two certificates of a fork | A member that has joined the second chain by a state sync has no block at the heights of the first. |

## Limits

- With fewer than f+1 disks of a committee, the signer can leave out the hosts that have one. Hosts without a disk accept any consistent cut.
- After a real fork, the signer can choose any cut of that shard beyond the fork.
- A host that loses nothing installs the plan even if others refuse. Its former directories stay, and the manual has the undo.

## Hosts without a disk cannot refuse an older cut

Take a network that loses every disk at time t, and one that runs on, loses every disk later, and whose signer then deletes all that was archived after t. In both, each host has the same keys, the same `genesis.json`,
the same archive and the same plan. The first restore must succeed, so the second does too. `hosts_without_disks_accept_older_cut.py` runs the second, and is expected to fail.

Only a record outside the signer's reach separates them:

| Record | Why hosts do not use it |
|---|---|
| The last height, beside the validator's key | The key comes back from a backup that is older than the cut. |
| An archive with Object Lock | It needs no check by hosts against deletion, but one for an executable commit after the cut. The signer also chooses which of two stores the hosts read. It was not built. |
| Clients' proofs, and the indexes | They show the loss afterwards, since the new `genesis.json` refuses them. No host can ask for them. |
