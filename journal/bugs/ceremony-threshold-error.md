# A ceremony's error named no member

**Found by** the tester of upgrades and deployment.

**Symptom.** With one outdated hosts file, the ceremony failed with `invalid ceremony data`.

**Cause.** FROST blames nobody for a commitment of the wrong length.

**Fix.** The ceremony checks each commitment's threshold, and names its author. It also no longer takes a failed `stat` of a key file for its absence, after which it replaced the key.

**Cost.** None.

**Test.** `member_with_another_committee_size_is_named`, `key_file_that_cannot_be_examined_is_not_replaced`
