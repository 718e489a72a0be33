# The ticket of a failed refund claim counted as refunded

**Found** by an earlier tester, as a lead. Until the ticket was back with its holder, its holding was `returned`. The check of funds in `refund-event` left it out,
and a run then paid its premium with the face prices of another event.

**Cause.** Every `RefundClaim` marked its ticket as returned. The entry of a free ticket's claim was also the same whether it succeeded or failed.

**Fix.** A claim that paid nothing leaves the ticket `in_flight`. From protocol 4, so does the failed claim of a free ticket, whose entry lists the seat.
Earlier entries do not show that result, so a run pays only the premiums that its check has counted.

**Cost.** 4 bytes in such an entry. Before protocol 4, a free ticket that comes back during a run needs a second run for its premium.

**Tests.** `ticket_of_a_failed_refund_claim_is_in_flight_until_it_returns`, `free_ticket_of_a_failed_refund_claim_is_in_flight_until_it_returns`,
`free_ticket_of_a_failed_refund_claim_before_protocol_4_is_returned_until_it_is_held_again`,
`failed_claim_of_a_free_ticket_lists_its_seat_from_protocol_4` and `free_ticket_that_returns_from_a_failed_claim_gets_no_premium_without_a_check_of_funds`.
