# Defaults instead of three tuning options

The on-sale needed `--min-turn-interval-us`, `--prefault-heap-mib` and `--preallocate-log-mib`, which `mojave bench` derived from the
workload's rate. A validator does not know the rate to come, so the result was not that of the default settings.

| Option | Judgment |
|---|---|
| Grow the heap and the log in the background as the load rises | Not built. A load that starts at its full rate would still fault the pages in during its first seconds. |
| Always prefault a share of the memory | Every local network and every restart would pay for it. |
| **Size them by the accounts in genesis, at the first start only** | Chosen. Small networks pay nothing, and restarts stay short. |

The turn interval keeps the benchmark's rule: 3 ms where a host has more validators than CPUs. For the on-sale on 128 GiB, the rules give about
200 MiB of heap and 50 MiB of log, where the benchmark passed 187 and 45. A network that starts small, or a validator that restarts just before a sale,
gets no prefaulted heap; the options remain for that.

A 50 s on-sale on 32 vCPUs, alternating. The second column includes all other changes since 0.1.0, so it does not show the effect of the defaults alone.

| | 0.1.0 with the options | Defaults |
|---|---|---|
| Worst-window p99, ms | 2,884, 2,608, 24,948 (a busy host) | 1,650, 1,426, 3,085 |
| p50, ms | 855, 742, 2,407 | 661, 588, 618 |
| CPU per request, µs | 381, 372, 403 | 410, 401, 391 |
| Blocks | 6,671, 7,015, 6,838 | 7,924, 8,712, 7,955 |
| Written, GiB | 19.4, 19.0, 20.5 | 18.0, 18.2, 18.1 |
