# `status` beside one host reported healthy shards as without a quorum

**Found by** the tester of clients.

**Symptom.** With one validator of each shard near and three at a round trip of 3 s, `status` showed 1/4 and exited with 1 after 4 s, whatever its `--timeout`. `plan` and `protocol` ask in the same way.

**Cause.** After timeouts, a command waited for one answer of the committee and asked once more. The near validator gave that answer before any long round trip was measured.

**Fix.** It asks again for as long as timeouts leave a committee without a quorum of answers, up to the call timeout.

**Cost.** A shard with more than f validators that neither answer nor refuse the connection delays these commands by 30 s or `--timeout`, instead of 4 s.

**Test.** `status_waits_for_a_quorum_that_answers_later_than_one_member`.
