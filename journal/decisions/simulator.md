# Making the simulator reach rare states

## Problem

The first simulator injected faults at random times for 0.5 to 3 s. Its first 4,000 seeds all passed, with 0.4 moves and
40 blocks per seed, and it did not count state syncs. A move needs about ten channel hops, and a state sync needs a lag
of more than 48 rounds, so most runs ended before either. The budget is about one CPU-second per seed.

## Options

| Option | Result |
|---|---|
| Longer runs | Not tried. Twelve of the old seeds already took 1.9 s of wall time each on a loaded machine. |
| Cache signature and coin checks across simulated validators | Not built. Curve arithmetic was about half of a profile, so the gain is at most 2x, and it puts a switch into the production verifier. |
| More committees of 4, fewer of 7 and 10 | Chosen: 70/15/15. A `Moves` seed costs 1.5 s with 4 validators for 7.3 moves, and 5.5 s with 10 for 3.5. |
| One focus per seed, which waits for protocol progress instead of time | Chosen. The same script works with zero, default and huge timers. |
| Crashes triggered by the messages of a move | Chosen. The rarest step, `Abort`, got 161 crashes in 2,400 seeds. |

| Version | Seeds | CPU-s per seed | Moves | State syncs | Failures |
|---|---|---|---|---|---|
| With focuses | 150 | 1.70 | 4.3 | 0.2 | 13 |
| Fewer moves per seed, longer lags, both findings below resolved | 1,370 | 1.17 | 3.3 | 0.2 | 0 |
| More disk replacement, fewer useless timer mixes | 2,400 | 1.26 | 3.2 | 0.4 | 0 |

CPU times are from a machine with a load average of 30 to 130. After the last row, zero timers were taken off networks
of twenty validators, where one seed took 20 to 30 s.

## Findings

1. **A watch on a pruned id was never answered** (12 of the 13 failures, all with short retention). The request was
   saved, its last record expired before the client saw it, and the validator treated "pruned" like "not executed yet".
   The client waited until its timeout. The validator now refuses the watch as `outcome_unknown`, which the client
   already handled. The old simulator had set retention to 2^36 ms to avoid this state.
2. **A refusal names a request key but no body** (1 failure). One client had two bodies in flight under one id, one of
   them signed by a stranger, and `unknown_key` for that one ended both calls. No promise is broken, since that refusal
   is not final. Naming the signature would add 64 bytes to every refusal, so the behavior is documented instead. The
   simulator accepted `unknown_key` if the same client had sent a doubtful body under that key. That cost estimate was wrong:
   only refusals by execution depend on the body, and they are rare. They now carry the signature, the others one more byte,
   and the simulator is strict again.

## The leader scheduler

Random delays are unlikely to find the two bugs of the commit rule. With a threshold of f, one validator must see a
leader's only child while the others miss it for four more rounds. So the scheduler chooses links itself. Votes are
bundled, and delaying a bundle hides several certificates at once; it therefore splits bundles and signs the parts with
the voter's key, which is what a voter that does not batch would send.

The first f+1 proposers can omit f parents each. That covers every vertex only if f(f+1) >= 3f+1, which is why the early
fallback coin stops commits with ten validators and not with four or seven.

## Planted bugs

Measured on the second version above, counting from seed 0. Later changes to the mix give other numbers.

| Bug | First failing seed | Seeds that fail |
|---|---|---|
| Vote before fsync | 0 | 24 of the first 36 |
| No recovery fence | 0 | 7 of the first 36 |
| Cut one block late | 0 | 23 of the first 36 |
| Records left behind | 0 | 25 of the first 36 |

The other two were run on the first version, and only on the seeds of their focus.

| Bug | First failing seed | Seeds that fail |
|---|---|---|
| Support by f links | 23 | 1 of the 2 `SplitViews` seeds below 30 |
| Fallback coin a round early | 70 | Below 150, all 3 `StarveLeaders` seeds with ten validators and none of the 3 with fewer |

On the final mix, support by f links failed all 6 `SplitViews` seeds with four validators below 130, and the early coin
again failed seeds 70, 116 and 130.

A vote before its fsync should rarely cause a double vote, because the recovery fence usually notices the lost
signature. The simulator therefore checks the rule itself at each crash: the newest signature that was sent is on disk.

## 100,000 seeds

Seeds 0 to 99,999 ran on commit `1dba896`, and 29 failed. The 3,770 seeds before them had all passed.

| Seeds | Cause | Outcome |
|---|---|---|
| 6 with `InvalidRequestExecuted` | The harness. The mutating client undid the flipped bit of a bad signature, so a valid request was missing from the history. Traced on two of them. | The harness is fixed |
| 4412; probably 64675, 66780 and 40509, which look alike | A validator decided every block but never executed the first. It apparently waited for a batch that its peers lacked without reporting it as deleted, so it never asked for a snapshot. | Fixed: any stall of execution seeks a snapshot. 4412 passes; the others no longer reproduced on that commit. |
| 47367 | A shard halted. A validator that its committee needed lacked a required bucket, and asked for another bucket, which nobody could serve, first. With the simulator's 600-byte chunks one request fills the download budget. | Fixed: urgent downloads go first. The seed passes on `1dba896` with only that change. |
| Those stuck in `Copying`, all with every disk of the source replaced | Presumably the exported snapshot is gone from too many validators. Not traced. | [Fixed](#lost-exports) |
| 39920 | Wiped validators reported ready before they held the batches of uncommitted vertices, so replacing every disk in turn lost one. | [Fixed](consensus-certificates.md) |
| 26401 and the rest | Not traced | They no longer reproduce, which any change of timing can cause |

The run has not been repeated since these fixes.

## Lost exports

A state sync carries the current state and not the older snapshot that a move exports. A directed test confirmed that the move
then stays in `Copying`.

| Option | Result |
|---|---|
| Carry the exported snapshot in a state sync | Not built. It can add 3 GB to a recovery. |
| Export again under the same move id | Not built. The destination needs a second manifest and a clean partition, which is what a new move is. |
| Abort after a timeout in ledger time | Rejected. No timeout fits both a small bucket and 3 GB, and an idle shard has no time. |
| f+1 validators attest to the loss, and the control state aborts | Chosen. It reuses the abort that the model checks. f validators cannot trigger it, and below f+1 reports, f+1 correct validators have the snapshot. |

Reading the code for this showed a worse case that no seed had reached. If the destination's attesters also lose their disks in
turn, `Ready` can require a copy that nobody has, and the shard stops. An attester is now ready only once it has its copy again.

With these fixes, seeds 1,400 to 17,399 passed on commit `dbb844f`. At the earlier rate, about four of them would have failed to finish.
A seed still costs 1.26 CPU-seconds.

## Three committees that stopped certifying

Seeds 0 to 100,579 ran on commit `9eebb34`. No move was stuck on a lost export, but 14861, 36170 and 81153 did not finish. Our guess was a
cycle: a state sync that blocks execution and needs a snapshot that only this validator's signature can certify. It was wrong. Printing
each validator's state on every change, and then its messages, showed two other causes within minutes.

| Seeds | Cause | Fix |
|---|---|---|
| 14861, 36170 | A laggard needed a bucket that only its own committee still had. The download ranked sources by their timeouts and index, so two former owners that answered `Unavailable` took turns for ever. With ten validators and a 50 ms round trip, the default timers do the same. | A source that failed a download comes last, the least recent failure first |
| 81153 | Two peers had leased disjoint pairs of snapshots, and a lease is kept for the stall timeout, here 5,000 s. Meanwhile the clients sent 1,600 probes per second, which used up the run's events. | A question can ask for a new lease once all manifests are computed. Probes back off. |

In 81153 a validator also stayed at round 5 because four requests for one vertex got no reply, while its requests for whole rounds began at round 6.
They now begin at the first missing vertex.

Any fix changes what a seed does, so a seed that passes afterwards proves little. We switched each fix on only at a simulated time at which
the run was already stuck: all three then finish, and without it all three fail after the same number of events as before.

We also went through every wait of an honest validator that needs certification: a required bucket, a deleted round or batch, a missing
certificate, and a download. Each is released by one argument. A peer deletes something only after a certified snapshot is past it, f+1
honest validators have executed that snapshot's block, and they get its certificate without a new signature. So f+1 peers can vouch for it.
What can still fail is noticing the need and finding those peers, which is what all of these seeds, and 74727 below, were.

## The next 100,000 seeds

Seeds 0 to 99,999 ran on `62c7663`, in 13 to 17 minutes on twenty 8-core machines. Two did not finish.

| Seed | Cause | Fix |
|---|---|---|
| 74727 | After a restart, a validator whose log still had the first commit reported that it retained round 1. A wiped peer so saw fewer than f+1 reports of deletion. It had no commit waiting either, so the stall timer did not run. | The report is right now. The stall timer also runs while f+1 peers report newer commits. |
| 21372 | With 10 s rounds, `outcome_unknown` from execution arrived after the client had moved to the next validator, and was ignored. The rotation was in step with the rounds, so only two validators ever counted, and three were needed. | Such refusals count from any validator |

For 74727 our first explanation was that the peers had synced past round 1. The regression test written for it failed with the fix too,
which led to the real cause.

On `7a3e510`, each planted bug was found by the first seed of its focus and committee size, except the vote before fsync, which took two.

With these fixes, 99,450 of the seeds below 100,000 ran on `b61b3c1` before we stopped the slowest machines, and all 100,000 on `46aa208`.
None failed. `95d7e6e` differs from the latter only outside the simulated logic, and gives the same counts on seeds 0 to 99.
