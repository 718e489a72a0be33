# The audit of a rolled-back shard printed no report, and blamed a move

- **Found by** the tester of clients.
- **Symptom.** After all validators of a shard had restarted from older disks, which is outside the fault model, `mojave audit` ended with "found no consistent cut" instead of `NOT BALANCED`.
- **Cause.** The sender had deleted a segment that the recipient had acknowledged before the rollback. The audit took every deleted segment for one that had just arrived.
- **Fix.** It reads the recipient's count again. If the segment is still unexecuted, the channel is a discrepancy.
- **Cost.** One more read per shard for each deleted range.
- **Test.** `deleted_segment_fails_the_audit_only_if_it_stays_unexecuted`
