# A restore failed under delay, and a repeated plan reported another one's outcome

**Found by** two testers, both models, on real processes.

| How it showed | Cause |
|---|---|
| At a one-way delay of 3 s, every host printed "Restored", and the plan failed with "its host has stopped answering". | Each poll had a new call id and 5 s, so every reply was late. The host exited 200 ms after its first final reply. |
| A plan was killed and started again while the hosts installed the first one. It reported restore 2, and all hosts had restore 1. Payments then executed, but no client accepted them. | A host kept the first plan, and its outcome named none. |
| By reading: a disconnection that lost `Install` made the plan poll forever, and one during a download failed the plan. | Each request was sent once. |

## Fix

All calls go through `HostCalls::call_host`, which keeps one call id, repeats after a disconnection, and ends only when the host has had no connection for a minute. Every request is idempotent.
`Install` is also the poll, so an outcome belongs to the signature that asks for it. A host that has accepted a plan gives no summary, so a second plan fails before it writes anything.
The host exits after `Acknowledge`, or 10 s after the plan's connection has closed.

The wait for hosts that may be missing now starts at the last host's arrival. It began at the plan's start, so under delay the slowest host counted as missing.

A paused host now blocks the plan until the operator interrupts it, where it took 10 minutes to fail. The plan names that host after a minute.

## Test

`host_reports_only_the_outcome_of_its_own_plan_until_that_is_acknowledged`.
