# Sharing HTTP calls among concurrent submissions

## Problem

A checkout calls `submit`, which made one HTTP call: 255 to 288/s from 128 Python threads, at 4.1 to 4.5 ms of CPU each,
and 635 to 1,036/s in Node.js, at 1.7 to 2.0 ms. Batches cost about 0.1 ms per request.

All figures are from 2 shards of 4 validators without delay, on 32 virtual cores at a load of 20 to 60 from other work.
Equal runs differed by up to a factor of two, so only large differences count.

## Design

- **Results are streamed.** A plain batch answers when its slowest request does, so one purchase on a stalled shard would
  hold every transfer beside it for 10 s. Answering early and resending the rest would repeat their work in the gateway.
  A WebSocket needs a dependency in each SDK and the proxy's consent. Lines of JSON, negotiated by `Accept`, need neither,
  and an older gateway's answer is simply a stream of one line.
- **No fixed delay and no fixed number of calls.** A delay taxes a call that is alone. With n calls at most, a request waits
  for 1/n of the ledger's latency, and n stalled calls block everything. So calls are 1 ms apart per open call: about 20
  calls at a latency of 400 ms, and 100 while a shard is down for 10 s.
- **Retries, timeouts and `saved` belong to a request,** not to its batch. A request that is too long to be valid gets its own
  call, since the gateway would refuse the whole body.
- **Python's logic is asynchronous only.** `Ledger` runs it on one background loop per process.

With these, Node.js reached 8,300 to 12,900/s and asyncio 6,100 to 7,400/s, in runs that alternated with the old code.

## Python threads

The work is 100 µs, as with asyncio. The rest is passing the GIL between cores. From 1,000 threads:

| Variant | Requests/s | Context switches per request |
|---|---|---|
| The loop wakes every thread whose result has arrived | 2,320 and 2,549 | 6.4 |
| Each woken thread wakes the next | 2,799 and 3,045 | 3.5 |
| Also without `os.urandom` per id, which releases the GIL | 3,290 and 3,427 | 3.0 |
| Also signing without releasing the GIL, through ctypes; not kept | 2,971 and 3,363 | 2.5 |

Once the loop was no longer starved of the GIL, it made 1,100 calls for 12,000 requests, and the rate fell to 1,250/s.
Two changes repaired that:

- A call cost 5 ms of CPU in httpx's asynchronous client when it was alone, partly for a failing import on every call, and
  2.4 ms in aiohttp, both including the certificate. httpx also needed a client per connection, since its pool scans all of them.
- Calls are up to 25 ms further apart in proportion to the process's CPU use. With aiohttp, a fixed 25 ms gave 3,026 and
  3,650/s, against 1,700 to 2,000/s.

In six runs, the final code gave 2,600 to 3,200/s from threads, which misses the aim of 4,000/s, 5,800 to 7,800/s with asyncio,
and 6,400 to 10,100/s in Node.js, where one run was below the aim of 8,000/s. A quiet machine was not available.

## The cost is the change of core

With warm caches, signing takes 25 µs and verifying 16. From 1,000 threads a request took 260 to 490 µs, and more when more cores were idle. Pinned to one core it took
141 to 196 µs, at 4,100 to 6,400/s. We tried twice to keep a single thread running, by waking the next one only just before a thread blocks again:

| Fallback for threads that make no further call | CPU per request | Context switches | The chain, run alternately |
|---|---|---|---|
| The chain, after 2 ms without a call | 482 and 560 µs | 3.7 and 3.9 | 486 and 549 µs; 3.7 |
| Wake twice as many while the process is idle | 552 and 585 µs | 3.3 and 3.5 | 465 µs; 3.6 |

Neither gained anything, so neither was kept. A library should not set its caller's CPU affinity, so the documentation recommends it instead.
