# Slow windows of the on-sale on one virtual disk

## Question

At half its rate, the on-sale's worst window has about twice the p99 of the median one, and the goal is 1.25 times. Does a burst of the ledger's writes cause that, or the disk?

## The on-sale

The whole 180 s ran alternately on 32 AMD EPYC vCPUs without AVX-512, before the changes for an unannounced sale. Every check passed.

| Commit | Worst / median window's p99, ms | Slow stretches, at second |
|---|---|---|
| `8094d70` | 1,376 / 655 | 102, 138, 171 |
| | 1,337 / 661 | 9, 115 to 121, 156 |
| | 1,025 / 648 | 9, 117 to 122, 157 |
| `ca9bfcfb` | 1,277 / 642 | 9, 118, 152 |
| | 1,007 / 639 | 9, 119, 155 |
| | 1,175 / 645 | 100, 134, 173 |

A stretch lasts 3 to 5 s, and those after second 100 are about 35 s apart. In them the mean wait per write is 4 to 9 ms instead of 0.3, and I/O pressure is 45 to 79%.
The disk mostly takes fewer bytes then, 220 to 280 MB/s against 250 to 290, and no thread of the ledger writes more.

Separately, from 85 to 115 s the archive's threads write 200 to 300 MB/s instead of 70, and the machine reads 100 to 150 MB/s. Those windows have 700 to 870 ms. It may be the first sealing.

## A writer without the ledger

On a machine of the same kind, 160 threads each appended to a file and called `fdatasync` every 40 ms, for 150 s. Each size ran once. A release build ran beside it at a lower priority, and also wrote to the disk.

| Append | Disk, MB/s | Usual sync, ms | Slow stretches: seconds, and the highest mean sync of 3 s |
|---|---|---|---|
| 64 KiB | 270 to 301 | 1 | 21 to 36: 10 ms. 66 to 72: 6 ms. 81 to 102: 5 ms. 102 to 108: 35 ms. 138 to 141: 6 ms. |
| 16 KiB | 95 on average | 1 | 18 to 30: 21 ms. 90 to 114: 20 ms. |

With 64 KiB, the device's mean wait per write peaked at 5.1, 2.7, 8.6 and 3.1 ms, against 0.1, near seconds 34, 70, 106 and 139.

## What is shown

- At the on-sale's rate of writes, this disk slows about every 35 s without any validator running, by about as much as in the on-sale.
- At a third of that rate it still had two slow stretches, without that period. So writing less may not remove them.

## What is a guess

- The period fits a host that writes its page cache back after 30 s, and looks every 5 s. We cannot see the host.
- The stretches near 20 and 90 s occur in both of the writer's runs, and may come from the build.

## What a ratio of 1.25 would need

The worst window would have to stay under about 810 ms. A round has two log syncs and all validators share the disk, so a slow sync delays every committee at once.
That takes a disk with a steady sync latency, or one per validator. The archive's burst would also have to be spread, since its windows alone reach 870 ms.
Neither was tried, nor a run with the data in memory, which would show the ratio without the disk. The goal is not met.
