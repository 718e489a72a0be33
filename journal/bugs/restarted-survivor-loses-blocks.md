# A restarted survivor could not hand over its newest blocks

Found by the tester of backup and restore.

**Symptom.** A committee lost 3 of 4 disks, and its fourth validator restarted. A restore then kept 0 of 100 transfers that a healthy shard had settled.

**Cause.** A block waited in memory for its confirmation, since the log can recompute it. The log cannot recompute its certificate without a quorum,
and need not have the decision on a block that was signed tentatively. The block archive also buffered its records until the next flush.

**Fix.** Every validator writes each block whole at once, syncs it within 200 ms, and serves it even if its log does not yield that height. The
waiting blocks and the rotating keepers are gone. Saving only the certificates would have left the blocks whose decision the log lacks.

Another shard accepts a block from its tentative signatures, before the survivor has decided it. So with an archive, a validator writes a block as
soon as it has 2f+1 signatures. Without that step the scenario still failed in 2 of 6 runs, and with it in none of 16.

**Cost.** All validators compress and write each block, instead of f+1, and hold it for the deletion delay: 2.5 times the blocks in a committee of 10.
That also applies with a delay of 0. Each validator syncs up to 5 more times per second. A survivor that is killed before it has
those signatures still lacks that block.

Payouts show no cost beyond the spread of the runs. `mojave transfer --file --batch` paid 250,000 rows to one account on a new
`mojave localnet --shards 1`. Release builds alternated on an otherwise idle AMD EPYC with 32 vCPUs, no AVX-512 IFMA, 128 GiB and one virtual disk.

| Seconds, median (range) | `b705c03` | `530e19a` |
|---|---|---|
| All 4 validators up, 3 runs | 2.3 (2.1 to 3.9) | 2.3 (2.1 to 2.3) |
| One paused with `SIGSTOP`, 6 runs | 2.6 (2.4 to 3.1) | 3.0 (2.6 to 3.3) |

`mojave bench workloads/on-sale.toml` ran twice per commit, alternating, on the same kind of machine, where it saturates the CPUs. Every check
passed, and no request was unresolved. The commits differ by other fixes too, so the share of this one was not isolated.

| Each run | `b705c03` | `83eb332` |
|---|---|---|
| Worst-window p99, s | 4.3 and 1.7 | 4.6 and 5.2 |
| Overall p99, s | 2.9 and 1.3 | 3.6 and 3.8 |
| Validator CPU time per request, µs | 410 and 411 | 406 and 409 |
| Disk writes per request, kB | 6.3 and 6.3 | 7.1 and 7.0 |
| Peak size on disk, GB | 45 and 45 | 52 and 55 |

In the first run of `b705c03` the vCPUs waited 170 s for the host, against about 3 s in the others. Both runs of `83eb332` had a p99 above 4 s in the
windows from 130, 140 and 170 s, the worst with CPU and I/O pressure.

**Test.** `archive::restarted_survivor_serves_its_newest_blocks_without_a_quorum` and
`archive::block_is_written_once_it_has_a_certificate_even_before_its_decision` in `mojave-validator`, and
`archive::a_block_reaches_its_file_without_a_flush` in `mojave-storage`.
