# A stopping gateway left new connections waiting, and reset them

**Found by** a tester of the fixes, a model.

**Symptom.** After SIGTERM, a gateway with a call in progress took new connections for 2 s, answered none and then reset them. Release 0.2.0 refused them at once, so that a load balancer could go on.

**Cause.** To [follow a change of shards](gateway-restarted-for-added-shard.md), `Gateway` keeps a copy of its socket for a successor. It dropped that only after the drain.

**Fix.** It drops the copy first. A successor has its own, so it still refuses nothing.

**Cost.** None.

**Test.** `stopping_gateway_accepts_connections` in `tests/bugs`, which also checks that a gateway on port 0 keeps its port when a shard is added
