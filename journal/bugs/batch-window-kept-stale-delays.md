# The window of batch requests followed the delays of peers that no longer reply

**Found by** an earlier tester, as a lead, and reproduced in a unit test by the fixer of validators and restores. It was not shown with real processes.

**Symptom.** In a committee of 10, four peers sent one early reply and then none. The window grew to its maximum of 4,096 although the replies of the other five showed a full link.

**Cause.** The window follows the (f+1)-th lowest delay, and kept each peer's newest one until the catch-up ended.

**Fix.** A peer's delays are dropped once the others have sent a window of replies, and 16 more per member.

**Cost.** One pass over the committee per fetched batch.

**Test.** `window_shrinks_although_peers_that_no_longer_reply_had_short_delays`.
