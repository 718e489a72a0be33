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

| Also considered | Verdict |
|---|---|
| A mean that restarts with each backlog | Built first. Its first period after an outage has few answers, and it refused 765 calls that could have been served. |
| Refusing a yielding backlog's excess as soon as it yields | Not built. The spare capacity is a noisy estimate, and the demand may fall further. So those calls still wait for 15/16 of their timeout. |

**Tests.** `full_backlog_follows_the_sustained_rate_after_a_faster_period`, `unsent_calls_that_a_yielding_backlog_cannot_serve_are_refused` and `outage_of_a_third_of_the_timeout_fails_no_call`.
