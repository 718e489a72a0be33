# Why returning validators slow the others

## Problem

`oversubscribed.toml` has a p99 of 0.6 to 0.9 s until its 12 killed validators restart, and [3.7 s while they catch up](overload-backlog.md#the-whole-workloads). The target is 1 s, with a catch-up of 10 s.

## It is not the protocol

We suspected that a returning validator becomes a leader, a relayer or a verifier too early, or that serving its fetches slows its peers.

| Experiment | Result |
|---|---|
| Simulator, a core per thread: 2 shards of 10, one withholding, two down for 20 s | The worst second's p99 was 641 ms before their return and 785 ms after it. With their cores 100 times slower, they were ready after 9 s, and it was 719 ms. Neither became eligible within 30 s. |
| Real processes with spare CPUs and data in memory: 4 shards of 10 on five sites at 12,000/s, one site down for 30 s | Its return lowered the p99 from 770 to 550 ms, with no second above 883. It was ready after 5.1 s. |
| The same with three such networks on one disk | A p99 of 2.3 to 2.9 s for 10 s, and ready after 9.5 to 11.6 s |
| A profile of 2 shards on a busy machine | A live validator took 19% of a core both before and during the catch-up. A returning one took 35%: execution 17.6, the protocol thread 7.3, compressing blocks 3.9, flushes 2.6 and decoding 2.0. Signatures appear only in its first 3 s. |

The loss of a site did have a cause in the protocol: [both relayers of a part were in one site](../bugs/both-relayers-in-one-site.md).

## It is the disk, and then the CPUs

The workload ran with a sale of 45 s, the kill 5 s into it and the restart 20 s later, on 32 AMD EPYC vCPUs without AVX-512. That machine uses about as many cores at 0.7 of the rates as one with AVX-512 does at the full rates.
Each figure is one run, and every check passed with nothing unresolved. Two further runs are omitted, because the host withheld 10 to 18% of their CPU time.

| Rates | Data | Variant | Worst second's p99 after the restart, ms | Worst window's p99, ms | Ready after, s |
|---|---|---|---|---|---|
| 0.45 | Disk | | 1,408 | 1,219 | 4.8 |
| 0.55 | Disk | Nobody is killed | | 709 | |
| 0.55 | Disk | The restarted validators' job threads under `SCHED_IDLE` | 5,360 | 5,052 | 7.3 |
| 0.55 | Memory | The same | 893 | 875 | 7.1 |
| 0.62 | Memory | Nobody is killed | | 804 | |
| 0.62 | Memory | | 1,270; 1,006 | 1,015; 798 | 9.2; 7.1 |
| 0.62 | Memory | Catch-up jobs under `SCHED_IDLE` | 992; 902 | 814; 742 | 9.1; 8.4 |
| 0.62 | Memory | Catch-up jobs at nice +10 | 988 | 821 | 7.9 |
| 0.7 | Memory | | 1,144; 1,402 | 972; 1,101 | 15.5; 15.4 |
| 0.7 | Memory | Catch-up jobs at nice +10 | 1,401; 1,250 | 1,300; 1,045 | 22.1; 12.6 |

- **The disk is at its limit before anyone returns.** All 60 validators write about 4 kB per request, or 350 MB/s at 0.55, and the device sustains 300 to 400 beyond a [burst](disk-contention.md). The returning ones
  must write the 20 s that they missed on top of that. About 4 s after the restart, I/O pressure rose from under 10% to 60 to 79%, and the CPUs were up to 63% idle.
- **Without the disk, the p99 stays under 1.5 s,** at 25 to 27 cores for validators. With all 60 live and nobody catching up, they take 18 to 23 at 0.62.
- A slow stretch costs more than its delay. The windows admit less than is offered, and the rest queues in the clients: at 0.55, other transfers had a p99 of 2.1 s, and all requests 5.1 s.

## Decision

No change. The cause is that all validators share one disk and one set of CPUs, and the work of a catch-up is the work that was missed.

| Option | Verdict |
|---|---|
| Two threads of low priority for decoding and execution, on a host with more validators than CPUs, while over 64 commits wait | Built, and measured above. It gains up to a fifth at 0.62, within the spread of the runs, nothing at 0.7, and nothing against a full disk. `SCHED_IDLE` could also starve a validator that its committee needs. Not kept. |
| Pace the fetches by the log's sync time | Not built. A disk without spare bandwidth would then postpone the catch-up until the load ends, while peers release their logs. |
| Write only the certificates of replayed blocks | Not built. It saves about a tenth of the catch-up's CPU time and a fifth of its bytes, and changes which copies a restore may count on. |
| Cheaper execution | Outside signatures, no function has over 2% of a profile of the sale. |

Only fewer bytes per rejected order would remove the cause: [a rejection that is not ordered](overload-backlog.md#left-open). It was not built.

## At the full rates

On `7c6e9878` and a machine with AVX-512 IFMA, three runs on the disk had a worst window of 941, 8,693 and 901 ms, and one in memory 684 ms. In the slow run the host also stole CPU time.
So the workload has no margin on this machine. The 3.7 s above was one run on another machine, so these runs show no gain of any change.
