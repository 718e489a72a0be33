# Restoring from the archive

## Problem

No backup of a running network could be restored. Copies of one host at a time gave 2 of 4 ready validators, and keys, genesis and the archive gave 0 of 4. A copy with all hosts
stopped worked, but lost later payments that the archive held, and a new indexer then served the lost fork.

## How to rebuild the state

Only the last option was built. The costs of the others are estimates.

| Option | Loses | Cost while running | Why not |
|---|---|---|---|
| Validators' snapshots in the archive, without replay | A snapshot interval | A scan and an upload of each shard's state, on validators | Shards flush at staggered heights, so the snapshots are no consistent cut. Aligning them needs an epoch, and all shards flush at once. |
| Those, and each commit's batches, executed again | What was not archived | Also signatures and bundles, which would about double the archive | Validators delete their log after seconds, so an archiver's outage would end the chain of inputs. |
| Those, and each block's write set | The same | More bytes than the entries | The same, and it ties the archive to the layout of rows. |
| **Replay the entries of the archived blocks** | The same | **None** | |

Blocks do not rebuild the channels: load reports, deltas, attestations and acknowledgements leave no trace in them. They need not. An entry has the whole request or receipt, so
the ledger's rules rebuild every row of every bucket, and the receipts emitted but not applied are exactly those in transit. The rest starts empty. It also works on archives that earlier releases wrote.

Three inputs of a rule are missing from an entry. The signer matters only to rejections, which are copied. A congested channel matters only to an order, whose empty list of seats shows that it failed. A
shard's knowledge of a cancellation is in its events.

The price is that a restored shard cannot continue its channels with shards that kept running. So **one lost committee is restored like a lost network**, and the others lose nothing if the
archive has all their dependencies. It costs a stop of all shards, and saves a second mechanism that would have to match chain heads and half-finished moves.

## The cut

Stopping all shards at one epoch boundary would lose everything since the last move, which may be days. Instead a block is applied once its dependencies are, until none is left. Dependencies only
ever become satisfied, so that cut is the longest, and is the same in any order. Each host computes it alone; a test compares the rows of two random orders.

The indexer's order was not reused. It ignores royalties, fees and cancellations, so it would keep a fee whose sale is lost.

## Fencing the lost fork

Keys and the network id must stay, or resends and proofs would not. So everything signed on the lost fork still verifies, and one faulty validator could replay a bundle to mint money, show a
certificate to halt its peers, or replay votes as equivocations.

| Option | Verdict |
|---|---|
| A new genesis with the restored state | A new network id: every signed request and credential is void, so a resend cannot find its record. |
| A jump in heights, rounds and sequence numbers | Every reader needs consecutive heights, and consensus would need a second first round. It leaves old disks able to join. |
| **`restores` in genesis, outside the network id, and a jump in epochs** | One check in `Certificate::prepare_verification` covers every Rust reader. Consensus and data directories use a hash that includes the list. |

A new archive location would need a copy of all kept blocks. Segment names end in their generation instead, and reads stop at the cut.

## Snapshots

The replay starts at genesis, so its time grows with the ledger's age. Its own state can be saved, by a process that reads only the archive. Leaving the request records out would make a snapshot
a hundred times smaller at full load, but the restore would then need one that is older than the retention on every shard, also an idle one.

No header commits to the state, so a snapshot rests on its signer. Trusting any archiver by default would let a stolen archiver key set balances, so the operator names the key.

## Measurements

`docs/restore.md` has the times. The first run, on a less loaded machine, took 3.3 s for 390,000 requests. A quarter of its samples were in the kernel's zeroing of new pages, and no
function of the replay had more than 4%, so nothing was tuned. Buckets are independent between receipts, so the replay could use a thread per shard; a network at full load needs that.

An archive of format 1 and protocol 2 from the previous release, with 49,000 requests and 23 moves, was restored. The audit balanced, and protocol 3 was activated afterwards.

## Wrong guesses

- Keeping the old data directories open seemed a cheap lock. RocksDB closed after the rename, and deleted tables of the new directory at its old path.
- Emitting a shard's missed epochs and activations in one block lets two shards that exchanged buckets wait for each other in the indexer. They are two blocks.
- A bucket's watermark, computed from its current holder, can fall when a restore finishes a move. The store may have dropped those records already, so it is fixed at each generation's start.

## Not built

Records are copied into the state although the archive has their volumes, because no block names a volume's root.
