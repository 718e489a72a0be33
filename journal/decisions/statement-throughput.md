# Statements from SQLite, and reads of many accounts

## Problem

Statements from SQLite did not get faster with more callers. Each query opened the file, so that it would notice a replaced one. That parses the schema, maps the log's index and starts with an empty cache.
An SDK needed one HTTP call for each account, and read about 1,000 per second.

## Method

`mojave localnet` with 4 shards, 50,000 accounts and 400,000 transfers with skewed recipients: a file of 190 MB. `wrk` asks for the statements of random accounts, 7 kB on average, while the ledger is idle. The builds have no link-time optimization.

| On a quiet machine of 32 cores, three alternating runs | Before | After |
|---|---|---|
| Statements/s, 1 caller | 561 to 564 | 1,258 to 1,466 |
| Statements/s, 64 callers | 676 to 682 | 13,588 to 17,030 |
| p99, 64 callers | 109 to 112 ms | 8 to 11 ms |
| Accounts/s from Python's `get_accounts` | | 60,000 to 68,000 |

Each change was measured by itself only on a saturated machine, which gave the gateway about two cores. There, TypeScript read 25,000 to 32,000 accounts/s instead of 790, and Python 22,000 to 30,000 instead of 1,090.

| Change, 64 callers, two to four runs | Statements/s | CPU per statement | Verdict |
|---|---|---|---|
| None | 372 to 561 | 2,830 to 3,260 µs | |
| Reuse connections, and compare the file's inode first | 1,680 to 2,349 | 770 to 850 µs | Kept |
| Also compile SQLite without memory statistics | 1,982 to 2,322 | 760 to 830 µs | Kept. The gain is within the noise, but their lock caused a tenth of the context switches. |
| Also a cache of 8 MB per connection instead of 2 MB | 1,616 to 1,744 | 850 to 910 µs | Dropped |

A quarter of the remaining time is `pread`. Mapping the file would save that, and was not tried: a disk error would then kill a gateway that also serves payments.

## Choices

- A SQLite connection closes after 20 ms without use. An open one keeps a stopping indexer from removing its log.
- The batch read is a GET, so that its response names the ids and the SDKs retry it like any read. 200 ids fit the 8 KiB that common proxies allow for a request line.
