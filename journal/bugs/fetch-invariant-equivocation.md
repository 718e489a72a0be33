# The invariant on fetches confused two vertices of one author

**Found by** simulator seeds 1179 and 7308584 of the release with protocol 3. The second passes on that release with only this correction.

**Symptom.** The simulator reported that a correct validator had left a fetch unanswered.

**Cause.** The invariant identified a vertex by its round and author. A validator that had voted for the uncertified one of two had dropped it, as it should, and never held the certified one.

**Fix.** A reply is due only from a validator that voted for the certified digest.

**Cost.** None; the product is unchanged.

**Test.** `voter_of_an_uncertified_equivocation_owes_no_vertex`, and `voter_of_the_certified_vertex_owes_it_to_a_requester` for a true fault

**Second reading.** It is as strict for true faults: it exempts only a voter of an uncertified digest, and the bound and the rule for batches are unchanged.
