# Where the time goes on separate machines

## Questions

Protocol 5 has run only on one machine, where 32 cores hold about half of `stadium.toml`'s rate, and all validators share one disk. That leaves three questions that only more machines can answer:

1. Does `stadium.toml` keep a worst-window p99 under 1 s, and under 1.5 s while a site has no power? Is that site ready 30 s after it returns?
2. Does the on-sale settle within 480 ms at 60,000 requests/s, and within 700 ms at 300,000/s with an archiver?
3. With a CPU for each validator, which part of the time is computing, sending, disk and waiting, and which requests and machines are last?

The targets name 40 machines of 4 cores for the validators. The stadium's 16 gateways and its 410,000 calls per second need about 30 more, so the cluster has 70.
