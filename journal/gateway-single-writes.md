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

## What HTTP/2 changed

Connections no longer bound the calls, so streams have a table of their own, and their heads count as buffered bytes. A connection is idle only while it has no call, and an evicted stream leaves it open.

On a loaded machine, a test client with h2's default receive window of 64 KiB closed its connection with `too_many_data_frames` at 1,000 simultaneous responses.
We first blamed small responses, but h2 exempts final frames. By hyper's source, streams get capacity a byte at a time once the window is exhausted. Busy callers need a large window.
