# A source that jumped after its cut never sealed the residue

**Found by** a review of the fixes for clock jumps, and shown by a test of the executor.

**Symptom.** The new owner refused the bucket's older ids as `record_unavailable` until they expired, so a resend of a settled payment got no outcome. None was executed twice.

**Cause.** The source expired the residue by its own ledger time, and abandoned a pending seal as stale. The new owner, whose time had not jumped, still waited for the range.

**Fix.** From protocol 4 a cut pins the store's watermark until its residue is sealed. The pin counts snapshot intervals with blocks, of which a jump is one, so a seal without a quorum still ends.

**Cost.** No row of the source expires for the seconds between a cut and its seal.

**Tests.** `residue_is_sealed_although_its_source_jumps_two_days_after_the_cut` and `residue_whose_seal_gets_no_quorum_expires_after_a_jump`.
