# A renewed credential could not continue the snapshots

**Found by** the tester of deployments.

**Symptom.** `mojave archive snapshot` replayed from genesis without saying why, and failed at a lost segment that the previous snapshot covered.

**Cause.** It trusted only its own key, and each credential has a new one.

**Fix.** `--snapshot-signer` adds the previous key. That command and a restore with that option name the key of a newer snapshot that they skip. It cannot be the default to trust every archiver's credential,
since no committee certifies a snapshot, and the running archiver could then change balances.

**Cost.** A renewal takes one more command.

**Test.** `snapshot_of_a_renewed_credential_continues_from_that_of_the_previous_one`.
