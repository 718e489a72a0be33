# An escrow prevented a closure, or was stranded by it

**Found** by the [review of protocol 5](../decisions/review-of-protocol-5.md). `Close` was rejected as `escrow_locked` while the account had an escrow or a pending cart, and only the issuer could release an escrow.
A closure did succeed while a failed recall carried the escrow. The money then returned to an account that could neither release it nor pay a refund claim.

**Cause.** The rule tried to keep reserved money out of closed accounts, and checked only the balance's reserves at one moment.

| Option | Verdict |
|---|---|
| Also wait for pending recalls and legs | The issuer still decides when it is closed, and the closure would scan all its events |
| The closure frees every escrow | The controller could take the holders' refunds, and the fee would be lost |
| A closed issuer may still send `ReleaseEscrow` | It has no reason to, since only its controller can then move the money |
| **The closure ignores reserves, and an escrow can end without the issuer's key** | Chosen. Money in transit needs no case of its own. |

**Fix.** `Close` voids the holds of money and keeps the escrows and the reserves of carts. A closed issuer pays a refund claim that the event's escrow covers. The controller's new action
`ReleaseEscrow` has the checks and the fee of the issuer's operation, after which the controller can debit the rest.

**Limits.** A controller cannot cancel an event. If the issuer has not, the money waits until `escrow_until_ms`, at most 1,000 days, and the controller then compensates the holders by transfers. From protocol 6, the holders [can claim it](closed-issuers-escrow-was-stuck.md).
The escrow of a cancelled event stays until every holder has claimed.

`mojave account show` also called a closed account frozen, because the released answer to `Query::Account` has only that flag. It now reads the controls of a frozen account.

**Tests.** `escrow_prevents_no_closure_and_is_debited_only_after_its_release`, `closed_issuer_refunds_from_an_escrow_that_was_in_transit_and_from_nothing_else`,
`pending_cart_prevents_no_closure_and_keeps_its_reserve` and `test_controller_releases_the_escrow_of_a_closed_issuer`.
