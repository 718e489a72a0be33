# The fetch of a batch ended before it had asked the author

**Found by** simulator seed 7300949.

**Symptom.** A lost batch took over 3 s to repair, after 14 requests to other peers.

**Cause.** A request for an uncertified vertex ended after n attempts. Repetitions to a silent voter took every second one, so the rotation could miss the only holder.

**Fix.** It ends only after it has also asked every source once.

**Cost.** Up to twice as many requests for a batch that nobody has.

**Test.** `lost_batch_with_the_vote_of_a_silent_validator_is_fetched_from_its_author`
