# Queued calls timed out instead of being refused

**Found by** a run at twice the capacity for 60 s, in which 261,259 calls of the Rust client timed out and none was refused early.

**Cause.** There were two.

- A [backlog](../decisions/overload-backlog.md) was full at what the shard answers in half of `timeout`, at the highest rate ever measured over about a second. Answers come in bursts, and
  a shard is slower under overload than before it. At a peak of twice the sustained rate, the backlog took a whole timeout to drain.
- After the overload, a backlog yields to new calls and gets at most three quarters of the spare capacity. What did not fit ended with `Timeout`, an unknown outcome, although it had never been sent.

**Fix.** The limit follows the mean rate of answers over an eighth of `timeout`. Periods without an answer do not count, so an outage refuses no more calls than before.
A call that expires in its queue without having been sent ends with `Refused(Overloaded)`.

| In the client's model, with a timeout of 20 s | Timeouts before | After |
|---|---|---|
| Twice the capacity for 30 s, after 3 s at 2.5 times that rate of answers | 8,748 | 0 |
| Twice the capacity for 20 s, and then 60% of it | 5,471 | Under 5% of the calls that expire; the others are refused |

Real processes ran with and without this change alone, three networks of each side by side, on 32 AMD EPYC vCPUs with their data in memory. Each had 2 shards of 7 on one CPU per committee,
and 1.88 million transfers: 26,600/s for 60 s, and then 8,000/s for 30 s. Every check passed.

| | Before | After |
|---|---|---|
| Timeouts | 222,125; 205,611; 236,858 | 2,266; 525; 2,733 |
| Refusals | 77,293; 157,831; 113,364 | 502,233; 556,715; 457,555 |
| Settled per second during the overload | 12,875; 12,918; 12,602 | 12,383; 12,385; 12,925 |
| Settled in all, millions | 1.58; 1.51; 1.53 | 1.37; 1.32; 1.42 |

**Cost.** 11% fewer calls settled in all. The smaller backlog has less to send once the load has ended. The remaining timeouts are calls that a validator had refused, so their outcome is not known.
One earlier pair, on a busy machine and at a higher overload, had 18% less goodput with the fix and other changes; these runs do not repeat that.

| Also considered | Verdict |
|---|---|
| A mean that restarts with each backlog | Built first. Its first period after an outage has few answers, and it refused 765 calls that could have been served. |
| Refusing a yielding backlog's excess as soon as it yields | Not built. The spare capacity is a noisy estimate, and the demand may fall further. So those calls still wait for 15/16 of their timeout. |

**Tests.** `full_backlog_follows_the_sustained_rate_after_a_faster_period`, `unsent_calls_that_a_yielding_backlog_cannot_serve_are_refused` and `outage_of_a_third_of_the_timeout_fails_no_call`.
