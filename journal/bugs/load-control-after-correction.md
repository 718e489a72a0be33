# Load control stopped while ledger time stood still

**Found by** a search for the other uses of ledger time as a timer.

**Symptom.** In tests of execution and of the planner, a shard whose fast clocks had been corrected sent no load report. If that was shard 0, reports and cooldowns never expired, the sales of other
shards were not forecast, and the planner proposed no move.

**Cause.** All of them measured time in ledger time.

**Fix.** From protocol 4, whenever the [shard timer](residue-unsealed-after-correction.md) advances alone, the load interval, the reports and the moves are dated earlier by as much. So the
released control view, whose times are ledger times, stays right for its readers. Forecasts follow the commits' timestamps, and the planner follows its own clock while only the loads change.

**Cost.** Shard 0 copies its control state in each such commit. The timer still stands for the last 10 s of a correction.

**Not changed.** A stale seal is abandoned by ledger time, because no record expires while that stands still. The caches of versions and records have limits of size besides those of age. A plan's expiry is a ledger time,
and its number makes it stale.

**Tests.** Those in `shard_timer.rs` of `mojave-execution`, and `step_is_spread_while_ledger_time_stands_still`.
