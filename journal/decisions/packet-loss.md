# Real packet loss, and datagrams

This is the first datagram layer. [datagram-streams.md](datagram-streams.md) replaced its parity, its window and its use of TCP as the overflow.

## Problem

Real 0.5% loss raised the median commit from 172 to 319 ms and the p99 of the on-sale to between 2 and 5 s, while the
emulated link showed almost no cost ([many-machines.md](many-machines.md)).

All runs here: three shards on ten machines of 3 cores, 11,250 requests/s, a 50 ms round trip, 1,500-byte packets, 30 s,
one run each. A p99 is that of the second and third window, since the first has the onset of withholding.

## What costs the time

`ss -ti` under load showed **BBR's pacing**. A connection without loss stays in BBR's startup state, with a pacing gain of
2.89, because its sender never fills the window. Loss recovery limits the window, BBR takes that for the link's capacity,
and leaves startup. The busy connections then paced at 340 to 980 kB/s, against 1,700 to 2,400 for those still in startup. A
proposal of 12 kB takes 12 to 35 ms to leave at that rate, in every round, lost packet or not. Retransmission stalls come on top,
and the second copy of each proposal, which was meant to hide them, added half again to the bytes.

## Options

| Option | Result |
|---|---|
| CUBIC or Reno | Measured earlier: a window of 11 to 18 packets, and a far worse tail |
| A shorter minimum RTO | Measured earlier: no change |
| Thin-stream timeouts, quick acknowledgements, a trailing packet | Not tried. They shorten a stall to a round trip at best, and leave the pacing. |
| QUIC | Not tried. It needs a congestion controller of our own anyway, and still retransmits where parity would do. |
| Datagrams that TCP repairs | Designed, not built. Without an acknowledgement per write the repair comes after about 250 ms, which is no sooner than consensus fetches. |
| **Datagrams with parity, and no retransmission** | Below |

| Transport | Loss | Withholding | Commit p50, ms | Request p50 | p99 | Rounds/s | Bytes sent per validator |
|---|---|---|---|---|---|---|---|
| TCP, with copies of proposals | 0.5% | 2 | 245 | 622 | 935, 1,052 | 8 | 2.7 MB/s |
| Datagrams | 0.5% | 2 | 151 | 439 | 653, 645 | 13 | 1.8 MB/s |
| Datagrams | 0.5% | None | 139 | 399 | At most 558 | | |
| Datagrams | None | 2 | 132 | 375 | 448, 451 | 15 | 1.6 MB/s |

94% of all frames took UDP. The last two rows also had a preallocated log.

## The size of a write

A write was at first limited to 52 kB, one segmentation offload. With one committee at 25,000 transfers/s, some vertex in
many rounds is larger and took TCP, and a stalled round makes the next vertices larger still. The limit is now 116 kB.

| Commit p50 / p99, ms | 52 kB | 116 kB |
|---|---|---|
| Emulated 1% loss, 8 cores, 15 s, four alternating runs each | 218 to 234 / 354 to 375 | 143 to 149 / 270 to 295 |
| Real 0.5% loss, 20 s, one run each on different machines | 280 / 731 | 142 / 921 |

The builds also differ by a few unrelated commits. We did not find the cause of the worse p99 in the real run; its p90 was
222 ms against 399. All figures in [earlier-measurements.md](earlier-measurements.md) were measured with 52 kB. Without loss, datagrams change
nothing: 155 / 272 and 146 / 259 with them, 154 / 262 and 149 / 256 without.

## Design choices

- **The protocols already tolerate loss, duplication and reordering**, and the simulator tests that. So the path needs
  no acknowledgement per packet and keeps no copy of what it sent.
- **Parity, not copies.** A write of six fragments is lost 3% of the time without parity, and 0.05% with a seventh. For a
  single fragment the parity is a copy. A network without loss sends none.
- **All packets of a write have one size**, so one `sendmsg` with segmentation offload sends them, and on loopback one
  buffer carries them. One `recvmmsg` replaces a read per connection. We did not measure that CPU gain by itself.
- **TCP is the overflow.** Whatever exceeds the window takes a stream with the kernel's congestion control, so the window
  can be crude, and a blocked port needs no configuration.
- **Clients stay on TCP.** A reply refers to a certificate that was sent earlier on its connection, and a UDP reply to an
  unauthenticated peer needs a defence against reflection.
