# Datagrams that carry whole streams

## Problem

The first datagram layer ([packet-loss.md](packet-loss.md)) carried small frames between validators, and left the rest to TCP.
At 0.5% real loss and a 50 ms round trip, that had three costs:

- About 7% of requests stalled for 60 to 200 ms behind a lost TCP segment between a client and a validator.
- The window shrank by an eighth per lost packet, and a frame above it took TCP, which BBR paced at under 1 MB/s. A hot shard ran 5 rounds/s instead of 20.
- With one XOR fragment per 8, a write of 8 fragments was lost once in 1,100 times, and nothing repaired it.

## Order and reliability

| Option | Result |
|---|---|
| Unordered writes for clients too | Not built. Each client message would have needed an audit for order, now and after every change. An expired NAT binding would lose calls until their resend, and a proposal could overtake its batch. |
| **The path continues the TCP connection's byte stream** | Every byte has one offset, whichever way it travels. A failed path repeats its unacknowledged bytes over TCP, and the receiver drops duplicates. No code above the transport changed. |

Order brings head-of-line blocking back, but only for the blocks that parity cannot restore: fewer than one in 20,000, for a round trip each.
Votes and signatures are outside the stream, so they pass a large frame, and they still share a packet with a small one.

Blocks are acknowledged when they are delivered, not when they arrive. That one number is also the flow control, and lets a client's blocks wait in the read queue of its TCP connection, under the same limits.

## Parity

Per block of 1,370-byte fragments, on one core:

| Data + parity | `reed-solomon-simd`, encode | Decode | `reed-solomon-erasure` without its C code, encode |
|---|---|---|---|
| 2 + 2 | 0.2 µs | 182 µs | 1.7 µs |
| 6 + 2 | 0.6 µs | 176 µs | 6.7 µs |
| 40 + 4 | 5.4 µs | 196 µs | 76 µs |

A decode has a large fixed cost, but happens only after a loss, so at 0.5% it averages 0.9 µs per packet. That is still less in sum than the other library's encoding of large blocks.
A client can cause a decode with two packets, so its decodes wait for the read queue and count as 32 KiB. The tables take 9 ms and 8 MiB; another thread builds them, and a short command never does.

A block has at most 40 fragments, so that it leaves in one segmentation offload and nothing has to interleave with it. That costs 10% of parity, where 128 fragments would need 5.5%.
A small frame still takes two packets. Nothing less reaches one loss in 20,000 without waiting for later traffic.

## Congestion control

The figures with a bottleneck are from the simulated network of `datagram/tests.rs`.

| Step | Result |
|---|---|
| Count the lost packets beyond 5%, and react at 6 | No reaction that delays 4 MB/s at 0.5% or 3% random loss: the p99 is under 55 and 60 ms, of which 25 is the link |
| Bursts of a quarter window at two windows per round trip, always | 21% of the packets overflowed a bottleneck of 2 MB/s with a 20 ms queue |
| A sixteenth at 1.25, soon after congestion | 6.2%. That is the price of tolerating random loss: a flow that always has a backlog keeps a short queue near the tolerated 5%. |
| React to a round trip above twice the minimum plus 50 ms | An unbounded queue stays at 122 ms |
| An initial window of 512 KiB | The first frame of 600 kB took 78 ms on an emulated link and later ones 31, so it is 768 KiB |
| Grow whenever pacing holds bytes back | Wrong: the window would reach its maximum under any bursty load, and pace nothing. It now grows only while half of it is in flight. |
| No parity while a queue persists | **Worse.** On an emulated link of 20 to 26 Mbit/s, overloaded, the p99 rose from 1.3 to 3.4 s, 10.3 to 12.0 and 11.1 to 18.0. A repair takes a round trip through that queue, and the stream waits. Not kept. |
| Fail a path after 5 repairs of one block | The first burst into a short queue closed the path. Counting only repairs without progress fixed that, but let a peer request repairs without end. The limit is 10 in all. |

Each path has its own window, so a burst to nine peers is nine times one burst. We did not build a pacer for the whole endpoint, since it cannot know the link's rate.

## Clients

- **Reflection.** A client holds the keys, so authenticating its packets proves nothing about their source, and packet numbers are predictable. The probe therefore has a random challenge.
- **Floods.** A second port for clients would have needed new firewall rules and a field in genesis. Two sockets share the one port instead, and six instructions of classic BPF choose by a prefix of the path id.
  A faulty validator, or an observer of the link, knows that prefix and can still flood the validators' socket.
- **Short commands.** A path opens two round trips after its offer, by when a command is nearly done. So a client binds no socket in its first second, unless it calls `connect_all`.
- **Cheap packets with expensive effects.** 1,000 blocks of two 6-byte fragments, one of them parity, took 76 ms to restore, and a validator's were charged to no read limit.
  A report scanned a full window of 30,000 blocks in 15 ms, against 0.06 ms now (one run each, without inlining, on an overloaded machine). Restoring is now paid for by received bytes,
  and the fallback is a repair, which needs no timer and loses nothing.

## Measurements

All are on one machine that other work overloaded (a load average of 40 to 200 on 32 cores), with an emulated link of 50 ms and 0.5% loss. The emulated TCP has no pacing, so the gain for large frames needs real machines.

| Alternating, three runs each | Before | After |
|---|---|---|
| One committee, 5,000 transfers/s, 10 s: p99 of a transfer, ms | 383, 323, 503 | 295, 552, 272 |
| Its p99 minus that of the commit, ms | 123, 129, 159 | 98, 156, 94 |
| Validator CPU per request, without inlining, µs | 430, 405, 404 | 438, 430, 472 |
| Blocks in the run | 130, 145, 141 | 145, 132, 167 |
| `message_cost`, 300 bytes to 9 peers, both builds at once: µs per message | 49, 44, 46 | 50, 48, 52 |
| The same, one build after the other | 52, 53, 55 | 61, 63, 67 |
| System calls that send, per broadcast | 9 | 1 |

So a small message costs more CPU than before, although it takes fewer system calls: most of its cost is a wake-up with cold caches, and the path now has more state to touch.

On an overloaded link of 20 Mbit/s, parity on large frames costs capacity: the p99 was 7.0, 10.3 and 11.1 s, against 4.4, 8.4 and 10.6 before. At 26 Mbit/s it was 1.3 s against 2.3, and at 8 Mbit/s 57 s against 38.

A one-directional path with 17 small frames/s sends 2.2 packets per frame, reports included. An idle path sends nothing, but its TCP connection still has a keepalive probe every 10 s.
