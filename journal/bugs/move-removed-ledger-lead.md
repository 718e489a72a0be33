# A move briefly removed the ledger lead of the buckets that stayed

**Found by** the tester of the gateway's fixes, in 2 of 32 moves.

**Symptom.** When a bucket left an idle shard that was 2 days ahead, `/v1/network` omitted the lead of its other buckets for up to 2 s. Payments that were dated without it got `outcome_unknown`.

**Cause.** Until a later time had its certificate, the gateway kept the previous lead only if its list of buckets was unchanged.

**Fix.** Each bucket keeps its previous lead.

**Test.** `bucket_keeps_its_lead_until_a_later_time_has_a_certificate` covers the selection of the leads, but not the race.
