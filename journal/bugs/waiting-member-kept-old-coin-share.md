# A waiting new member kept the coin share of an abandoned plan

**Found by** a tester of reconfiguration, a model, on real processes.

**Symptom.** A replacement was planned twice, because another proposal had taken its number. The new member already ran and waited, so the repeated `member join` failed with "data directory is in use", and its host ran `member approve`.
After the handover its peers reported it as misbehaving, and with one other validator stopped no payment settled.

**Cause.** The process read its key file before the wait for the handover, and opened consensus with the only share that it had. `member join` also opened the data directory each time, in order to initialize it.

**Fix.** The process reads the key file again after the wait, and exits with an error if the share of its committee's coin is missing. `member join` initializes the data directory only while the key has no coin share, since such a validator cannot have started.
So it can be repeated beside a running host, and no longer marks a lost directory as intact. `member approve` also takes the added shards from the validators' stored governance.

**Tests.** `waiting_member_uses_old_coin_share`, `repeated_join_beside_waiting_member` and `member_approve_needs_added_shard` in `tests/bugs/scripts`.

**Cost.** None.
