# A stalled move's deltas filled their channel without bound

**Found by** the tester of moves and the planner.

**Symptom.** With shard 0 down, and the destination stopped after `Ready`, the source's database grew with every request to the bucket, past the backlog limit.

**Cause.** After `Ready` each changed row is a `Delta` in the channel. The limit refused only requests whose counterparty is behind that channel.

**Fix.** From protocol 4 the source broadcasts `DeltaCongestion` when that channel passes the limit, and all shards refuse requests from and to the bucket. Acknowledgements, an abort or the handoff end it.
`MoveCongested` could not serve: the destination sends it for the same move, and two senders' messages have no common order.

**Cost.** The bucket is unavailable while that channel is over the limit (16 MiB by default), whichever traffic has filled it.

**Tests.** `deltas_for_a_stopped_destination_are_bounded_by_the_backlog_limit` and `acknowledged_deltas_end_the_refusals_while_the_control_shard_is_down`.
