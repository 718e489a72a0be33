# `audit --accounts` can fail during continuous moves

**Open. Found by** the tester of the audit's fixes.

**Symptom.** On a healthy ledger of 600 accounts, it exited with 1 after 30 to 38 s: the validators "no longer have the state at height". That took back-to-back moves at a round trip of 60 or 400 ms, on an overloaded machine.
It showed in 10 of 21 audits under protocol 3 and 1 of 15 under protocol 4, but in none of 5 without moves or 23 without the delay. The audit without `--accounts` passed.

**Cause.** Not established. Validators keep a height for about 5 s, which the wait for a common epoch may use up. No fix was tried, and it has no test.

Superseded by [the audit from segments](../decisions/audit-from-segments.md).
