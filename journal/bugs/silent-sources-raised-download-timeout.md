# Three silent members stopped a download for two minutes

**Found** in the stadium on 40 machines, with one member of each committee withholding and a site without power. One validator lacked the last chunk of a moving bucket for 122 s, and
executed nothing from the commit that needed it. It was the fourth member missing from its committee, so its shard certified no block for 42 s, until the site returned. No answer was wrong.

**Cause.** While no source replies, the timeout of a chunk is three times the silence so far, so that a slow link is not flooded with repeats. A single missing chunk is requested from one source at a time,
so each silent one multiplied the wait by four: 0.5, 1.5, 6, 24 and 96 s. Both committees rank their members alike, and a site has the same indexes in each, so silent sources come in pairs.
The logs do not show the requests. The cause was found by reading, and the test below reproduces that growth.

The simulator missed it because it checks only that a run ends. The runs on one machine had no move during a site loss.

| Option | Verdict |
|---|---|
| Let the timeout grow only once over f sources of a committee are silent | Chosen. f faulty sources then cost f timeouts, and on a slow link all sources time out together, as before. |
| Grow by a factor of four per round over all sources | A slow link would get up to 19 copies of a chunk before the timeout fits. |
| Rank the two committees differently | It halves the number of consecutive silent sources, and keeps the exponential growth. |

**Test.** `each_of_f_silent_members_of_both_committees_costs_a_required_bucket_one_request_timeout` tries all 120 sets of three silent indexes. One took 64 timeouts before, and none takes over 6 now.
The cluster run was not repeated with the fix.
