# The peak of one committee

## Problem

The target is 250,000 transfers/s on 20 vCPUs, which is 80 µs per transfer over ten validators. One earlier run had reached 229,000/s
with the disk at 880 MB/s, so we expected the disk to be the limit. In a later run on the same machine, at 166,000/s, it was not:

| Resource | Use |
|---|---|
| Compute threads | 8.5 cores, 85% of one thread per validator, mostly Ed25519 |
| Protocol threads | 5.9 cores. No function is above 9%. |
| Flush and log threads | 1.5 cores |
| Disk | 520 to 660 MB/s, busy 55 to 67% of the time |

## Experiments

One run each, on 20 vCPUs of a Zen 3 machine without AVX-512, with a ramp to 115,000/s. Each row includes those above it.

| Change | Settled/s at 100,000 offered | p99 at 70,000/s, ms | Verifications per request |
|---|---|---|---|
| None | 50,000 | 33,877 | 5.7 |
| `ed25519-zebra` on CPUs without IFMA, where the other library has only portable code | 77,000 | 293 | 5.3 |
| Six times the attestation timeout while jobs are queued | 82,000 | 673 | 5.1 |
| Writing flush tables at 50 MB/s, as an experiment | 86,000 | 158 | 4.9 |

Only the first gain is clearly above the noise: three later runs without pacing gave 77,000 to 79,000/s and 169 to 480 ms.

## Wrong guesses and what is left

- **Late attestations were thought to double the verifications near capacity.** The average fell only from 5.3 to 5.1. With a 50 ms
  round trip it is 4.0, so the rest is probably small batches, whose commit overtakes their attestations on loopback.
- **A process's `write_bytes` is no measure of disk traffic.** It showed 736 MB/s while the device wrote 99 MB/s, because each small
  append dirties a whole folio. Reports now read the device's counter.
- **Bytes per request were not cut.** The device writes about 4,000 per transfer. From the encodings, the ten logs take 1,700, the
  state 1,100, four archives 800 and the recorded history 650. The first two are mostly signatures, keys and digests. Compressing
  the archive could save a tenth of the total, but on the protocol thread. At 250,000/s this is 1,000 MB/s, about all that the disk has.
- On the Zen 5 machine, a run of `8e0fcaa` reached 186,000/s with validators on 14 cores, compute threads 55% busy and the disk at
  830 MB/s. So the limit is the disk again, and the 229,000/s was not reproduced.
- A second compute thread could use the 4 idle CPUs of the Zen 3 machine, for at most a quarter more. It was not built.

## Past 250,000/s

One run each on the Zen 5 machine. The first two had a ramp of 30 s to 360,000/s, which ends before the rate settles.

| Version | Best window, settled/s | Disk, MB/s | Wait per write, ms |
|---|---|---|---|
| Votes before execution, and a heap that is really prefaulted | 190,000; 235,000 in the last 3 s | 950 | 2.7 |
| [The history in memory, and recycled archive segments](disk-contention.md) | 215,000 | 800 | 0.9 |
| Small batches wait for attestations, spread flushes, the whole workload | **281,000** | 1,050 | 1.3 |

A trace at 240,000/s showed the next limit. Execution runs on the protocol thread, so a round waits for the slowest validator's block, 16 of its 60 ms, and
that thread is only 65% busy. Executing a block in slices between turns would fill the gap, but reads and relay would then see a block that is half done.
It was not built: at 17 of 20 cores and 1,050 MB/s, little is left for it to gain.

[Execution on a second thread](execution-thread.md) supersedes this.
