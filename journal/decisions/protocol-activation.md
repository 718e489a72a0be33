# Activating a protocol version

## Problem

Rules could not change on a running network. Shards execute independently, so a message of new rules could reach a shard that still
runs the old ones. That shard skipped what it could not decode and acknowledged it, which destroys the money in a receipt.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When do rules change? | At an epoch boundary. Markers already give a consistent cut. | At a ledger time: the shards' times differ. |
| What does the marker carry? | The whole configuration, in a new variant that is sent only when it changes. 1,024 revocations take 41 kB of a 128 KiB segment. | A field in every marker: it changes the bytes of protocol 1. |
| Are reports and the new plans valid under protocol 1? | Yes. No honest validator of 0.1.0 ever ordered one, so replay is unchanged. | The first guess was to gate every new variant by version. Then nothing could activate protocol 2. |
| Does a plan wait for support? | No, it is rejected. | A pending activation would fire at a time that the operator did not choose. |
| How far does the override go? | f per committee | Any number: f+1 halted validators stop the shard. |
| Where is the new state? | In a second row, absent until it differs from genesis | A new version of the existing row: it needs a migration, and unpins the rows of protocol 1. |

A faulty validator can change its report in every commit. Forwarding each change would fill the channel while the control shard is down,
so a shard waits for the acknowledgement of the previous message: 98 changes make 1 segment.
