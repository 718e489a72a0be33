# A payload budget per author

An author could have 4 MiB logged, verified and executed in every round: 75 MB/s at a round trip of 50 ms, against 0.6 MB/s of an honest
author at 25,000 transfers/s. The batches can be new and validly signed, so no cache helps. Only a withheld vote does.

| Option, compared on paper | Verdict |
|---|---|
| A fixed rate | Either it caps the peak of a committee, or it allows several times the on-sale's load |
| Limit only while execution is behind, or only authors whose items were useless | It reacts after the burst, which is what sets the worst window's p99 |
| Charge at the vote | The batches are in the log by then |
| A token bucket that charges afterwards | It admits a whole vertex of 4 MiB from each faulty author at once. That is why this is not a `RateLimiter`. |
| **Credit in advance, relative to the (f+1)-th largest author, charged when a batch is logged** | Chosen |

With three of ten authors proposing 8 new full batches in every round, an honest log grows by 4.9 MB/s, and by 4.8 MB/s on an idle shard.

The cost falls on loads that reach at most f validators. At n = 4 with one validator down, for one second of load after an idle period:

| Load | Longest commit latency |
|---|---|
| 8 MB/s on each of two validators | 242 ms |
| 1 MB/s on one | 234 ms |
| 4 MB/s on one | 2,634 ms |

Counting bytes alone was wrong. A batch of 4,096 one-byte items cost 4 kB of budget and decoded to 1.1 MB, and the simulator's colluding authors
raised an honest heap to 624 MB with those. An item now counts as at least 128 bytes.

How fast the reference size decays trades the share of faulty authors against uneven honest load. With 16 MB/s in pieces of 128 KiB to random ones of seven validators,
13 of 250 pieces took over 150 ms without a budget, 26 with a decay of 1/3 per round, and 20 with 1/8, which we use.

## Only certified vertices count

The reference size first followed every vertex whose batches were logged. Three faulty authors sent large vertices to one busy author alone. It then proposed
more than its peers allowed, and each of its rounds waited a second for the exemption: 54 rounds in 30 s instead of 530. Certified vertices are the same everywhere.

A streamed batch is now paid for on arrival. That added a way to charge an author twice: another author names the batch first, so it is logged, and the
owner pays again for its own vertex. The mean latency of an author at 1.1 MB/s rose from 150 to 172 ms. The owner is refunded in that case.

Paying batch by batch also let an author save up. In the simulator, one that proposed every 41 rounds had 4 MiB committed at once, which took a turn of 162 ms.
A vertex may now weigh no more than the limit of the credit.

## Uneven honest load

The limits were tuned on an even load. We sent 8 MB/s in bundles of 32 kB, alone or in bursts of 4 or 8, to 8 or 10 authors, evenly or with shares of 1/k, where the
busiest gets 37%. Some loads were streamed, and some stepped up fivefold. The figure is the most that the budget added to a commit in 12 simulated runs of 8 s from a cold start.
21 ms is the difference in jitter between two runs.

| Refill per round and its limit, in reference sizes | Decay per round | Smallest limit | Added latency |
|---|---|---|---|
| 2 and 4, as before | 1/8 | 640 KiB | 7,253 ms |
| 2 and 8 | 1/32 | 1.25 MiB | 254 ms |
| **3 and 12** | 1/8 or 1/32; we use 1/16 | 1.25 MiB | 21 ms |
| 4 and 16 | 1/8, 1/16 or 1/32 | 1.25 MiB | 21 ms |

With 4 and 8 and the old smallest limit, runs of 2 s still lost up to 80 ms. The price is that a faulty author may order three times the busiest honest one's load
instead of twice. With three flooding authors and a light honest load, the log grows by 5.7 MB/s over the first 4 s instead of 5.3. We did not measure their effect on real processes again.
A pool that the f busiest authors divide would cost less, but one author's credit would then depend on when each peer sees the others' vertices.
