# Recovery from a partition

## Problem

On real machines, three validators stayed frozen for 17 to 21 s after a one-way partition of 22 s had healed. An injected partition never showed it, because it drops frames and not packets.

## Cause

`scripts/test-partition` drops real packets. Its first run, one partition of 22 s, recovered in 1 s and seemed to clear TCP. That partition outlasts the dead-peer timeout of 16 s,
so the connections close and are dialed again. The stall needs a connection that **survives**: one partition of 10 s, or a second of 22 s, after the first has doubled the timeout.
The kernel's retransmissions are then up to as far apart as the partition was long. Datagram probes also backed off to 16 s.

## Options

| Option | Result |
|---|---|
| A shorter dead-peer timeout | Not tried. It must grow under long delay, which brings the stall back. |
| **`TCP_RTO_MAX_MS` of 1 s, or 4 round trips** | Below. It loses no frame, but needs Linux 6.15. |
| **Dial again when a datagram probe is answered while TCP's timeout is above 2 s** | With the first option disabled, execution caught up in 1.1 to 2.0 s after 13 of 14 partitions, and once in 3.9 s. It needs UDP, and drops the queued frames. |

Both are in use, and probes of a closed path are now at most 1 s apart. Seconds after partitions of 10, 22, 22 and 24 s in a row:

| | Dropped | Traffic resumed | Execution caught up |
|---|---|---|---|
| `0128b03` | Inbound | 7.5, 1.1, 12.5, 10.2 | 8.2, 11.9, 13.5, 19.6 |
| | Outbound | 7.7, 11.8, 11.5, 8.0 | 8.3, 12.0, 11.8, 12.0 |
| After | Inbound | 0.6, 0.8, 0.8, 0.5 | 1.1, 1.4, 1.2, 1.2 |
| | Outbound | 0.9, 0.9, 0.6, 0.3 | 1.1, 1.4, 1.3, 0.9 |

## What remains

An earlier build with the same TCP changes, on a far more overloaded machine, took over 2 s to catch up after 9 of 19 outbound partitions, and 10.3 or 10.4 s after three of them. In the one log that we read, the validator
started a state sync when its 10 s timer for stalled execution expired. We did not find out why it could not fetch the missing commits.

It did not recur with protocol 4. After 74 outbound partitions of 3 to 24 s, 64 of them with four networks on two cores, execution caught up within 2.3 s.
