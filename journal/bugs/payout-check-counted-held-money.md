# A payout's check of funds counted held money

**Found** by the tester of the bugs that the documents had admitted. With 600 of 1,000 on hold, the command paid 4 of 10 rows of 100 instead of none.

**Cause.** It compared the total with the balance, which includes holds and escrows.

**Fix.** It compares it with the available balance.

**Cost.** One more read for a new batch.

**Test.** `new_batch_above_the_available_balance_pays_nothing`.
