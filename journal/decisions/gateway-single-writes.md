# HTTP/2, and the cost of a single write

## Problem

A write holds its call for about 0.4 s, and with HTTP/1.1 a connection too, so 8,192 connections bound a gateway's rate.
A single write also costs about 200 µs of CPU time, against a target of 80.

## Measurements

`mojave bench` with 12,000 transfers/s for 25 s through one gateway without TLS, to 2 shards of 4 at a 50 ms round trip. The three versions ran once, at the same time, on 32 shared cores at a load
average of 37. The CPU time includes the archiver's and the planner's. Only the first build had LTO and full optimization, so its difference to the others is not that of HTTP/2 alone.

| Version | CPU per request | p50 | p99 |
|---|---|---|---|
| HTTP/1.1 | 200 µs | 232 ms | 368 ms |
| HTTP/2, with the [new windows](gateway-flow-control.md) and metrics | 267 µs | 261 ms | 1,561 ms |
| The signatures of calls within 2 ms are verified together | 192 µs | 253 ms | 407 ms |

The second row's p99 was not traced. `perf` divides the last version's time as follows, by symbol:

| Part | Share |
|---|---|
| The clients' threads, with their system calls | 22% |
| Allocation and copying | 15% |
| The kernel, for the HTTP threads | 14% |
| The gateway's own code | 11% |
| Signatures and hashes, which took 28% before batching | 10% |
| axum, tower and header maps | 9% |
| h2 and hyper | 6% |
| tokio, futures and locks | 6% |
| JSON and hexadecimal | 2% |
| Other | 5% |

The profile is flat, so the target needs another structure. Not tried: one thread that owns a connection's streams and a client, with no hand-over per call; and a write route without axum's layers.

## One task per connection

On an idle machine a write cost about 240 µs, and on a busy one less than half of that for each thread's own work. So most of it was threads waking each other, and data that was in another core's cache.
A cached [availability](availability.md) read, which does almost nothing, cost 72 µs. Each row adds to the one above. They are single runs without LTO on a shared machine, at 8,000 writes/s or 50,000 reads/s:

| Change | Write | Read | Load average |
|---|---|---|---|
| None | 236 to 243 µs | 72 µs | 14 |
| A connection polls its HTTP/2 calls itself, and pauses for a timer tick while it has 64 | 177 µs | 45 µs | 15 |
| The changes below | 96 µs | 22 µs | 45, and the load fell behind, which lowers both |

The last changes were not measured one by one:

- A call is polled as soon as hyper starts it, and takes a slot only if it has to wait.
- The guard is a plain function, and one layer checks parameters and limits the time, instead of three of axum's function middlewares. Counters are atomic.
- Responses share a write, where h2 made a system call for each.
- A write on a healthy route waits for its result with one timer. Only after 1 s does it watch for outages, with three more timers and three subscriptions.
- A client's thread with 32 calls runs at most once per millisecond, and gets 64 consecutive requests.
- The first request of a burst is no longer verified alone.

With those and the allocator's thread cache, on 32 otherwise idle cores with LTO, in three alternating runs of `mojave bench` against 2 shards of 4 at a 50 ms round trip:

| Figure | Protocol 4's release, HTTP/1.1 | Now |
|---|---|---|
| CPU per write at 8,000/s | 191, 191, 194 µs | 91, 87, 90 µs |
| Of which the clients' threads | 40 µs | 22 µs |
| p50 and p99 | 228 to 243 ms, 322 to 331 ms | 246 to 254 ms, 326 to 330 ms |
| CPU per read at 50,000/s, beside a sale of 360 requests/s | | 21.9, 21.4, 21.5 µs, of which 7 in the kernel |

So the targets of 80 µs and 20 µs are missed by about a tenth. The median's rise was not traced; the pauses explain at most a few milliseconds, and the validators differ too.
One connection now uses at most one core, so a caller above about 10,000 writes/s or 30,000 reads/s needs several.
Not tried: keeping a connection on one thread, and writing certificates without JSON's scan for escapes. Pausing after a few instant reads was rejected, since it would cap a caller that waits for each group of them.

## What HTTP/2 changed

Connections no longer bound the calls, so streams have a table of their own, and their heads count as buffered bytes. A connection is idle only while it has no call, and an evicted stream leaves it open.

On a loaded machine, a test client with h2's default receive window of 64 KiB closed its connection with `too_many_data_frames` at 1,000 simultaneous responses.
We first blamed small responses, but h2 exempts final frames. By hyper's source, streams get capacity a byte at a time once the window is exhausted. Busy callers need a large window.
