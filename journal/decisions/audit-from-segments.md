# The audit reads what is in flight from the channels

## Problem

Headers have only each shard's total sent and received. To check their difference, the audit searched the blocks around a cut for every receipt in flight, with timeouts, a margin
for clocks, and a case for each combination of a stall, a move and parked receipts. That took over 1,000 lines, and 14 entries of this journal are about it. Two bugs remained:

- Before protocol 4, it [passed excess money](../bugs/audit-passed-created-money.md) if a stalled channel held the same amount.
- `--accounts` [gave no verdict](../bugs/account-audit-fails-during-moves.md) during moves, since it had to read a whole shard at one height.

## Value in flight

| Option | Verdict |
|---|---|
| Read the stored segments at the cut | An acknowledgement deletes them within a round trip. That is why the search existed. |
| A replicated cumulative value at both ends of each channel | It was the plan. But the two ends are at different sequence numbers, so the sender needs the value of each unacknowledged segment anyway. It also needs a protocol version, so it cannot fix the first bug. |
| **Validators keep the value of each segment while a readable height has it unacknowledged** | They compute it from the stored bytes, also at a start. It is no state, so it works under every protocol. |

The cut follows from the cursors: no shard has executed a segment or an acknowledgement that its peer has not sent. A second read of all shards bounds the search, since a shard executes only certified messages.
So an audit takes three rounds of reads and waits for nothing. A channel that no height up to the second read makes consistent is broken.

Cumulative values would also name the channel that has lost value, and would find a loss on one channel beside an equal excess on another. This design finds neither; the supply is right in that case.

## Accounts

| Option | Verdict |
|---|---|
| Sum the rows of a certified checkpoint | Only protocol 5 has them, they are minutes old, and only archivers may download them. |
| **One comparison per bucket, each at its own height** | A bucket's accounts must equal its total, and a shard's buckets its header. No height has to last longer than one bucket's pages. |

## Cost

The report lists channels instead of requests. A validator decodes each outgoing segment once more; that was not measured by itself. The audit needs validators of this release.

## Measurements

Both executables audited one network alternately, three times each: 2 shards of 4 under protocol 4, with 600 accounts and back-to-back moves. Other work kept the machine's 32 cores full, and the new build had no link-time optimization.

| Round trip | Command | `0979c1c` | From segments |
|---|---|---|---|
| 60 ms | `audit` | 1.6 to 2.1 s | 0.5 to 0.6 s |
| 60 ms | `audit --accounts` | 2.7 to 8.9 s | 2.3 to 2.7 s |
| 400 ms | `audit` | 9.5 to 10.2 s | 2.6 to 3.3 s |
| 400 ms | `audit --accounts` | 14.6 to 25.0 s | 10.0 to 10.3 s |

All 24 audits balanced, so these runs did not reproduce the missing verdict.
