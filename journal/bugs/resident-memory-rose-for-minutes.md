# Resident memory rose for minutes while validators withheld

**Found by** a tester of limits, a model: with 2 of 10 withholding at 3,000 requests/s, it rose from 254 to 588 MiB in 7 minutes.

**Result.** Withholding is not the cause, and the heap in use does not grow. Most of the resident memory is free memory that the allocator keeps. No code was changed.

These are `mojave bench` runs at 3,000 transfers/s among 10,000 wallets, with a round trip of 50 ms, one run each. Other work saturated the machine, so all had overloads with timeouts.
The figures are the resident MiB of 8 correct validators of 10.

| Run | 1 minute | 7 minutes | End |
|---|---|---|---|
| 2 withhold | 370 to 410 | 606 to 673 | 697 to 810, after 18 minutes |
| None withholds | 374 to 411 | 571 to 675 | 665 to 736, after 18 minutes |
| 2 withhold, with `MIMALLOC_PURGE_DELAY=0 MIMALLOC_ALLOW_THP=0` | 122 to 136 | 266 to 289 | 312 to 368, after 16 minutes |

A temporary build counted the Rust heap once per second, and RocksDB's block cache. This is one correct validator of 4, of which one withheld. Minutes 1 to 14 were an overload, in which the heap reached 208 MiB.

| Minute | 2 | 9 | 10 | 16 | 19 | 20 | 29 | 30 |
|---|---|---|---|---|---|---|---|---|
| Heap in use, lowest and highest | 32, 41 | 112, 192 | 114, 164 | 89, 102 | 105, 129 | 104, 140 | 96, 124 | 102, 119 |
| Block cache, limited to 192 | 2 | 30 | 32 | 16 | 40 | 46 | 64 | 80 |
| Resident | 361 | 769 | 608 | 826 | 882 | 838 | 971 | 687 |

mimalloc uses huge pages, and returns free memory every 10 minutes, which [saves page faults during a sale](../decisions/one-machine-on-sale.md). It maps another arena of 1 GiB only when the existing ones have no room, and after 24 minutes
it had one. The highest figure of any validator was 1,062 MiB, within the manual's 1.5 GiB.

**A wrong guess:** that allocations drift over the large arena. With arenas of 128 MiB, a validator had five of them and 467 MiB after 5 minutes, against 525.

**Not shown.** The peak before each purge still rose, from 769 to 882 and 971 MiB, and no run was longer than 30 minutes. That it ends at one arena plus the block cache follows from the flat heap and the allocator's code.
