# The fee account's shard, and the CPU time of a sale

## Problem

Each purchase's fee is an entry on one shard, which no move can divide. That shard executes 2 to 2.7 times the entries of the others.
On [70 machines](time-breakdown.md#what-stands-in-the-way) it had 41,000 entries/s against 21,000, and commits of 1.7 s. In one pair of runs, the unannounced sale had a p99 of 9 s without fees and 21 s with them.

**We kept one entry per fee.** So one shard's work still grows with the whole network's rate, by about 4% of a request per fee.

Unless a row says otherwise, the figures are from 8 Xeon virtual CPUs with crate-local LTO, and 6 shards of 4 with one CPU each. Compilers ran on the machine's other cores.

## What a fee costs

The seller is spread, the planner is off, and 95% of 24,000 requests/s are purchases. Each row is one run. CPU times are in ms per second, for the four validators of a shard together.

| Design | Entries/s: fee shard, others | CPU: fee shard, others | Fee shard's execution and block compression | µs per request | Worst p99, ms |
|---|---|---|---|---|---|
| One entry per fee | 32,000, 12,000 | 830, 610 to 680 | 221, 81 | 177 | 1,080 |
| One receipt per block | 10,700, 11,000 to 15,500 | 590, 600 to 670 | 101, 43 | 167 | 848 |
| No fees, which is the limit | | 580, 560 to 620 | 87, 43 | 159 | 858 |

The fee shard's excess over the others, without flushes and checkpoints, is about 150 ms for 21,500 fees. So **a fee costs each replica about 1.7 µs, and a whole request about 44.**
Execution is 1.0 of those, and compressing the block 0.4. The sending shards' execution threads took about a fifth longer than without fees, with or without the sum, which one run each cannot separate from noise.

**A wrong guess:** that entries measure work. A fee touches one hot account and writes no record. In a benchmark of execution alone it took 0.6 µs, and the seller's two hops of a checkout 11.

## Options

| Option | Result |
|---|---|
| One receipt per block with the sum, and each fee's amount kept in the sending block | Execution's part was built in "Try one fee receipt per block", and reverted. It reaches the limit on the fee shard, but did not shorten the sale. |
| One receipt with the list of fees | Not built. It saves 22 of a receipt's 94 bytes and no entry. |
| A faster path for runs of credits | Not built. Each entry's leaf and balance write are part of the block's hashes, so it could save only part of the 0.6 µs. |

| Unannounced sale, worst p99 in s | One entry per fee | Alternative |
|---|---|---|
| Before any work on the sale; the alternative has no fees, and full LTO | 36.3, 24.8 | 24.1, 34.0 |
| With exports during commits and the new planner; the alternative is the sum | 2.8, 3.2 | 2.9, 2.8 |
| The same through a gateway, with 5 shards of 10 | 5.4 | 7.5 |

So the earlier pair of 9 and 21 s did not repeat. The history check fails on the prototype's runs, because it does not know the sums.

The complete design needs a block event with the amounts, a receipt that belongs to no request, and a rule in the checker. The indexer would have to store each list until its sum arrives, without a bound
while the fee shard is down, and then derive the statement's lines and balances. No block would prove such a line by itself. That is too much risk to money for a gain that we could not measure in the sale.

## Cheaper rows

The profile of the saturated source showed the larger cost. Look-ups and inserts in the row cache's trees were 18% of its samples, because an event's few hot rows shared a tree with a row for every buyer.

| Change | Measured by itself |
|---|---|
| Tables that no scan reads are hashed, and so are absent rows. A row that a block rewrites is overwritten in place, with one old value. The parts were measured only together. | In the benchmark of execution, with equal block hashes: a hot seller's shard takes 3.7 instead of 5.6 s for checkouts, and 1.6 instead of 2.1 s for purchases. With the seller spread, checkouts take 20.8 instead of 27.1 µs. |
| The checkpoint interval is computed once per height, instead of in each turn | It was 1.2% of the samples of the shards that were not hot. |
| Both, with the seller spread at 15,000 checkouts/s | 174 and 177 µs per request, against 193, 193 and 199. The worst p99 is 1.1 s twice, against 1.4 to 1.8. |
| A move's source copies only the last write of each row in a block | Capturing was 8 to 10% of the source's samples. We did not measure it afterwards. |
| Search nodes that stay encoded, and a comparison of keys without `memcmp` | Nothing: 22.0, 21.2 and 27.5 µs against 21.8, 20.8 and 27.8. They were not committed. |

We did not measure these with the stadium's state.

## The fixes since 0.2.0

With full LTO and the seller spread at 15,000 checkouts/s, `8094d70` took 162 µs per request, and the code before the work on the sale 167. That is one pair, and its difference is within the noise.

**Two other pairs measured the kernel.** The machine had 1 GB of free memory, so faults on the allocator's huge pages compacted memory, with `transparent_hugepage/defrag` at `madvise`. In the two runs that we profiled, the kernel had 21 and 33% of
the validators' samples instead of 7%. A request cost up to 265 µs, and the p99 reached 12 s. Stolen time does not show this, but `compact_stall` in `/proc/vmstat` does.
With `MIMALLOC_ALLOW_THP=0`, one run had no such stall, and took 192 µs instead of about 175. We did not try `defer`.

## What stands in the way

- **The fee shard's excess grows with the number of shards.** With purchases alone it is a quarter of a shard's load at 6 shards, and by extrapolation two thirds at 16. Its validators also receive 94 bytes per fee, which matters where packets are expensive.
  [On separate machines](unannounced-sale.md#what-stands-in-the-way), that shard seems to fall behind while a site is down, so the sum may be worth completing.
- **The profile is now flat.** `memmove` has 9%, and none of its callers had 1%. Signatures take about a seventh, compressing blocks 7%, and flushes and checkpoints 8%. No function of execution has 2%.
