# Model checking a move

## Problem

A move involves three shards whose channels are ordered only pairwise. Its hard cases need a message to stay in flight
across one or two whole moves, which random schedules rarely produce.

## Choice

`crates/move-model` models each shard as one correct state machine and leaves consensus and relay out. The bucket has
two rows, a balance and one request record. An oracle keeps the bucket as if it had never moved, and the executing
shard must always equal it.

Every action consumes a message or a budget, so runs are finite and liveness is checked as a property of quiescent
states. `stateright`'s `eventually` was not used.

| First owner | Plans | Aborts | Credits | States |
|---|---|---|---|---|
| The control shard | 2 | 2 | 2 | 189,232 |
| Another shard | 2 | 2 | 2 | 221,613 |
| The control shard | 3 | 1 | 1 | 378,268 |
| Another shard | 3 | 1 | 1 | 386,139 |

All properties hold. With the weakened variants, the tests take 4 s.

## Weakened variants

The steps are those of the counterexample that breadth-first search reported, which is not always the shortest.

| Rule left out | Broken property | Plans | Steps |
|---|---|---|---|
| Forwarding of late receipts | A credit is lost | 1 | 13 |
| Parking of early receipts | A late delta overwrites the credit | 1 | 13 |
| Every shard sends the epoch marker | A message is executed in an earlier epoch | 1 | 16 |
| The source stops at the cut | Two shards execute the bucket | 1 | 13 |
| Records move with the bucket | A request executes twice | 1 | 16 |
| No abort after the switch | The move never completes | 1 | 18 |
| The next move waits for the activation | `Prepare` finds no bucket | 2 | 11 |
| `CaughtUp` carries the move id | The new owner lacks a write | 2 | 19 |
| A late manifest of an aborted move is ignored | A staged copy is never deleted | 1 | 11 |
| Each move has its own partition | A late deletion erases the bucket | 3 | 52 |

The last variant needs three plans (A to B to C to A). In A to B to A, the channel from B to A delivers `Activated`
before the second manifest, so a bound of two plans does not show why partitions are needed.

## Not modelled

Several buckets in one epoch, the backlog cursor, the per-block limits, chunk transfer and crashes of single
validators. The execution tests and the simulator cover them on the production code.
