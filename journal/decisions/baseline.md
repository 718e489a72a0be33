# The baseline

Commit `458287d43b1cd8a4282171bf9788a8ad31debc04`, tagged `baseline`, is the first that runs the whole on-sale: 160 validator
processes and 30 million wallets on one machine. Later versions are measured against it.

```sh
mojave bench workloads/on-sale.toml --rate-scale 0.25 --report report.json
```

One run on a virtual machine with 32 vCPUs (AMD EPYC, Zen 5), 128 GiB and one virtio disk. **Compilers ran on the same machine, at a
load average of 50 to 85**, and the generator had one thread, so the latencies are upper bounds.

| Figure | Value |
|---|---|
| Requests | 2,702,733 offered, 2,662,005 settled, 37,885 rejected, 2,843 invalid, **0 unresolved**, 688,598 sent late |
| History check | Passed: 27,793 blocks, 5,861,918 entries |
| Moves | 100, all by the planner, from 38 s on; at most 6.9 s long and 687 ms unavailable |
| All writes, p50 / p99 / worst-window p99 | 642 / 1,941 / **2,343 ms** |
| Commit | 199 / 572 / 872 ms |
| Transfer | 610 / 1,886 / 2,243 ms |
| Purchase | 856 / 2,255 / 2,771 ms |
| Validator CPU | 15.6 cores, 4.1 of them in the kernel; **1,044 µs per request** |
| Largest resident set | 295 MiB |
| Disk | Grew by 20.5 GiB |
| Genesis | 10.9 s |

At a quarter of the rate nearly all CPU is the fixed cost of rounds. [one-machine-on-sale.md](one-machine-on-sale.md) continues from here.
