# An independent check of the promises

## Problem

`mojave-checker`, the simulator and the load generator were written together with the code that they test, and they use
the Rust client directly. A wrong assumption that they share with it would pass all of them. This check was written from
`docs/` by someone who had written none of the code and did not read the checker or the testbed.

## What the documents promise

| Promise | Check in `tests/independent` |
|---|---|
| One body and one final outcome per id, across resends, conflicts, restarts, moves and pruning (4, 7) | `check_single_outcome`, `check_execution` |
| A forged request is never executed and consumes no id | The same |
| Saved never reverts, and a shard has one chain (1, 3) | `check_saved_never_reverts` |
| Money and tickets are conserved (2, 6) | `check_conservation`, and `mojave audit` after each fault |
| A buyer pays if and only if the tickets are delivered (6) | `check_purchases` |
| Each operation does what `requests.md` says | `check_execution` |
| Reads and look-ups are linearizable, and a read reflects all earlier blocks of its shard (3, 8) | `check_linearizability`, `check_lookups` |
| Commits continue with f faults, and without another shard (5) | Each fault step waits for new certificates |
| Proofs verify offline | `mojave verify` and the SDK, with all processes stopped, on intact and altered proofs |
| The feed has each entry once, in causal order, across crashes; statements agree with balances | `check_statements`, `check_execution` |
| A failed write exits with 74; an empty or old disk recovers before it reports ready | `fail_disk_writes`, `_require_in_quorum` |
| A bucket of several chunks moves intact with a paused or corrupt exporter, across kills of either committee, and after a state sync (2, 4) | `interrupt_large_moves`, then `mojave audit --accounts` |
| Not checked here | Bounded memory (9), partitions, adversarial delay, power loss, committees above 4, the planner, PostgreSQL, the TypeScript SDK |

## Design

| Question | Choice | Alternative |
|---|---|---|
| Which order explains the history? | The change feed is the witness. The model takes only the order and the ledger time from it, and computes each result from the bytes that were sent. | A search over all orders does not scale to 60 contended accounts with several hops per request. |
| How are reads judged? | One sweep over time keeps each shard's highest revealed height. A read must match a block-end version that is no older than that and whose requests were already signed. Taking the oldest match is exact. | Checking each account alone misses promise 3. |
| How is pruning reached in 90 s? | 3% of the requests have ids that are almost 24 hours old. | A short retention would leave ordinary requests without an outcome on a slow machine. |
| How is a disk filled? | `RLIMIT_FSIZE` of 0 on the running process. It needs no privilege, and it covers the log file too, which found bug 1. | A small tmpfs needs a mount. |
| When does a step end? | After 8 new blocks per shard | Fixed times test nothing on a stalled machine. |

14 corruptions of the recorded history, such as a repeated credit, a forked header and a stale read, each make their
check fail. They run every time.

## Results

No run showed a wrong answer, a lost request or a stale read. Other work kept the machine at a load of 45 to 170, so the
durations say little; the fastest run of the final schedule took 81 s, and one confined to two shared cores 102 s.

| Binary | Runs | Requests per run | Account moves per run | Result |
|---|---|---|---|---|
| Before the fixes | 4 | 12,700 and 13,000 in the two complete ones | 179 and 141 | 2 passed, 1 found bug 1, and 1 was stopped when other work filled the machine's disk |
| With the fixes | 5 | 12,500 to 19,500 | 178 to 280 | All passed |
| The release candidate | 3 | 11,700 to 15,600 | 152 to 212 | All passed |
| The same with two later liveness fixes | 3 | 15,000 to 22,300 | 197 to 266 | All passed |

Most runs kept their data on a tmpfs. One run in each of the last three rows, and the first run, used the disk.

Two experiments were run once, with the fixes, and are not in the suite:

- All 12 validators on one tmpfs, filled three times under load. Every exit, also at a start on the full disk, had code
  74. No disk counted as lost afterwards, and all checks passed on 8,836 requests.
- A payout file of 20,000 rows, with the command killed six times and all validators three times. Every balance was exact.

A wrong guess: the step with old disks took 45 s and 76 s in two runs, which looked like a stalled recovery. It took 7 to
18 s whenever cores were free, and every run completed it.

### Commit 95d7e6e

Until here every bucket of the check fitted in one uncompressed table, so no move resumed a download or restarted on compressed
tables. One wallet now shares its bucket with 160,000 idle accounts (9.8 MB, three chunks), and a last step moves it five times
under faults. The other steps and their limits are unchanged.

All runs used the release binary, on 8-core virtual machines with the data on disk. They ran `pytest` as `scripts/test-promises` does.

| Seed | Variation | Requests | Account moves | Time | Of that, the new step | Result |
|---|---|---|---|---|---|---|
| 1 | | 31,956 | 623 | 205 s | 25 s | 24 passed |
| 2 | | 37,308 | 511 | 193 s | 18 s | 24 passed |
| 3 | Confined to two cores | 33,316 | 501 | 247 s | 64 s | 24 passed |
| 4 | The default `snapshot_interval_ms` of 15,000 | 40,262 | 556 | 176 s | 18 s | 24 passed |

Two earlier runs, on a development build, gave no result. One was paused from outside. In the other, the shell that had started it
in the background exited while validators were stopped, so the kernel sent SIGHUP to the orphaned process group; use `setsid`. The
next run of that build passed.

Two slow stretches cost time only:

- With one validator paused just after another had stopped equivocating, their shard advanced about once per second. That is two
  faults in a committee of four, and it fits the rule that an offender's proposals count only when repeated. I did not trace it.
- The step with old disks took 17 to 35 s. In the two runs whose logs I kept, the restored validators were ready and had carried a
  quorum after 5 s, and after 15 s on two cores. The cause of the 30 s with seed 1 is unknown.

## Bugs, all fixed

| # | Bug | Found by | Fix and regression test |
|---|---|---|---|
| 1 | A validator died with SIGABRT on its next log line when standard error was on a full disk. `tracing-subscriber` reports a failed write with `eprintln!`, which panics. The gateway and the planner had the same setup. | The second run: exit codes 74 and -6. The first run passed, because the log write failed first. | `log_internal_errors(false)`; `cli/deployment` logs to `/dev/full` |
| 2 | The block follower declared a gap once f+1 validators lacked a block and the others had been silent for 1 s. State sync leaves gaps on correct validators, so the indexer could stop, or with `--skip-gaps` drop history that still existed. | Reading the switch | It takes 2f+1, the most that f silent validators allow; `client/blocks` |
| 3 | `--genesis-store` accepted the store of another shard or network, and a validator with a lost disk restarted from that state. | Known | The store names both, and every start compares them; `storage/directory` |
| 4 | Validators that shared a missing genesis store all built it in one temporary directory. | Reading the fix of 3 | A lock file; `node/store` |
| 5 | RocksDB renames a checkpoint's directory and syncs it, but not its parent. A power loss could drop a staged bucket that the validator had attested to. | `checkpoint_impl.cc` | The parent is synced. No test: it would need a power loss. |

## Reviewed without a finding

| Subject | Result |
|---|---|
| Ingestion in RocksDB 11.8 | It syncs each linked table and the directory, so the unsynced `fs::copy` across file systems is covered. `write_global_seqno` is off, so hard-linked genesis tables are not modified. |
| `sync_file_range` in the table writer | Its result is ignored, and it runs on a descriptor of its own. `SstFileWriter::Finish` still syncs the writer's descriptor, which was opened first and has its own error cursor. No failed write was injected there. |
| LZ4 | `SstFileWriter` takes `compression` when no per-level or bottommost value is set. In a one-off test, bulk rows shrank to under 20 bytes from 51, and read back after a restart and from a checkpoint. |
| The log and small files | Segments and values are synced before their rename, and the directory after it. Recovery syncs what a killed process left in the page cache. |
| rustls | Both verifiers check the handshake signature with the presented raw key, TLS 1.2 and resumption are off, and a dialer compares the key with the expected validator. A peer without a key is only a client. |
| Borsh | `de_strict_order` is on, decoding rejects trailing bytes, and the one hand-written decoder is a length-prefixed byte string. |
| Switches | Fault injection and test keys are refused on a real network. Planted bugs need a cargo feature and a call. The gateway binds loopback and checks `Host` and `Origin`. The indexer commits with fsync. |

## Left as it is

- After a failed `fsync`, Linux may keep the unwritten pages as clean. A restart without a reboot then takes them for
  durable. A later read from the disk shows damage, and the validator recovers as from a lost disk.
- Data directories hard-link the genesis tables, so a damaged one comes back after the reset. Deleting `genesis-stores/S/`
  repairs that.
- Flushes share one thread, so the prompt flush of an export can wait behind a periodic one that pauses for up to 5 s. Not measured.
- The PostgreSQL connection falls back to plain text unless the URL has `sslmode=require`, as `indexer.md` says.
- `mojave plan submit` applies `--timeout` to each call, not to its wait for the moves. My first mover hung there while a
  shard was down, and now uses `--no-wait`.
