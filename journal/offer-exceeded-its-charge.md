# Requests for an offer cost more than their sender was charged

**Found by** a profile of a correct validator, in an attempt to reproduce the [stalls under `collude`](earlier-measurements.md).

**Symptom.** Two of seven validators colluded for 540 s, at 2,000 transfers/s. The machine was so busy that a protocol thread got about a quarter of a core.
The p99 rose above 10 s five times, up to 35 s. In one of two profiles of slow periods, 57% of the validator's samples were in ordered maps and the code of state sync, and the other was similar.

**Cause.** For each `GetOffer`, `ChangeHistory::list_changes_since` put both ends of every changed table into a `BTreeMap`. With 4,096 buckets that took 3.1 ms of CPU time for 2 tables each,
and 10.2 ms for 10, in a copy of that code on the same machine. The sender was charged 2 ms, so a flood could take 1.5 to 5 times the third of a core that peers share. The simulator counts no time for this work, and its shards have few buckets with rows.

**Fix.** The ranges already ascend, so they are merged in one pass. That takes 0.10 and 0.27 ms, and the charge is unchanged.

**Cost.** None.

**Test.** `changes_are_merged_across_tables_and_partitions` checks the result. No test checks the CPU time.
