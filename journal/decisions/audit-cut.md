# How the audit finds a consistent cut

**Problem.** Each header satisfies `held + parked + sent - received = the shard's genesis money` by itself. The sum over
shards therefore balances on any set of headers, consistent or not, and proves little. A useful audit must show that what
the headers call in flight is real.

| Option | Why not |
|---|---|
| Wait for an epoch boundary | There is none unless a bucket moves |
| Read all shards twice and require equal heights | It never succeeds under load |
| Compare channel cursors | It proves the cut consistent, but says nothing about which requests the value belongs to, and needs a new query |
| Add up the entries before the cut per request | The blocks that are read start at a different point on each shard, and only clocks could tell which requests they hold whole |

**Choice.** Read all headers, and raise the cut until it holds the cause of each of its entries. A receipt is in flight at the cut if it is
applied after it and its cause is not, and its entry gives its exact value. These receipts must equal the headers' value in flight.
The blocks before the cut are searched only for value that does not arrive.

**Limit.** No block shows value that a stalled channel has held since before the oldest one. It is [compared with the stored segments](../bugs/audit-passed-lost-receipt.md), but not listed by request.

Superseded by [the audit from segments](audit-from-segments.md).
