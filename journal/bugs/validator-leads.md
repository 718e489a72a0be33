# Leads about validators that were tried

Each was run once, with real processes on a shared machine.

| Lead | Attempt | Result |
|---|---|---|
| `collude` stalls a shard | 2 of 7 validators for 540 s, at 4,000 transfers/s | No stall: the longest commit gap was 1.0 s, and the check passed. At most 1.26 GiB was resident. Latency was normal within 10 s of the fault's end, but the report says "recovered in 95 s". [Later runs](../decisions/reports-without-a-fix.md#stalls-and-slow-recoveries) traced that, and [found a stall](offer-exceeded-its-charge.md). |
| A validator is ready while far behind | 3 kills and 3 pauses of 6 s, one of each with 2 s of delay | It was never ready while over 100 blocks behind. |
| A lagging validator's log grows without bound | The same run | 28 MiB against a peer's 17 MiB, after it had caught up. It was not measured for one that stays behind. |
| Lossy UDP keeps traffic off a clean TCP path | Random loss by `nft` | Confirmed, and [fixed](lossy-udp-avoids-tcp.md). |
