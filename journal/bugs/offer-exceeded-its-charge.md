# Requests for an offer cost more than their sender was charged

**Found by** a profile of a correct validator, in an attempt to reproduce the [stalls under `collude`](../decisions/earlier-measurements.md).

**Symptom.** Two of seven validators colluded for 540 s, at 2,000 transfers/s. The machine was so busy that a protocol thread got about a quarter of a core.
The p99 rose above 10 s several times, up to 35 s. In a profile of a slow period, 57% of the validator's samples were in ordered maps and the code of state sync.

**Cause.** For each `GetOffer`, `ChangeHistory::list_changes_since` put both ends of every changed table into a `BTreeMap`. With 4,096 buckets that took 3.1 ms of CPU time for 2 tables each,
and 10.2 ms for 10, in a copy of that code on the same machine. The sender was charged 2 ms, so a flood could take 1.5 to 5 times the third of a core that peers share. The simulator counts no time for this work.

**Fix.** The ranges already ascend, so they are merged in one pass. That takes 0.10 and 0.27 ms, and the charge is unchanged.
The same run then had a p99 of 2.4 s instead of 31.6 s, and 4.2 s instead of 35.6 s in its worst window. That is one run each, at load averages of about 150 to 190 and 100 to 190.
[Further runs](../decisions/reports-without-a-fix.md#stalls-and-slow-recoveries) followed. Whether the two earlier stalls had this cause is unknown.

**Cost.** None.

**Tests.** `changes_of_an_offer_allocate_only_their_result`, `changes_are_merged_across_tables_and_partitions`.
