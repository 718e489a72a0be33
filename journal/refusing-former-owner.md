# A former owner that refused the credential made a moved account unreadable

**Found by** the tester of the clients' fixes.

**Symptom.** The account was on a healthy shard, but every `account show` and every read of a new gateway failed.

**Cause.** The call went to the owner in genesis, and the refusal failed it before any timeout refreshed the routes.

**Fix.** A refusal starts a route refresh on the other shards. A submission or a read of an account fails only if it still waits for the refusing shard after the timeout of a status call.

**Cost.** With several shards, such calls report an invalid credential 2 s later, so a gateway request with a shorter `timeout_ms` times out instead. A batch of 100 duplicates took 14 s to fail, instead of 0.5 s. If the refresh takes longer, the call fails and a later one succeeds.

**Test.** `read_follows_an_account_that_left_a_refusing_shard`.

**Later fixes.** [Batches](batch-fails-at-refusing-former-owner.md) and [repeated waits](refused-credential-times-out-under-load.md).
