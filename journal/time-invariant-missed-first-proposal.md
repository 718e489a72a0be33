# The invariant on ledger time took a repeated proposal for the first

**Found by** simulator seeds 9110829 and 9201104, which replay at `847fba4`.

**Symptom.** Just after an outage, the simulator reported a block that was dated 1.1 or 2.4 s before the first proposal of one of its requests.

**Cause.** In both runs the request was proposed again before its block was certified, and the monitor did not know the earlier proposal. In the first, that was in a correct author's
batch of 18 kB, which it ignored as a flood. In the second, it had discarded all proposal times until 1 s after the outage, to exempt the requests that join a stalled round.

**Fix.** It observes every batch of a correct author, and discards nothing. A request that is first proposed in an outage counts as proposed at its start. The limit is still 1 s,
and now also applies to the requests whose times were discarded.

**Cost.** None; the product is unchanged.

**Tests.** `large_batch_of_a_correct_author_is_a_first_proposal` and `outage_keeps_the_time_of_a_first_proposal`
