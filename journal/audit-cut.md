# How the audit finds a consistent cut

**Problem.** Each header satisfies `held + parked + sent - received = the shard's genesis money` by itself. The sum over
shards therefore balances on any set of headers, consistent or not, and proves little. A useful audit must show that what
the headers call in flight is real.

| Option | Why not |
|---|---|
| Wait for an epoch boundary | There is none unless a bucket moves |
| Read all shards twice and require equal heights | It never succeeds under load |
| Compare channel cursors | It proves the cut consistent, but says nothing about which requests the value belongs to, and needs a new query |

**Choice.** Read all headers at once, and add up the entries of the recent certified blocks per request. The requests with
a non-zero net must equal the headers' value in flight exactly. The blocks just after the cut show whether a receipt inside
it has its cause outside. Such a cut, or one with a bucket between its owners, is discarded and read again rather than
repaired: the reads are closer together than one cross-shard hop, so it should be rare. Only this option was built.

On 4 shards at 9,000 transfers/s and a 50 ms round trip, six of six audits balanced, with 0 to 3,907 requests in flight. The
first took 0.6 s.

**Limits.** A refund of a ticket whose face price is 0 looks like a returned ticket until its last hop, so a cut during that
hop does not add up and is read again. Value that has been in flight for longer than validators keep blocks cannot be
itemized, and the audit then fails.
