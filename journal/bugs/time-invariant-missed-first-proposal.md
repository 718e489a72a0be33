# The invariant on ledger time took a repeated proposal for the first

**Found by** simulator seeds 9110829 and 9201104, which replay at `847fba4`.

**Symptom.** Just after an outage, the simulator reported a block that was dated 1.1 or 2.4 s before the first proposal of one of its requests.

**Cause.** In both runs the request was proposed again before its block was certified, and the monitor did not know the earlier proposal. In the first, that was in a correct author's
batch of 18 kB, which it ignored as a flood. In the second, it had discarded all proposal times until 1 s after the outage, to exempt the requests that join a stalled round.

**Fix.** It observes every batch of a correct author, and discards nothing. A request that is first proposed in an outage counts as proposed at its start. The limit is still 1 s.
In the second after the recovery, which was exempt, it is the protocol's 3 s.

**Cost.** None; the product is unchanged.

**Tests.** `large_batch_of_a_correct_author_is_a_first_proposal` and `outage_keeps_the_time_of_a_first_proposal`

**Second reading.** The first version extended the outage by that second, and up to one check interval more. The reviewer showed two true faults that it missed there, and proposed the present rule.
One case is no longer reported: a request that joins a stalled round during the outage and is repeated later. Without the repetition it never was.
