# The load generator and its measurements

The generator shares one machine with up to 160 validators. It has to be cheap, and its errors have to count against
the system, never for it. All figures below come from a 32-core virtual machine that other work kept at a load average of
45 to 190, so they are upper bounds on cost and say nothing about the ledger's latency.

## Cost per request

[client-cost.md](client-cost.md) has the later work on this.

One thread at 15,000 requests/s, 8 shards of 4 validators, 2 million wallets, 50 ms round trip: 41 µs per request.

| Part | Share of the profile |
|---|---|
| Curve arithmetic and SHA-512, for signing, key derivation and certificates | 37% |
| Kernel, mostly TCP | 22% |
| Everything else: the client's bookkeeping, Merkle paths, TLS, the history | 41% |

| Option | Decision |
|---|---|
| Cache the keys of the 2 million busiest wallets | Built. By calculation it covers 34% of the draws at 30 million wallets and an exponent of 0.6, and every wallet of `one-committee-peak.toml`. Its gain was not measured alone. |
| Sign ahead of time | Not built. It can save at most the 37%, under 1 core at 60,000/s. It needs the start time before signing, gigabytes of memory, and a second path for requests that depend on a settled purchase. |
| Consecutive nonces with batched point compression | Not built. The signatures would verify, but the benchmark would no longer use the signer that clients use. |

## Falling behind

The first fault-storm run had one generator thread for 10,000 requests/s. It used 0.3 cores, and still sent 98% of its
requests late, by up to 40 s. My guess was a slow path in the client. The profile was flat, and `schedstat` showed 21 s
on a CPU against 70 s in the run queue: a thread that never sleeps gets one fair share, while validators that sleep
preempt it. Since latency runs from the schedule, the report showed this as a p50 of 13.6 s instead of hiding it.

Three changes followed, not measured separately: children run at a higher nice value, threads are provisioned for
15,000 requests/s instead of 20,000, and history files are written by other threads.

## Overload

A ramp to 120,000 requests/s against one committee on 2 CPUs, which settled about 25,000/s: all 780,694 requests settled
within 45 s and the check passed, with 1.0 GB resident in the generator and checker. The clients took 7.7 `overloaded`
refusals per request, and the generator's cost rose to 77 µs per request. A thread holds arrivals back at 400,000 calls
in flight. Dropping them instead would have shortened the latencies.

That run shows why `peak_settled_per_s` is not counted by scheduled time. That way its first window has 56,000 settled per
second, more than twice what the committee did. The report therefore counts outcomes when they arrive.

## Observing blocks

Move times and commit gaps are the arrival times of blocks at an observer. The client's block stream cannot tell an idle
shard from a paused validator until a timeout passes, which would add that timeout to these figures. The observer is
therefore a separate loop that the fault injector tells which validators are healthy. It decodes only each block's
certificate and events; the checker verifies the rest afterwards.

## Wrong turns

- Disk use was first the drop in free space. It reported 19.7 GiB for a run whose directory ended at 8.8 GB, and 9.6 GiB
  for the 25 s demo, because other programs share the file system. It is now the size of the directory, with hard links
  counted once.
- The first test of all fault kinds wiped a disk on the `hot` shard while restoring an old one on the `control` shard, and
  stalled in 4 runs of 4. After a move both were shard 0, so 2 of 4 validators had forgotten their votes. That exceeds
  f, and the committee was right to stop. The test now names two different shards.
