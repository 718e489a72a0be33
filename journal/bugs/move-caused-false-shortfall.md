# A move of the issuer caused a false shortfall

**Found** by the tester of the finance fixes. While holders claimed refunds and the issuer's bucket moved, `refund-event` "needed" 3150 where 50 were owed. A repeat succeeded.

**Cause.** The [previous fix](refund-reported-false-shortfall.md) subtracted only the claims on the shard that had answered the read of the funds, and not those that the previous shard had paid.

**Fix.** If the issuer has an entry of the event on another shard since the tickets were listed, the command reads the tickets and the funds again.
It finds the cancelled events before it lists any ticket, which shortens that interval.

**Cost.** One more read after such a move. If a move interrupts every read until `--timeout`, the command fails and refunds nothing.

**Test.** `needed_balance_is_exact_while_holders_claim_refunds_and_the_issuer_moves`.
