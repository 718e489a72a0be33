# Committee records and the manifest of a restore

## Problem

A block was bound only to the network id and to a generation number in its epoch, and a verifier accepted any number that it did not know. Three wrong answers followed:

- A drill on a copy of the archive paid 777, and `mojave verify` accepted the proof with production's genesis. An SDK that had seen it then refused real proofs.
- A second restore from an old archive [repeated the generation](../bugs/second-restore-repeats-generation.md), so the first one's lost payments verified.
- Of [two forks](../bugs/rolled-back-fork-proof-stays-valid.md) within the cut, both verified.

The entries of the last two say that no fix is possible. Both proofs assume that a restore is a function of genesis and the archive, and that a proof never grows. The fix drops those assumptions.

## Freshness

| Option | Verdict |
|---|---|
| Refuse unknown generations, and nothing else | A drill and the next real restore are both generation 1, so the drill's proofs verify afterwards. |
| Sign under a hash of the cut | A drill and a real restore from one archive have one cut. |
| One random value, which the operator or a plan draws | Rehearsing a plan and then using it repeats the value. |
| Validators agree on nonces at their first start | The verifiers' file is then unknown until after the start, and the agreement is a second consensus. |
| **Each validator draws a nonce before the restore, and 2f+1 are listed** | Any quorum under that manifest has f+1 correct validators, each of which has used its nonce once. |

The nonces need no signature. A false one only keeps its validator from taking the state. A validator deletes its nonce at its next start, and not when the state is installed,
so that an interrupted restore can be repeated.

A generation that is skipped loses its manifest. Otherwise a host whose `genesis.json` has it, and one whose file does not, would compute different records.

## Kept headers

A restore must not take longer with the age of the ledger, but a tree of all headers needs all of them.

| Option | Verdict |
|---|---|
| The chain of headers up to the cut, as the proof | 300 bytes per later block, so gigabytes for a month |
| The new committee signs old headers again | It must know the kept chain, which is the same problem. |
| Header hashes as rows of the state | 32 bytes per block for good: 20 GB per shard and year at 20 blocks/s |
| Pages of 4,096 hashes in the archive | A restore must list or read every page. |
| **The path of the last header, stored at every 256th height** | About 1 kB each. It determines the root, extends the tree, and yields every complete subtree that ends there. |

Those figures are estimates. The leaf's index is the height, so a path has no index of its own and no limit of 2³² blocks.
The stored trees have only an archiver's signature. That suffices, because a path never replaces a certificate: a false tree can refuse a proof, or admit one that 2f+1 validators have signed.

Only a proof by itself needs a path. Indexers, the archiver and restores follow the hash chain, which ends in the cut.

## A verifier that was told nothing

It receives the same bytes as before the restore, when accepting them was right, and all its other inputs come from the party that hides the restore. No design changes that, so it is a
[stated limit](../../docs/guarantees.md#not-covered), and `test_verifier_that_was_told_of_no_restore_accepts_the_old_bytes` tests it. What has changed is that such a verifier accepts no new block, so its first new request reveals the restore.

## Cost

Applications must load the new `genesis.json` after a restore, where a pinned network id was enough. A saved proof needs one fetch after each restore.

## Tests

`cli/tests/cli/deployment/archive/restores/manifests.rs` runs a drill and two forks with real processes. `types/src/committee/tests.rs`, `types/src/header_tree.rs`, `archive/src/tests/header_trees.rs` and both SDKs' tests of restores have the rest.
