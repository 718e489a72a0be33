# The latency that the gateway adds

## Problem

One gateway should carry 30,000 writes/s and add under 10 ms at p99. A batch takes about 400 ms on a network with a
50 ms round trip, so two separate runs differ by more than the quantity to measure. `measure_gateway` therefore sends a
fifth of its batches directly through the Rust client during the same run, and compares the two distributions.

The first version had one client thread. It reached the rate at 0.7 core, but added 7 to 8 ms even at p50.

## Cause

The profile was flat: 11 µs per request on the client thread and 10 µs on the HTTP threads, with no symbol above 8%.
The cost is the burst. A round's blocks deliver the results of some 1,700 requests at once, and one thread decodes and
verifies them before the last batch can be answered. The direct client, with a quarter of the load, has a quarter of
that burst.

## Change

Batches take turns on four clients, and the HTTP runtime has up to eight threads instead of four. The runs alternated on
one network: 2 shards of 4 validators, 50 ms round trip, batches of 100, 12 s each, on 32 cores that other work kept at
a load of 50 to 150. Latencies are in ms.

| Clients | Settled/s | p50, gateway / direct | p99, gateway / direct | Added p50 | Added p99 |
|---|---|---|---|---|---|
| 1 | 30,592 | 386.3 / 378.4 | 443.5 / 434.0 | 7.9 | 9.5 |
| 4 | 30,653 | 399.8 / 398.4 | 721.1 / 724.0 | 1.4 | −2.9 |
| 1 | 30,453 | 383.4 / 376.6 | 456.7 / 448.7 | 6.8 | 8.0 |
| 4 | 30,539 | 387.9 / 387.1 | 464.6 / 460.5 | 0.8 | 4.1 |
| 1 | 30,647 | 387.4 / 380.4 | 445.7 / 443.2 | 7.0 | 2.5 |
| 4 | 30,383 | 399.2 / 397.6 | 698.0 / 685.8 | 1.6 | 12.2 |

Three earlier runs with one client added 13.8, 12.5 and 13.2 ms at p99, and one under the profiler 21.5 ms.

Four clients cost 25 µs of CPU per request instead of 21, 262 MB of memory instead of 139, and four connections to each
validator in use instead of one.

## Open

The gain at p50 is clear. The p99 is not settled: the direct sample has only 945 batches, and in two of the three runs
with four clients the tail of *both* paths was near 700 ms. That may have been the other work on the machine or an
effect of the change on the validators. Repeat the comparison on a quiet machine, in the opposite order.

On an otherwise idle machine, three further runs added 1.5, −1.7 and 2.4 ms at p99, with an absolute p99 of 450 to 469 ms. The tails above were
the machine's.
