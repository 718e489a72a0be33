# Hosts with one restore id had different states

**Found by** the tester of the operator's tools.

**Symptom.** Two hosts restored from a snapshot of the validators, and two from genesis. All printed the same id, and shard 0 stopped at its first state snapshot.

**Cause.** The id hashes the cut, and the state was not a function of the cut alone. That of the validators had loads, report times, cooldowns and version reports. The new test also showed other bytes for equal
values: records in their compact encoding, and outdated balances in the rows of accounts.

**Fix.** A restore resets those parts of the control state, writes each balance into its account's row, and writes every record in full.

**Cost.** A restore ends the cooldowns of moved buckets. It decodes each account and record once more; the time was not measured.

**Test.** `replay_from_the_validators_state_ends_like_one_from_genesis` compares all rows after random traffic under protocols 2 to 4.
