# CPU per transfer at ten times the state

## Problem

Ten times the wallets and request records may cost at most 1.5 times the CPU per transfer. `state-small.toml` has 1,875,000 wallets
and ends with 750,000 records; `state-large.toml` has ten times both. Both run 25,000 transfers/s on one committee.

One run each, on 16 vCPUs of a Zen 3 machine whose other 16 ran `hot-shard.toml` on the same disk:

| Workload | Account cache | CPU per transfer, µs | p99, ms | Resident, MiB |
|---|---|---|---|---|
| Small | 256 MiB | 183 | 345 | 756 |
| Large, first 40 s | 256 MiB | **667**, saturated at 17,000 to 22,000/s | 44,005 | 1,099 |
| Large | 1,875 MiB | **196** | 449 | 2,020 |

## Choice

Records cost little, since a new id never reads the store. Accounts do: the cache held 3.6 million, its size was not configurable, and
every replica makes two RocksDB reads per miss. The size became an option, and at first its default stayed, because we thought that it
kept a validator under 1.5 GiB. That was wrong: the cache takes only what the shard's accounts need, and a bucket with over 262,144 accounts is never
preloaded. The default limit is now a quarter of the host's or the cgroup's memory, divided by the host's validators in genesis, from 256 MiB to 4 GiB.
`mojave bench` no longer sets it. In three runs of 60 s on an idle Zen 3, the large state then cost 0.99 to 1.15 times the small one's CPU, at 2,165 MiB resident.

The price: a validator with many accounts or one very large, active bucket can pass 1.5 GiB on a machine that has the memory.

Cheaper misses were not built, since a hit costs no read at all: a balance row that also has the key, which would halve the reads but undo the [smaller flushes](execution-state.md#the-disk);
and batched reads.

## Compaction

The large workload flushes every 5 s, so each validator reaches its trigger of 32 to 56 runs between about 160 and 280 s. Before 120 s
the worst p99 per 30 s was 341 to 377 ms, at 4.4 to 4.6 cores and 200 MB/s. From 150 s it was 412 to 589 ms, at 4.9 to 5.4 cores and
245 MB/s, so at most 1.2 times the small workload's CPU. One window between 120 and 150 s had 605 ms, for an unknown reason.

## DAG memory was noise

With 3 withholding, one run had 1.31 times the DAG memory in its last minute as in its third. The figure is a maximum over seconds and
validators, and includes the batches that wait for their commit, so it follows the longest stall of that minute. In two further runs:

| Run | Median per minute, minutes 2 to 10, MB | Maximum per minute, MB | Last over third, of the maxima |
|---|---|---|---|
| Before abstentions | 1.80 to 1.96; third 1.96, last 1.83 | 2.2 to 2.8 | 0.84 |
| With abstentions | 2.16 to 2.27; third 2.25, last 2.16 | 2.6 to 4.7 | 0.88 |

Nothing grows, so nothing was changed. The ratio of the maxima can still exceed 1.25 by chance: the fifth minute of the second run had 1.57.

## A restart with too small a cache

A restart scanned the buckets on one thread, and its replay read each uncached account during execution. Up to 8 threads now scan, and up to 8 jobs read the accounts of a commit before it runs.

All 4 validators of a shard with 6 million wallets and a cache of 256 MiB were restarted, and replayed 280,000 transfers. Both builds ran at the same time without link-time optimization, at a load near 100 on 32 cores.

| Three runs | Before | After |
|---|---|---|
| Until the validators answer, s | 5.3; 2.6; 2.0 | 1.7; 1.8; 1.6 |
| Until they are ready, s | 25.0; 26.0; 17.9 | 20.1; 22.9; 19.4 |

The second gain is within the noise, so this is not solved. In a profile, one validator used 10.6 s of CPU time in 16 s: 38% for reads, 33% for decoding and signatures, on which no restarted peer had verdicts, and 10% for execution.
A commit passes those stages one after the other, with a wait for a CPU at each. Decoding and reading later commits ahead would overlap them, and was not built.
