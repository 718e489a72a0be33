# A former owner that refused the credential made a moved account unreadable

**Found by** the tester of the clients' fixes.

**Symptom.** The account was on a healthy shard, but every `account show` and every read of a new gateway failed.

**Cause.** The call went to the owner in genesis, and the refusal failed it before any timeout refreshed the routes.

**Fix.** A refusal starts a route refresh on the other shards. A submission or a read of an account fails only if it still waits for the refusing shard after the timeout of a status call.
That timeout starts when another shard has answered the refresh or refused too. At first it started with the refusal, so a refresh that took over 2 s still failed the call, and the test hid that with a second read.

**Cost.** With several shards, such calls report an invalid credential 2 s later, so a gateway request with a shorter `timeout_ms` times out instead. A batch of 100 duplicates took 14 s to fail, instead of 0.5 s. If all other shards are silent, the first refusal is reported after half the call timeout.

**Tests.** `read_follows_an_account_that_left_a_refusing_shard` and `refused_read_awaits_a_route_refresh_that_takes_4_s`.

**Later fixes.** [Batches](batch-fails-at-refusing-former-owner.md) and [repeated waits](refused-credential-times-out-under-load.md).
