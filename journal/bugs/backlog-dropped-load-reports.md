# An overloaded shard sent no load reports

**Found by** a tester of overload, a model, as a lead: a sale with fees and `max_channel_backlog_bytes = 131072` got no plan in one of three runs. In two traces of the planner's views on a saturated machine,
the hot shard had no load for up to 11 s at a time while its validators answered. The traces do not show the channel, so they do not rule out that its execution had stalled.

**Cause.** [From protocol 4](load-reports-fill-channel.md), a shard drops its reports while its channel to shard 0 is half full, so that they do not fill the channel to a stopped shard. A sale's fees and
replies keep it that full with a running shard 0 too, so the planner lost the shard that needed a plan.

**Fix.** In protocol 6, under `reports_inflows`, such a shard still reports in a commit that brings a new acknowledgement of shard 0, at most every 2 intervals. Without an acknowledgement for 8 intervals, the
report is dropped as before. It needs no new state. Reports still queue behind the backlog, and inflow reports are still dropped.

**Cost.** One report per second on a channel that is already behind, of about 14 bytes per bucket. Protocols 4 and 5 keep the bug.

**Test.** `load_is_reported_while_receipts_keep_the_channel_to_the_control_shard_half_full` sees no load under protocol 5 and the true one under protocol 6.
`load_reports_do_not_fill_the_channel_to_a_stopped_control_shard` now runs under protocol 6 too.
