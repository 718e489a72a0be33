# A hot shard that did not recover from a pause

**Found by** the benchmark workloads.

**Symptom.** One shard took 60,000 credits/s at a p99 of 0.4 s. After a pause of 4 s it settled about 20,000/s for as long as the load lasted, and 664,882 of
3.6 million requests timed out. A cold start at 100,000/s collapsed likewise, and `hot-account.toml` on 8 vCPUs had a p99 of 6 to 17 s.

**Cause.** The client watches each credit on the recipient's shard. Every watch waited in the query queue, in order of arrival, before it was registered.
One that was registered before its entry cost 1 µs there. One that was late cost a search of its block and a reply of its own, or 50 µs for an ordered proof.
Once the queue was longer than a payment's latency, it made every new watch late. A validator then served as few as 10,000 watches/s, fewer than arrived.
Two things added to that:

- The client resent a waiting watch to the other validators, and each ordered the same proof.
- A watch whose entry was executed and not yet certified ordered a proof too.

The relay had no part in it, and the client needed no change.

**Fix.** A watch is looked up in the caches and registered when it arrives. Only a late one, or one that needs the disk, is also queued, and its turn is skipped if
it has been answered meanwhile. A final record in an uncertified block does not make a watch late.

These are runs of `mojave bench` on 32 vCPUs of an AMD EPYC, one each unless stated. Each passed its check with nothing unresolved.

| Workload | Result |
|---|---|
| `hot-shard-pause.toml`, two runs | The p99 is back under 0.4 s within 3 and 6 s of the end of the pause |
| The same with committees of 10, of which 4 pause | Back under 0.5 s within 5 s. Later windows had up to 1.0 s, at up to 79% I/O pressure. |
| Committees of 4 with a pause of 20 s, for 80 s | Within 14 s |
| `hot-shard-credits.toml` | A worst-window p99 of 416 ms |
| `aged-on-sale.toml` | A worst-window p99 of 1.3 s, in the first window |
| `hot-account.toml` under `taskset -c 0-7` | A worst-window p99 of 709 ms |

`on-sale.toml` also passed with nothing unresolved, but its latency is not settled. Its worst-window p99 was 16 s against 6.9 s at `b705c03`, in one run each on a
machine without AVX-512 IFMA whose I/O pressure reached 98% in both. It was 43 s in a run in which the CPUs waited for their host.

Two related reports remain. In `overload.toml` 742,812 requests timed out, while the committee used 1.7 to 2.0 of its 2 CPUs, so it had no idle capacity. In
`rebalance-step.toml` moves still took 4 to 6 s, and the slowest request 6.7 s.

**Cost.** The look-up on arrival is outside the budget for queries, like the checks of a submission. Queued watches count toward the limit on a connection's watches.

**Tests.** `crates/simulator/tests/simulator/late_watches.rs` counts ordered proofs. Without the fix, 200 new requests behind a backlog needed 200, and now none.
The resends of 30,000 late watches needed 115,687 while no turn was skipped, and now need 39,262.

**Second reading.** The limit of 45,000 proofs lies between those counts. One validator that skipped no turn would add up to 22,500, which exceeds it.
