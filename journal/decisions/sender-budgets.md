# Budgets per sender

[Fair queues](fair-queues.md) have since replaced the fixed rates below. The costs remain.

## Problem

Release 0.1.0 limited how many messages of a few kinds a sender could send, but not the work that a message caused. Directed tests
with well-formed messages showed what that allowed. The figures are from the simulator.

| Faulty sender | Before | After |
|---|---|---|
| An author names the same 8 batches of bad signatures in every round | 26 blocks in 385 rounds; no transfer settles | 79 blocks in 83 rounds; a transfer takes 222 ms |
| One source validator of four sends pulls and never answers | A lost segment takes 8 s or more | 0.4 to 1.1 s, as without the pulls |
| Three of ten do | Up to 102 s | 0.7 to 1.1 s, against 0.8 to 0.9 s |
| A source validator pads its bundles with executed segments | The destination sends 507 MB instead of 193 kB | 362 kB instead of 187 kB |

Reading every handler with the question "what does the most expensive accepted message cost?" found more of the kind:

| Message | Work without a bound | Now |
|---|---|---|
| `BlockSignature` | An invalid one was dropped and accepted again, and each time 2f signatures were verified | The first one counts, and none is verified twice |
| `Certificate` | Verified at any height and rate. Its descendants were copied into each pending block, and passed on. | Only for an executed block, and only if no block gets more than 256 descendants |
| `GetCertificate` | 200 reads per second of a whole archived block | Charged by the byte |
| `Bundle` | Sent to all n validators as their primary, it was proposed n times | Pushes only from the own index; one repair per pull |
| `Watch` | A record look-up, a scan of a block and a certificate in reply, outside any budget | Queued with the reads |
| A refused `Prove` | One reply per watcher for each copy in a batch | Once per block |

## One unit

All budgets are in estimated nanoseconds of the protocol thread. Timing the handlers would be more exact, but the validator reads no clock,
and a run could no longer be replayed. A sender is charged afterwards, since the cost of a read or a pull is not known in advance.

A peer has one budget per kind of message. With a single budget, a validator that catches up would spend it on certificates, and its
block signatures would be dropped.

Clients have no fixed rate. A gateway needs thousands of times the rate of a wallet, and a rate that suits it bounds nothing for 4,096
connections. They share half of the thread by start-time fair queueing. The former round robin served one query per client and turn, so a client
with queries of 2 ms got a hundred times the share of one with 20 µs.

The first version charged 1 ns per byte of a reply, which is its CPU time. The simulator's faulty client then drew 500 MB/s of blocks through
the link that consensus uses. Replies now cost 5 ns per byte.

## Batches

| Option | Verdict |
|---|---|
| A fixed rate per author for verification on arrival | An honest author needs 25,000 signatures per second at the peak, and three faulty ones could waste as much each |
| Verify only at the commit | Puts verification on the critical path of every request |
| **Charge only batches that were prepared and never committed** | Chosen. An honest author pays nothing at any load. |

No cache or budget in the validator helps against an author that commits fresh batches of valid replays, since every committed batch
must be judged. Only a vote can stop that, so that budget is in consensus.

Under protocol 1 the valid items of an invalid batch are executed, and finding them takes several times as long as verifying the batch. It is kept
for the replay of old logs, as a second job that starts only at the commit. Verification on arrival thus needs no protocol version. Our first
version started that job only in the next turn, which an idle validator might never have. 400 seeds passed, and a unit test found it.

## Pulls

The allowance for asking for segments was one request per n rounds, for whoever offered them first. One allowance per sender is the obvious fix,
but it allows n copies on a congested link, where [copies caused a collapse](congestion.md). A validator now asks f+1 distinct senders per n
rounds, the fewest that include an honest one.

## With real processes

Two shards of ten at 25,000 transfers/s for 90 s, three faulty validators in each, all on one machine with 8 cores. Each row is one run of a
`workloads/byzantine-*.toml`, and withholding is two. Nothing was unresolved, and every history passed its check.

| Behavior | Worst window's p99, ms | Cores | Largest process, MiB | Disk, GiB |
|---|---|---|---|---|
| Withhold | 556 and 614 | 4.2 | 476 | 7.3 |
| Pad bundles | 624 | 5.0 | 502 | 7.3 |
| Compose batches | 1,388 | 5.0 | 629 | 7.4 |
| Flood requests | 10,451 | 7.1 | 628 | 7.9 |
| All together | 12,386 | 7.1 | 870 | 11.8 |

The last two saturate the machine. We guessed that decoding dropped messages was the cost. A profile of the honest validators under the flood points at
sending instead: clearing new pages takes 12% of the machine, copying 8% and encrypting 2%. The budgets for replies are far larger than those above:
16 MB/s per peer in consensus, and 250 MB/s in state transfer. Charging a repeated reply more, as for pulls, was not tried there.
