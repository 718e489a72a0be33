# One shard that refused the credential made a gateway unready

**Found by** the tester of the clients.

**Symptom.** Two validators of one shard had clocks past the credential's expiry. The other shards were healthy, but up to a third of the probes of `/ready` got 503.

**Cause.** Each refusal by one shard failed all open calls of the client, including the gateway's probes of the other shards.

**Fix.** It fails only the calls that wait for that shard.

**Cost.** With an invalid credential, a call to a stopped shard now waits for its timeout.

**Test.** `refusal_by_one_shard_fails_no_call_to_another`.
