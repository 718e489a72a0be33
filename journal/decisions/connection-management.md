# Who dials, and who is evicted

No option here was benchmarked against another; the choice was by failure cases, which `crates/network/tests` reproduces.

## One connection per pair and lane

| Option | Objection |
|---|---|
| One connection per direction | Twice the sockets, and no data for acknowledgements to ride on |
| Only the lower id dials | The higher id cannot dial lazily, and after its restart it waits for the other's backoff |
| Both dial, and the loser is closed | Frames already written to the loser are lost, at every start of a network |
| **Both dial, and the loser stays open to receive** | Up to twice the descriptors, and frames can be reordered once |

A second connection can also mean that the peer has restarted and the first is half-open. I first planned to send a random
process id to tell the two cases apart, which needs a message after the handshake. Age and direction are enough: only a connection
in the opposite direction, completed within a handshake of the other, is simultaneous. With the lane and the network id in the ALPN
name, validators have no handshake beyond TLS.

Half-open connections are left to TCP keepalive and `TCP_USER_TIMEOUT`. Application pings would wake 160 idle processes.

## Limits without crowding out

A connection's owner is unknown until its handshake ends, so a plain limit lets anyone block validators. Refusing new
connections at the limit also lets idle ones keep their slots forever. The endpoint therefore always accepts, and evicts the least
recently active connection of the address with the most. Authenticated validators and own dials count against nothing.

Limits per connection do not bound memory usefully: 4,096 clients with 32 MiB each are 128 GiB. Dropping frames at a shared
limit would let one slow reader starve all others. So each class has a total, and the connection with the most bytes is closed.

Known gap: handshakes from more addresses than the limit, within one round trip, evict a validator's inbound handshake.
The dial in the other direction still succeeds unless both ends are flooded.

## The rules in release 0.2.0

- Either end may dial, and the connection carries both directions. If both dial at once, both send on the connection
  that the lower validator id dialed, and the other stays open and idle. Any later connection replaces the old one.
- A validator dials its committee and its relay peers at start, and any other validator on the first frame for it.
  Frames wait for the dial and are dropped if it fails. The backoff between dials is at most 250 ms.
- Host names are resolved on other threads at each dial, so a changed DNS record takes effect on reconnection.
- A dial keeps its oldest attempt while it starts another every 5 s, so it succeeds on a slow path and soon after an outage.
- The kernel detects a dead peer, by keepalive probes or unacknowledged data. An idle process does not wake.
  [timeouts.md](../../docs/timeouts.md) lists every timeout.
- TCP retransmits at least once per second, or per 4 round trips, so traffic resumes that soon after an outage. A kernel before Linux 6.15
  cannot limit that. There a connection is dialed again when its peer answers over UDP while TCP still waits.
- A timeout or a misconfiguration is logged as `no connection` at once, and a refused connection after 15 s. The warning
  repeats at doubling intervals of up to 16 minutes.
- Sockets request BBR congestion control, and keep the system's default if the kernel refuses it. Above a round trip of 2 s they use CUBIC.
