# A failed sync of the MANIFEST erased the disk

Found by the tester of consensus and durability.

**Symptom.** One failed `fdatasync` during a flush made the next start delete an intact log and state. On all four validators, the ledger was gone.

**Cause.** RocksDB unlinks the tables of a failed ingestion (`ExternalSstFileIngestionJob::Cleanup`), although the MANIFEST may have the whole record. The next
start found a missing table, took the disk for lost, and deleted `log/` and `state/`.

**Fix.** The original links in `incoming/` are durable before an ingestion, and a start moves those back that the MANIFEST names. A disk that is
lost is moved to `damaged-N/`. That is deleted when the validator is first ready, unless its committee has fewer blocks than it stores itself.

**Cost.** One sync of a directory per ingestion. A recovering validator needs space for its damaged files too.

**Test.** In `crates/storage/tests/storage/damage.rs`: `tables_that_rocksdb_unlinks_after_a_failed_manifest_sync_are_recovered` and
`the_log_and_the_state_of_a_lost_disk_are_moved_aside`. With processes: `host_failures::damaged_files_stay_until_the_validator_has_recovered`.

**Second reading.** The test with processes waits for both identity files. That condition implies the earlier one, and no assertion has changed.
