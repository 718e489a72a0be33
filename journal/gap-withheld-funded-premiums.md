# An event from before a gap blocked all later premiums of its issuer

**Found** by the last tester of the finance fixes. `refund-event` withheld premiums at any balance, and said to refund an older event first.
It refused that event too, because of its policy `resale_price`.

**Cause.** The first fix of [the check of funds](gap-misled-check-of-funds.md) had no upper bound for the debt of an event without a complete history.

**Fix.** The face prices come from the event's tickets in the ledger. The scan repeats, up to the timeout, until each sold ticket is found or void.
Where the event's premiums count, each resale price is taken as the resale cap, or without one as 10 times the face price.

**Cost.** A scan of all accounts for each such event. The required balance can exceed the debt.

**Tests.** `premium_is_paid_if_funds_cover_the_resale_caps_of_skipped_sales` and `premium_leaves_the_face_prices_of_skipped_sales`.
