# More than f suspects slowed every round

**Found by** the independent promise check. Two members of a committee of 4 each sent an invalid message, the second after the first had been repaired. The shard fell from 60 to 4 blocks/s, and stayed there for about 50 s after both were honest again.

**Cause.** A suspect's proposal is taken only from a retransmission, for 256 rounds. With f+1 suspects, every quorum needs one, so each of those rounds waits for a timeout. This was read from the code.

**Fix.** Only the f most recent offenders are suspects. Within the fault bound, nothing changes.

**Not measured:** the rate of blocks in that check after the fix.

**Test.** `only_the_f_most_recent_offenders_are_suspects`.
