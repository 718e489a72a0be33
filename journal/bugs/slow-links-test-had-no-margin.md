# The test of the alert on slow commits failed on a busy machine

`test_slow_links` failed once in CI at a load average of about 190: `CommitsSlow` had not fired 60 s after the first transfer was started.

The rule needs a commit, two scrapes and then 30 s. With the emulated link a transfer takes 6 s. Alone, the alert fired after 39 s, and after 42 s with release 0.2.0, so it was no regression.
On one core beside six busy loops it fired after 54 s, with every transfer succeeding. The failure itself was not reproduced, so a slow start of the traffic is its likely cause and not a shown one.

The test now starts its 60 s when the alert is pending. It still fails if the rule never matches, or does not stay true for 30 s.
