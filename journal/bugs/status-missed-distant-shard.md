# `status` reported a healthy distant shard as silent

**Found by** the tester of the fixes of moves and time.

**Symptom.** With one shard near and another at a round trip of 3 s, `status` showed 0/4 for the second and exited with 1. `plan spread --preview` and `protocol show` missed it too.

**Cause.** A command waited for the first answer of any shard. Only that shard's round trip was then measured, so the status calls ended after 2 s, during the other shard's handshakes.

**Fix.** If timeouts leave a committee without a quorum of answers, the command waits for its first answer, up to the call timeout, and asks again.

**Cost.** A shard of which no validator answers, and not all refuse the connection, delays these commands by 30 s or `--timeout` instead of 2 s. One that lacks only a quorum adds 2 s.

**Test.** `status_waits_for_a_shard_that_answers_later_than_another`.
