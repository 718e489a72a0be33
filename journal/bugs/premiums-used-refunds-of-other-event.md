# Premiums used the refunds of another cancelled event

**Found** by the tester of the ledger fixes. Two events without an escrow were cancelled. Two accounts gained a premium of 800 on one seat of the first, and the holder of the
second got 0 of 800.

**Cause.** The check of the issuer's funds counted one event.

**Fix.** It counts the outstanding face prices of every cancelled event of the issuer, less each event's escrow. The ledger cannot list an issuer's events, so the index does.
Events that are not cancelled owe nothing yet; an escrow protects their holders.

**Cost.** If there is a premium, one read per event of the issuer, and a scan of the holdings of the cancelled ones.

**Test.** `premiums_leave_the_face_prices_of_another_cancelled_event`.
