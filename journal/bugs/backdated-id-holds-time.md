# A backdated id got the time of the last round before idleness

**Found by** the tester of consensus and durability.

**Symptom.** A validator whose clock was set back added a late vertex to that round. Scans whose tokens had expired 20 s before were settled.

**Cause.** Voters derived the time that an item needs from its id and its expiry, both of which the sender chooses.

**Fix.** Every request and bundle also needs a round time near the voter's own timestamp.

**Cost.** None for a request with a current id, which needed that already.

**Test.** `backdated_id_in_the_last_round_before_idleness_does_not_get_its_time`
