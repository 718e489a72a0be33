# Payouts and scan tokens ignored the ledger time of their account

**Found** by the tester of clients and connectors. With one shard 48 hours ahead, a payout stopped with `outcome_unknown`. With a lead of 10 minutes, every token
of `ticket token` was `token_expired`.

**Cause.** The payout dated its ids by the earliest ledger time of any shard. The token command had read no ledger time.

**Fix.** Both use the ledger time of their account's shard.

**Cost.** `ticket token` makes two reads.

**Test.** `scripts/test-clock-correction`.
