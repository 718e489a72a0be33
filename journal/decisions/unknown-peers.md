# Connections from unknown keys

## Problem

The transport closed every connection whose key it did not list. Two kinds of validator were then cut off for good:

- One that was away while all the members that it knew were replaced. It could dial nobody, and refused the successors that dialed it. On real processes, payments between two shards had no outcome until a restart with a new `genesis.json`. Seed 101350 showed the same for one member.
- A replaced member or a retired shard. It no longer heard of revocations, and served its blocks to revoked credentials.

## Options

Only the chosen ones were built, so the others have no numbers.

| For missed handovers | Verdict |
|---|---|
| Read `genesis.json` again while running | It needs an operator to act on a host that looks healthy. |
| Read them from the archive | The archive is optional, and may lag. |
| Take them from clients | A client that has the handovers need not connect to this shard, and released clients send none. |
| **Take them from any key that dials** | The successors already retry until each validator has confirmed their handover, and a handover verifies by itself. It needs no new message, so only the stale validator needs this release. |

| For revocations | Verdict |
|---|---|
| Exit at the retirement, or serve only archivers | An indexer needs the block that reports the drain, which exists only from that moment. Archivers' credentials are revoked too. |
| Keep the channel from shard 0 open | It would grow without a bound once the hosts are stopped, and does nothing for a replaced member. |
| Let `credential revoke` tell them | It misses a validator that is down at that time. |
| **Ask shard 0 over the same connection** | A report can only refuse a client, and f+1 must agree, so no f validators lock a client out or let one in. |

## Limits on a stranger

Anyone who knows the network id can open such a connection, as anyone could already start a handshake. Its frames reach only the decoder of handovers. All such connections share 256 slots, 8 MiB of buffers and the clients' read budget, and a flood from one address displaces only itself.
An invalid handover closes the connection, so each failed verification costs the peer a handshake. Only a former member's key gets handovers or a report, at most twice a second.

The simulator has no transport. It copies the sender's handovers when it refuses a frame of their gossip, so its cases show what the validator then does, and the script `stopped_shard_misses_all_handovers` shows the exchange.
