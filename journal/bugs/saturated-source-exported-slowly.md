# A saturated source needed 3 to 11 s to serve a few MiB

**Found** by a tester of overload. A sale saturated one shard, the planner moved about 90 buckets of 60 kB off it, and their downloads had a p90 of 4 s, against 0.6 s
from a quiet source. Whole moves took 9 to 28 s. No answer was wrong.

**Cause.** While a job executed a large commit, the protocol thread deferred all messages and job results of the sync service. A saturated validator thus had one sync turn
per commit, in which it scanned two buckets and sent 3 ms of the pacer's credit.

**Fix.** Transfers run during the job, and only a state sync waits for it. Small buckets share a scan job. A chunk that waits for credit gets it from its due time, up to 1 MiB.
An archiver's poll, which blocked the thread until the end of the job, no longer does. [The decision](../decisions/moves-under-overload.md) has the other changes to moves.

**Tests.** `validator_answers_the_requests_of_a_move_during_execution`, `small_buckets_share_the_jobs_of_their_scans` and `late_turns_keep_the_rate_up_to_a_bounded_burst` each failed
without their part. The archiver's poll has no test; a trace of the thread's waits found it. The tester's script had a p90 of 5.0 s before and 0.9 s after, in one pair of runs whose second
also had the changes to admission, clients and the planner.

**Cost.** After a late turn, up to 1 MiB leaves at once. No format changes.
