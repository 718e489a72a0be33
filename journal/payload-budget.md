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
