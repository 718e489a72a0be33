# Load reports filled the channel to a stopped shard 0

**Found by** the tester of moves, channels and sealed records.

**Symptom.** Without any payment to shard 0, its channel grew past the backlog limit, and the first payment to it was refused.

**Cause.** A busy shard sent a report every second, whatever the backlog.

**Fix.** From protocol 4 a report is dropped while the channel is over half of its limit. The next one replaces it.

**Cost.** While that many receipts wait for a running shard 0, the planner gets no load of their source. Protocol 6 [removes that cost](backlog-dropped-load-reports.md).

**Test.** `load_reports_do_not_fill_the_channel_to_a_stopped_control_shard`
