# `audit --accounts` failed with "no longer have the state at height"

- **Found by** the tour test, once, on a very busy machine.
- **Cause.** Validators keep a height for 5 s after its successor. The audit read 64 of 4,096 buckets per round trip, and gave up at the first height that was gone.
- **Fix.** It takes a new cut until its timeout. It also reads small first pages of 512 buckets at a time, and skips a bucket whose handoff is in flight.
- **Cost.** A bucket with 125 or more accounts may take one more page. A network that is too large for the sum fails only after the timeout, as did one at 1,000 requests per second with 5% packet loss.
- **Tests.** `audit_takes_a_new_cut_after_validators_drop_the_state_of_one`, `test_audit_sums_accounts_of_a_distant_network_while_buckets_move`.
