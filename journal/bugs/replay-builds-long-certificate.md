# A replay could build a certificate that no peer accepts

**Found by** the tester of consensus and durability, by reading.

**Symptom.** Shown in a unit test only. A stored certificate with 256 descendants, after blocks that the disk lacks, gave those blocks certificates with more.
Such a certificate is valid, but a lagging peer ignores it.

**Cause.** Only certificates from peers were compared with the limit.

**Fix.** `apply_certificate` compares every certificate, and the validator asks its peers for the earlier blocks.

**Cost.** One request in that case.

**Test.** `stored_certificate_after_a_gap_gives_no_ancestor_too_many_descendants`.
