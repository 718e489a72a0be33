# `refund-event` reported a false shortfall

**Found** by the tester of payouts. While holders claimed refunds from an escrow, the command withheld all premiums: it "needed" 550 where 50 were owed.

**Cause.** It compared the ledger's current escrow with the tickets of an older state of the index. It also counted tickets whose recalls had already left with their money.

**Fix.** It reads the tickets, and then all escrows and the available balance in [one block](available-balance-of-two-heights.md). Once the index has that block,
it leaves out the tickets that were claimed or recalled up to it.

**Cost.** One more wait for the index, and a scan of the feed of each cancelled event of the issuer. Their outstanding tickets are in memory.

**Test.** `premium_needs_no_surplus_while_holders_claim_refunds`.
