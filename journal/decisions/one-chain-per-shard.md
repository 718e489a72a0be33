# One chain per shard in a restore

## Problem

Validators that run from old disks certify a second block at a height. The planner identified blocks by height, so it created money, kept the wrong chain, or found no cut.
Three testers showed that on real processes. A seeded test was written first, and 63 of its first 120 seeds failed on the old planner: 35 found no cut, 10 replayed blocks of neither run,
9 contradicted the archive, 7 kept a dependency on a discarded block, one ended before a complete archive, and one panicked in the executor.

## Design

The chain is the archived blocks. Parent links extend it upwards through archived commits and survivors' blocks, and downwards into the archive's gaps. `ShardChain` reads hashes on demand,
and notes every other certificate that the plan meets. Two blocks of one height are a fork.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Which chain wins? | The archive's, then its commits, then the survivor with the most blocks | The longest: the archive's blocks are the ones that indexes have read |
| A checkpoint after a gap? | Second choice. The plan replays up to the gap first, and uses the checkpoint only if that shows no fork. It reports it as unlinked. | Never: an archiver's outage would cost everything after it. At once: the commits before it often show the fork. |
| What has a checkpoint received? | After a fork, every shard starts at its oldest checkpoint, at most 16 back, and skips forward only where commits are missing | Only the oldest: with deleted commits, that restores genesis. Protocol 6 adds [a hash at the receiving end](../bugs/checkpoint-kept-credit-of-fork.md) of each channel. |
| A fork that no source shows? | The audit's sum over the cut. If value is missing, the plan replays from the oldest checkpoints, and then drops the latest one in turn. | Conservation of the headers' totals, which holds for every cut |
| A ledger that 0.2.0 has unbalanced? | `--allow-imbalance` | Without it, no balanced cut exists after that restore |
| An offline or damaged segment? | It shows no hash | An error would end plans that the manual allows |

None of the alternatives was built or timed.

## When a restore is final

A restore supersedes the previous generation once any source has a block of its generation, or the logs have a first commit, even a tentative one. Installation is too early: a host with an empty disk
can install while all intact hosts fail.

Counting the blocks beyond such a cut as discarded would be safe, but leaves the operator with a manual undo. The plan instead starts from the generation before it. It still accepts the blocks that
the undone restore has named without a certificate, since the disks that proved them may be replaced. If the cut is the same, the undone restore stays in `genesis.json`, so that hosts can open the
directories that it has written. Otherwise copies of the new restore take its number.

## What failed

- **The test's first runs had no checkpoint.** A checkpoint takes 48 rounds, and 120 seeds passed without using one. The test now fails unless its seeds reach each of seven states.
- **One checkpoint had two proofs**, one from each chain, and the plan kept them in a map by root. Seed 1466 found the block that it did not count.
  Of seeds 0 to 4,999, three failed before that fix, and all three pass with it.
- **Merged logs of two chains can decide a commit of neither.** Where no certificate contradicts it, the plan keeps it as an uncertified block. It is a valid execution with verified dependencies, so the test allows it.
- **The sum failed for a `genesis.json` that lacks an added shard**, and hid the message that names this. It is skipped for such a cut, which is refused anyway.

## Open

- Before protocol 6: if commits are missing or no source shows the fork, a checkpoint may have received an equal amount for another account from a discarded block. Only the totals are checked then. The plan says so if it knows of the fork.
- An archive with one chain before a gap and another after it shows no fork, unless a survivor or a commit has a block of both heights. See below.

## A fork inside a gap

`gap_hides_second_chain.py` builds such an archive, and is expected to fail. The only link from a block to an earlier one is the chain of parent hashes, so with one block missing, no hash connects the two sides.
The archiver never stores a second chain next to the first, so this takes a gap at exactly the first chain's end, as well as a start from old disks.

| Option | Why not |
|---|---|
| Compare the ledger times and the totals of the two sides | The second chain ran later, and has usually paid more by the end of the gap. |
| Look up the requests of the last blocks before the gap in the state | Their records are sealed within minutes, and expire after a day. |
| A hash tree of all headers in the state | The proof that an earlier tree is its prefix needs the hashes in the gap. |
| Every 256th header hash in the state | It needs a new protocol, grows without a bound, and misses a shorter fork such as the script's. |
| Consent for every gap | The daily rehearsal would fail for good after any gap, which would hide real losses. |

None was built. The plan names the gap, and refuses the proofs from before it, so no lost payment verifies afterwards.
