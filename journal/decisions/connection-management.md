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
