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

## Bots

A bot must not back off, and `mojave-client` does: during an overload it holds submissions in a queue. Following each of 450,000 requests/s
for a timeout of 60 s would also take 27 million calls. Bots therefore send each request once, and a thread follows only 32 at a time, which keeps its
routes current. All are in the history, so those that execute are checked. Their wallets are additional ones: with the least busy ordinary
wallets, some fans' requests would have shared a bot's quota and timed out.

## Through gateways

The HTTP client is `mio` and `httparse` inside the generator's turn. `hyper` would have needed a runtime and a task per connection; it was not
measured. At 4,000 requests/s on 2 shards, the generator took 62 to 65 µs per request through gateways and 35 to 39 directly, in three alternating runs each.
The machine's load average was above 100, so the latencies say nothing: the p99 was 442 to 3,740 ms directly and 547 to 5,482 through gateways.
Killing one of two gateways caused 499 resends and left nothing unresolved.

HTTP/1.1 needs a connection per request in flight. The on-sale needs 24,000, and the test machine allows a process 20,000 descriptors. Pipelining
would fit, but makes a transfer wait for the purchase before it, so such a run needs several load machines instead. For the same reason bots use batches.

## What runs beside the validators

A profile of 15,000 requests/s on 4 shards of 10, at 23 µs per request in the generator:

| Part | Share of all that is not a validator |
|---|---|
| Generator thread | 73% |
| Archiver | 12% |
| Supervisor, mostly system calls | 5% |
| Observer of blocks | 4% |
| The planner's and the operator's clients | 3% |

The generator's profile is flat after the curve arithmetic, which is 10 to 15% of it. Two changes were made. Hashing eight messages at a time cut SHA-512 from
5.3% to 2.2% of the thread. The supervisor checks for exited children every 250 ms instead of every 10 ms, which was not measured alone. **The total did not
measurably fall:** 16.6, 20.2 and 18.7 µs before, and 19.4, 20.3 and 24.8 after, alternating, at a load average of 90 to 170 and with other changes in between.

We expected refusals to saturate the thread in an overload. With 40,000 requests/s offered to a network that settled 32,000, it took 17 µs per request and sent
nothing late. It was late only when other processes saturated the machine, which the report now names.

## Wrong turns

- Disk use was first the drop in free space. It reported 19.7 GiB for a run whose directory ended at 8.8 GB, and 9.6 GiB
  for the 25 s demo, because other programs share the file system. It is now the size of the directory, with hard links
  counted once.
- The first test of all fault kinds wiped a disk on the `hot` shard while restoring an old one on the `control` shard, and
  stalled in 4 runs of 4. After a move both were shard 0, so 2 of 4 validators had forgotten their votes. That exceeds
  f, and the committee was right to stop. The test now names two different shards.

## Watches for `latency_ms.decided`

The generator sent two watches to the seller's shard for each purchase from another shard. Earlier releases and gateways send none, so validators did work that a comparison charged to the new release.
A thread now watches at most 250 purchases per second. Each stands for those skipped before it, chosen when it is sent, so the sample does not depend on the outcome.
