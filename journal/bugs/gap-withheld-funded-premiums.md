# An event from before a gap blocked all later premiums of its issuer

**Found** by the last tester of the finance fixes. `refund-event` withheld premiums at any balance, and said to refund an older event first.
It refused that event too, because of its policy `resale_price`.

**Cause.** The first fix of [the check of funds](gap-misled-check-of-funds.md) had no upper bound for the debt of an event without a complete history.

**Fix.** The face prices come from the event's tickets in the ledger. The scan repeats, up to the timeout, until each sold ticket is found or void.
Where the event's premiums count, each resale price is taken as the resale cap, or without one as 10 times the face price.

**Cost.** A scan of all accounts for each such event. The required balance can exceed the debt.

**Open.** A high resale cap of such an event still blocks the premiums of later ones. The error names the event and two remedies: an index without gaps, or `mojave ticket recall` for its tickets.
It names only events whose premiums count; at first it also named those with another policy.

- No smaller bound is safe. Within a gap, a resale at the cap leaves the same index and the same tickets as one at the face price.
- Its premiums cannot be left out. A concurrent run for that event, on another machine with a complete index, counts no premium of a later event.
  Both runs would spend the same surplus, and [with it face prices](concurrent-refunds-spent-face-prices.md).

**Tests.** `premium_is_paid_if_funds_cover_the_resale_caps_of_skipped_sales`, `premium_leaves_the_face_prices_of_skipped_sales` and `recalls_unblock_a_premium_after_a_high_resale_cap`.
`high_resale_cap_before_a_gap_does_not_block_a_funded_premium` is expected to fail.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
