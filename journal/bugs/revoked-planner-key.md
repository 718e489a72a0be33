# A revoked planner key still signed plans

**Found** by the tester of upgrades and deployment. Over a connection with an ordinary credential, a plan of the revoked key aborted the operator's move.

**Cause.** Only connections were checked against the revocations, and a plan may have another key than its connection.

**Fix.** Validators drop a submitted plan of a revoked key, under any protocol. In protocol 4 the control shard ignores it too, so a faulty validator cannot order it.
It gets no verdict, because those would displace the verdicts of other plans.

**Cost.** None.

**Test.** `plans_of_a_revoked_planner_key_are_ignored_from_protocol_4_on` and `plan_of_a_revoked_planner_key_is_not_admitted_before_protocol_4`.
