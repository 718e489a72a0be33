# A plan hung on a host of release 0.2.0

**Found by** a tester of the operator's tools, a model, on real processes.

**Symptom.** In a restore during an upgrade, the other hosts installed the plan, which then waited for that host's replay for good.

**Cause.** The messages of the installation had changed since 0.2.0, and the summary had not. The plan dropped the replies that it could not decode.

**Fix.** The summary has a new tag. A plan names the hosts that send the old one, and fails before it changes anything. A plan of 0.2.0 keeps waiting for newer hosts, and changes nothing either.
Speaking both formats was not built, since a host of 0.2.0 gives no approval and checks no cut.

**Test.** `plan_changes_nothing_while_a_host_has_the_restore_of_an_earlier_release`.
