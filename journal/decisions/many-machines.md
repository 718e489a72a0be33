# Runs on separate machines

## Problem

Every latency figure came from one machine with an emulated link, and no test had ever discarded unsynced writes on a
real file system. We ran on 40 to 520 virtual machines; [earlier-measurements.md](earlier-measurements.md) has the hardware and the
current results. This file begins with the first series, on TCP alone, followed by [the second](#the-second-series) and [the third](#the-third-series).
All runs took place within 50 minutes, often two at once on different machines, and most settings ran once. Three
on-sale runs used a newer build than the rest.

## The observer delayed its own clients

In the first on-sale, part 0 saw a p99 of 3 to 8 s. It received 344 Mbit/s against 111 for the other parts, its tunnel
thread was saturated, and its TCP round trip was 220 ms. It downloads every block, and the follower asked a second
validator after 300 ms. We added `--dedicated-observer` and made the remote retry 2 s, both at once. The observer's round
trip fell to 58 ms, though it also got large packets then. The generators' was 64 to 77 ms.

## Real loss costs far more than emulated loss

We expected the emulated latencies plus some noise. The median doubled.

| Setting, 60,000 requests/s | Withholding | p50 per window, ms | p99 per window, ms |
|---|---|---|---|
| BBR, loss only from clients, 1,500-byte packets | No | 457 to 459 | 544 to 632 |
| The same with 60,000-byte packets | No | 430 to 443 | 550 to 561 |
| BBR, no loss, 1,500 | 2 | 508 to 536 | 781 to 1,308 |
| BBR, 0.5%, 1,500 | No | 619 to 957 | 1,295 to 2,704 |
| BBR, 0.5%, 1,500 | 2 | 749 to 1,548 | 1,543 to 5,817 |
| That, at the peak, before and after `rto_min 10ms` on the route | 2 | 1,005 to 1,118, then 957 to 1,183 | 4,060 to 4,484, then 3,230 to 4,104 |
| CUBIC, 0.5%, 1,500 | 2 | 692 to 785 | 38 s to infinite |
| CUBIC, 0.5%, 60,000 | 2 | 495 to 516 | 1,273 to 1,647 |

- **Packet size alone is not the cause**, and neither is withholding. Loss is.
- **A shorter retransmission timeout changed nothing that we could see.** We had guessed that single lost votes waited
  for the 200 ms minimum.
- **Pacing is our remaining suspect.** BBR spreads a batch over the rate that it has measured, which for a bursty sender
  is low. The test, `fq nopacing`, was not possible, because the kernel had no `fq`.
- The emulation was not changed. Raising its penalty would fit one number without a known mechanism, so the docs state
  the difference instead.

## CUBIC, and a congestion collapse

CUBIC had a better median than BBR and a ruinous tail. Its window stayed at 11 to 18 packets, about 400 kB/s. Shard 0 fell
behind at the start and had a commit gap of 69 s. It recovered while loss was off or packets were large, and collapsed
again under loss and two power losses of all machines. Each of its up-to-date validators then had about 95 MB queued for
peers, had dropped about 500 frames, and had sent 420 MB, while two members still lagged by 110 blocks.

Our reading, not confirmed by a trace: a fetch is repeated after at most 1 s, and each repeat queues another full reply
behind the first. The limit of 64 MB/s per peer does not help on a link that carries 0.4. The planner also kept moving up
to 128 buckets over the same links.

**That run failed its check.** The drain gave up after 120 s with 27 moves and their receipts in flight, and the checker
reported those receipts as lost. Heights were still rising, but we did not keep the network to see it finish. We repeated
the power loss of all machines with BBR, and it passed with nothing unresolved.

Sockets now request BBR. That avoids the trigger and does not remove the weakness: both BBR runs of
1dba896 under loss also collapsed, each on four shards that share ten machines. In the second, shard 1 had run only 224
rounds in three minutes and had 4 eligible authors. Most of its validators had sent about 900 MB and dropped 2,000 frames,
and their tunnels were 97 to 99% busy. That run also failed its check, with receipts in flight after the drain.

We then ran the older build, cffc0f2, on the same machines and workload, and it did not collapse: a worst-window p99 of
5.2 s and nothing unresolved. That makes 0 of 3 runs against 2 of 2. The suspect is 41726ed (since reverted, without a new run here), which was tuned on the emulated
link. It halves a relay timeout and lets the commit-time average rise only slowly, so a slow shard should attract more
duplicate bundles. It also makes authors ineligible sooner. We did not test the two parts separately.

The reading about fetches was wrong; [congestion.md](congestion.md) has the cause and the fix. Not done:

- Keep the planner from moving buckets of a shard that is slow rather than popular.
- Vary the placement. With 40 hosts, shards 3, 7, 11 and 15 get exactly the same ten, so they degrade together.
- Find why one machine was not ready 60 s after the rolling restart.

## One-core validators are bound by packets

At 16 shards the validator used a quarter of the core, and the tunnel and kernel half. Raising `--min-turn-interval-us`
from 5,000 to 20,000, with nothing else changed on purpose:

| Offered/s | p50 / p99 at 5,000, ms | At 20,000 |
|---|---|---|
| 48,000 | 449 / 620 | 575 / 786 |
| 96,000 | 510 / 1,003 | 617 / 998 |
| 144,000 | 687 / 2,067 | 716 / 1,578 |
| 192,000 | 1,058 / 3,631 | 727 / 1,329 |
| 240,000 | 1,640 / 12,800 | 918 / 2,119 |
| 288,000 | 2,690 / 20,381 | 1,301 / 3,431 |

Stolen CPU time also differed, with a median of 12% and 2% at 192,000/s, so not all of the gain is the option's.

At 48 shards the p99 went from 1.4 s at 288,000/s to 11 s at 432,000/s, and to 5.2 s for buckets that never moved. The
generators' tunnels were about 80% busy by then. We could not separate the cost per pair of shards from these, and did not run
96 shards, which would have measured the tunnel again.

## 100,000 simulator seeds

Seeds 0 to 99,999 at commit 1dba896 took 32 CPU-hours. 99,971 passed.

| Failure | Seeds | Cause |
|---|---|---|
| An executed request without a valid signature | 6 | The harness. A bad signature had one flipped bit, and the mutating client flipped it back. We traced this in the two seeds that still failed on a later commit. Two distant bytes are now corrupted. |
| A move never finishes | 12 | Not diagnosed in these runs |
| Requests or validators never settle | 11 | Not diagnosed in these runs |

The 3,600 seeds that had run before found none of them.

## The second series

After [packet-loss.md](packet-loss.md) and [congestion.md](congestion.md). Consensus, the client and the planner had also
changed, so the gains below are of all changes together.

| Test | First series (cffc0f2) | Second | Commit |
|---|---|---|---|
| On-sale, 0.5% loss, worst-window p99 | 5,817 ms | 748 ms; 762 ms | ff72dc6; 9eebb34 |
| Power loss of one machine; replacement | 2.3 s; 2.2 s | 734 ms; 718 ms | af55a10 |
| Cut-off site | 5.3 s | 1,332 ms | 9eebb34 |
| Rolling restart; power loss of all | 21 s; 19 s | 2.7 s; 16 s | 9eebb34 |
| Settled/s at a p99 under 2 s: 4 shards | 57,499 | 133,705 | 1ddd69f |
| 16 shards | 187,210 | 409,020 | 1ddd69f |
| 48 shards | 276,832 | 702,845 | 1ddd69f |
| 94 shards | Not run | 1,090,406 | 1ddd69f |

The first series had 500,000 wallets per shard and the second 250,000. The 3 GB move was not repeated.

- **A worse run of the cut-off site.** On af55a10 the window had a p99 of 1,912 ms. The command that cut the site reported
  a failure there, so we do not know how many machines it reached, and repeated the test on 9eebb34.
- **A 30 s ramp** on af55a10 had a worst window of 1,708 ms during the ramp, and 1,255 ms at the start, before absent
  leaders were skipped.
- **The cost per pair of shards was not the bottleneck**, as we had expected it to be. It adds about 16% to a validator's
  CPU time between 16 and 94 shards. The 16-shard figure in that comparison is from a run on ff72dc6.
- **Clients' packets were.** A generator thread writes to every shard in each turn, and gets about two packets back per
  write. At 4 ms and 94 shards that would be 23,000 writes/s per thread, far beyond what the tunnel carries. We added
  `--send-interval-ms`, and raised it with the shard count. The generators were still the busiest machines.
- **94 shards, not 96**, left 59 of the 1,000 machines for generators. We aimed the last step at 70% of the rate per shard
  at 16, and missed the p99 by 381 ms. A step between 1.1 and 1.7 million/s would have given a higher figure, but the
  history check was already at 27 of 31 GiB. A second run, with the cheaper generator of 9eebb34, did not fit the budget.
- **No stricter emulation was added.** With datagrams, the emulated link is no faster than the real one for this traffic.

Seeds 0 to 100,579 ran on 9eebb34. Three failed to finish (14861, 36170 and 81153), and none gave a wrong answer.

## The third series

On c2d4fa0. The question was whether the generators had limited the rate per shard. [client-cost.md](client-cost.md#many-shards) has
the client's part: it costs no more at 94 shards than at 16 unless it sends more packets, and is now 7 to 11% cheaper.

| 48 shards | Second series | Third |
|---|---|---|
| Generators | 27 with 2 threads | 30 of 4 cores with 3 threads |
| p99 at about 18,500/s per shard | 2,674 ms | 794 ms |
| Best settled/s at a p99 under 2 s | 702,845 | 1,085,633 at 996 ms, the last step |
| The same at 16 shards | 409,020 | 503,526 at 1,311 ms, the last step |
| Rate per shard, 48 against 16 | 57% | 72%, and 88% at a p99 of 1 s |

- **The generators were not the limit this time.** In the last step their threads used 0.29 of a core (0.37 at most), and their p99s lay
  between 975 and 1,009 ms in a sample of one request in 32. Their tunnels used 0.6 of a core at every rate, because the send interval fixes
  the number of writes. The tunnel is one thread, so we took 30 machines of 4 cores rather than 15 of 8.
- **That supports the hypothesis and does not isolate it.** The validators' code had changed too, every machine was a Zen 5, and 16 shards
  also gained at least 23%. We did not repeat the run with fewer generators.
- **Two validators shared a 2-core machine**, each pinned to one core, because starting 480 machines would have used most of the budget. They
  share one tunnel, which is free to use either core, so this is somewhat easier than a machine each. We therefore repeated 16 shards on the
  same machines.
- **We chose the steps too low, twice.** We expected 2 s near 20,000/s per shard at 48 shards, and near 28,000 at 16. Neither run came close, so
  72% is the ratio of two lower bounds. The better evidence is at equal rates: three times the shards cost a validator's machine 6 to 12% more
  CPU time. 94 shards were not repeated.
- **The observer now verifies blocks in parallel.** It used 2.5 cores in the last step, and the run had ended 27 s after its last
  request. We have no run without this change.
- The longest unavailability of a small bucket was 1,422 ms at 48 shards and 1,006 ms at 16. We did not look for the cause.

### The copy of a large bucket fills the link

The 3 GB move took 57.9 s and was unavailable for 211 ms, on 2 cores per validator instead of 4. But other wallets' p99 went from 560 ms to
between 1.9 and 2.9 s for 40 s, mostly for senders on the source shard. The machines were up to 88% busy, so CPU time and the link were both
candidates.

We repeated the run and lifted the cap of 1 Gbit/s in the middle of the copy. The p99 fell from 1,689 and 1,395 ms to 646 and 741, while the
destinations went on downloading 800 Mbit/s each. The busiest sources had been sending at the cap, and then sent up to 1,250 Mbit/s. So it is the
sources' link. **Not fixed.** The mean source needs 800 Mbit/s for the 60 s target, so a fix must spread the downloads evenly and keep each
source below its link's rate, or send fewer bytes. From protocol 3, a destination's validators [share one download](../../docs/storage.md#staging-a-moving-bucket).
