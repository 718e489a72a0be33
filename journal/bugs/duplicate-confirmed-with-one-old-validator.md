# One validator of an older release made a command confirm an unapplied duplicate

**Found by** a tester of the fixes, a model.

**Symptom.** Under protocol 5, three of four validators ran this release, one of them 200 ms away. `mojave transfer` answered `duplicate_reference` to a duplicate whose reference another operation had claimed.

**Cause.** The client asked for the claim's operation only if the first 2f+1 reports all supported protocol 6, and the old validator's was among them. The gateway had the same rule for the reports in its sample, so it failed likewise at its start or while an upgraded validator was down.

**Fix.** Both use `select_query_protocol`: the older query needs f+1 reports of an older release. A read needs only f+1 equal answers, so two upgraded validators of four can answer it. Without reports, the newer query is sent.

**Cost.** If a faulty validator reports protocol 6 and withholds its answer while f others are old, the confirmation can time out, and the caller resends.

**Test.** `query_protocol_is_an_older_one_only_after_f_plus_one_reports_of_it`. The tester's script needs the executable of 0.2.0, so it is not in `tests/bugs`.
