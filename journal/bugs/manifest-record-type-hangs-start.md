# One flipped bit in the MANIFEST made the start spin forever

**Found by** the tester of storage, with random damage.

**Symptom.** With a record's type changed from 1 to 5, the process used a whole core, logged nothing and never exited.

**Cause.** Type 5 belongs to recycled logs. After an ordinary record, RocksDB's `log::Reader::ReadPhysicalRecord` returns `kBadRecord` for it, before the
checksum and without consuming it. `ReadRecord` then reads it again.

**Fix.** The record types are checked before any database or checkpoint is opened. A recyclable type is damage, so the validator recovers from its peers.

**Cost.** Each MANIFEST is read once more.

**Test.** `a_manifest_record_with_the_type_of_a_recycled_log_is_a_lost_disk`.
