# Where the time goes on separate machines

## Questions

Protocol 5 has run only on one machine, where 32 cores hold about half of `stadium.toml`'s rate, and all validators share one disk. That leaves three questions that only more machines can answer:

1. Does `stadium.toml` keep a worst-window p99 under 1 s, and under 1.5 s while a site has no power? Is that site ready 30 s after it returns?
2. Does the on-sale settle within 480 ms at 60,000 requests/s, and within 700 ms at 300,000/s with an archiver?
3. With a CPU for each validator, which part of the time is computing, sending, disk and waiting, and which requests and machines are last?

The targets name 40 machines of 4 cores for the validators. The stadium's 16 gateways and its 410,000 calls per second need about 30 more, so the cluster has 70.

## Machines

Virtual machines on shared hosts with AMD EPYC processors and AVX-512 IFMA, with 4 GiB per core. A single-threaded tunnel on each machine's own cores carries its traffic, and adds the delay and loss.

## The first series

Commit `7838454e` without LTO, with gateways of 4 cores. Every history check passed.

| Run | Worst-window p99 | Unresolved | What stopped it |
|---|---|---|---|
| Stadium, no site loss | Over 60 s | 34,090 | The gateways' CPUs from the sale's first second. 7 million resends followed. |
| Stadium at half its rates, with the site loss | 20.4 s in the tour; 1.0 s in the sale, and 3.4 s without the site | 0 | The [channels' windows](slow-start.md) and the moves. The site had recovered after 28.7 s. |
| On-sale, 60,000/s | 807 ms; 719 ms until decided | 0 | Rounds took 77 to 94 ms instead of 50 |
| On-sale, 300,000/s | Over 60 s | 127,087 | The validators' CPUs. The planner made 406 moves. |

The first run also showed that a gateway closed an HTTP/2 connection once 21 of its unread calls had been cancelled, which is h2's default. That happened 149 times, each time to all calls of the connection.
The limit is now that of the open calls.
