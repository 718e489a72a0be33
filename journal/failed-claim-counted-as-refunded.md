# The ticket of a failed refund claim counted as refunded

**Found** by an earlier tester, as a lead. Until the ticket was back with its holder, its holding was `returned`. The check of funds in `refund-event` left it out,
and a run then paid its premium with the face prices of another event.

**Cause.** Every `RefundClaim` marked its ticket as returned.

**Fix.** A claim that paid nothing leaves the ticket `in_flight`. The claim of a free ticket does not show its result, so a run pays only the premiums that its check has counted.

**Cost.** A free ticket that comes back during a run needs a second run for its premium.

**Open.** A free ticket is `returned` until it is back, because the entry of its claim is the same whether it succeeds or fails.
`free_ticket_of_a_failed_refund_claim_is_in_flight_until_it_returns` is expected to fail.

**Tests.** `ticket_of_a_failed_refund_claim_is_in_flight_until_it_returns` and `free_ticket_that_returns_from_a_failed_claim_gets_no_premium_without_a_check_of_funds`.
