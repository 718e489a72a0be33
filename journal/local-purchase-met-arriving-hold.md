# A purchase on the destination met a seat hold that had ended during a long stop

**Found by** the tester of the clients' record.

**Symptom.** An issuer's handoff was in transit when the network stopped for 30 minutes. An old purchase by an account of the destination was rejected as `seat_unavailable`, 25 minutes after the hold's end.

**Cause.** The [guard](handoff-brought-ended-hold.md) held back only bundles for an awaited bucket. A request was admitted before the handoff, and executed after it.

**Fix.** Admission and voters treat a request other than a payment like its receipt, if its counterparty is in such a bucket.

**Cost.** While a start's clock is unconfirmed, those requests are refused as `overloaded` until the move ends.

**Test.** `local_purchase_awaits_the_handoff_of_its_seller`
