# A validator that catches up skips signatures

**Problem.** A validator that had been away for 20 s took 12 to 45 s to catch up under load. In the simulator its rounds were level after 1 s, and its CPU was then the limit.
Verdicts on single batches are sent once, so it verified every missed request, one commit at a time, while the compute thread and the protocol thread waited for each other.

**Decision.** Peers vouch for ranges of heights. One message of 8 bytes per author replaces the verdicts on thousands of batches.

| Option | Result |
|---|---|
| Verify later commits in advance (on paper) | It overlaps verification and execution, but saves no CPU time |
| The sender of a fetched batch vouches for it (on paper) | With the author that is f+1 only in a committee of 4 |
| Ranges of rounds (on paper) | Rounds would restart with a new committee, and heights do not |
| One range for all authors (on paper) | One faulty author could keep it empty |

Simulated time until the validator was ready and within 3 blocks, in steps of 0.5 s, after 20 s away. Each is one deterministic run on one shard.

| Validators | Round trip | Transfers/s | Fault | Before | After |
|---|---|---|---|---|---|
| 4 | 50 ms | 10,000 | Crash | 4.5 s | 1.0 s |
| 10 | 50 ms | 10,000 | Crash | 2.5 s | 1.0 s |
| 4 | 200 ms | 10,000 | Partition | 3.5 s | 2.0 s |
| 4 | 50 ms | 25,000 | Partition | 6.5 s | 3.5 s |

At 25,000/s the batches then arrive at about 38 MB/s, near the 16 MB/s that each of three peers allows for replies. Real processes were not compared: on the busy machine, the shard itself did not sustain 20,000/s.

**Tests.** `simulator/catching_up`, `signatures_are_skipped_only_in_a_decided_commit_within_the_range_of_f_other_validators` and `void_batch_is_outside_the_own_range`.
