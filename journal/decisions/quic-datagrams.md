# QUIC datagrams in place of our own packets

## Problem

The datagram layer has its own cipher, replay window and congestion control. `quinn-proto` has all three, well tested. We would adopt it unless it is worse
on delay under loss, or by over 10% in CPU.

## The prototype

Commit `67b0025` has it, and the next removes it. It sends the same blocks with the same parity as QUIC datagrams, through the same sockets and link emulation.
It has no repair, order or fallback, while the endpoint that it is compared with has all of them. Its initial window is ours at that time, 512 KiB, and it acknowledges every 33rd packet.

Ten validators, a 50 ms round trip, 0.5% loss, 6 s. Each cell has three runs. The four variants ran at the same time, on a machine that other work overloaded, which shows in the p99 of the largest frames.

| Traffic to 9 peers | Transport | CPU per frame, µs | Packets per frame | p99, ms |
|---|---|---|---|---|
| 110 bytes, 17/s, one sender | Ours | 87, 86, 90 | 2.2 | 29, 26, 27 |
| | QUIC, fixed window | 152, 181, 165 | 2.9 to 3.0 | 26, 26, 26 |
| 300 bytes, 59/s, ten senders | Ours | 55, 53, 47 | 2.0 | 30, 27, 28 |
| | QUIC, fixed window | 69, 55, 57 | 2.0 | 31, 28, 28 |
| 100 kB, 2 MB/s, two senders | Ours | 540, 550, 716 | 83 to 84 | 36, 33, 46 |
| | QUIC, fixed window | 682, 731, 851 | 83 to 84 | 45, 35, 52 |
| | QUIC, BBR | 943, 1,078, 1,269 | 84 | 280, 308, 290 |
| | QUIC, CUBIC | | | About 4,000; a third delivered |
| 600 kB, 4 MB/s, one sender | Ours | 3,284, 4,179, 4,530 | 486 to 497 | 256, 167, 117 |
| | QUIC, fixed window | 4,706, 4,389, 4,903 | 487 to 490 | 164, 132, 71 |
| | QUIC, BBR | 4,848, 6,198, 5,291 | 489 to 492 | 546, 417, 389 |
| | QUIC, CUBIC | | | Over 4,000; a fifth delivered |

The fixed window is 4 MiB with no congestion control, which is QUIC's best case and not one that could ship. It beats our p99 for 600 kB. The first such frame
waited a round trip for our initial window, which has since been raised.

## Decision

We keep our own packets.

- With the library's controllers, the p99 of 100 kB frames is six times ours or more. So the congestion control would remain ours.
- With no controller at all, CPU is about 90% higher on one-directional paths, which are most paths, and 5 to 45% higher on the others. The one-directional paths also send a third more packets, all acknowledgements.
- The library does not tell which datagrams arrived, so repair would still need our reports. It packs a small datagram and its parity into one packet unless each is transmitted by itself, and it has one queue, so votes could not pass a large frame without a queue of ours in front.
- Each connection would need a second TLS handshake.

It would replace `cipher.rs` and part of `prober.rs`, about 200 lines.
