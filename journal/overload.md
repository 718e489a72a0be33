# Goodput under overload

## Problem

`one-committee-peak.toml` ramps one committee to 600,000 requests/s. It settled 229,000/s in its best window, and then fell to
166,000, 116,000 and 71,000/s, with some seconds at zero. Admission worked as designed: validator memory stayed at 1.2 GiB, and the
excess got retry hints.

The collapse was in the clients. Each refused request retried on its own timer, so 4.8 million waiting requests meant millions of
refusals per second, which left the generator no time for new work. The requests that did get through were the oldest, and reached their
60 s timeout on the way. Old ids also cost validators more, since their records are no longer all in memory.

## Options

| Option | Verdict |
|---|---|
| A longer backoff | Retries still grow with the backlog. Not built. |
| A window of requests in flight per shard | Every path that ends a request must return its slot. Not built. |
| **A queue per shard that answers release, newest first** | Chosen. It needs no count, and is inactive without overload. |

The queue starts only after f+1 refusals of one request, so liars cannot start it. A congested channel has a longer retry hint and
bypasses it, or the requests to one dead shard would use up the releases of all others.

## Result

`overload.toml`, one run: a committee on 2 CPUs, offered 90,000/s for 10 s, about three times its capacity.

| Window | Offered/s | Settled/s | p99 of that window's requests |
|---|---|---|---|
| Before | 5,000 | 4,868 | 381 ms |
| Overload | 89,819 | 26,380 | Some time out |
| The next three | 5,000 | 21,114, 24,411, 20,198 | 2.8, 1.9, 4.1 s |
| The last two | 5,000 | 10,901, 12,001 | 3.4, 3.6 s |

There were 0.5 refusals per request; an earlier, different overload run without the queue had 7.7. The peak workload was not repeated.

Two things remain. Clients keep the committee saturated until their backlog is gone, so new requests wait in the validators for up to
the congestion delay, and latency does not return to normal within 10 s. And goodput halves once the backlog is over 30 s old, the age at
which records leave memory; we suspect the resulting store reads on the protocol thread, which the peak run's profile showed.
