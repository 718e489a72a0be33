# The observers of a benchmark stopped before its generators

**Found by** the on-sale at 300,000 requests/s on separate machines. `mojave cluster-bench check` reported four blocks as `missing_block`, although all validators had them.

**Cause.** The parts of a run do not talk to each other. An observer took 5 s without an entry for the end of the run, read the final state and stopped copying blocks. A generator that was still
retrying then got outcomes from later blocks. No quiet time is enough for that, since a generator can be late by two client timeouts.

**Fix.** Each part ends with a transfer whose key follows from the run's end and the part's index, and the observers look these up before they drain. Waiting out the timeouts instead would have added two
minutes to every run. A part that never reports is waited for until 4 minutes after the last phase.

**Test.** `cluster_bench::observers_wait_for_a_part_that_ends_after_the_network_was_quiet` suspends one generator for 15 s.
