# Rejected orders kept their exemption from the order rate and the windows

**Found** by the [review of protocol 5](../decisions/review-of-protocol-5.md). None of these lost money. Each let a bot send work to a hot shard past its limits.

## Renewed grants

**Cause.** A refused or returned leg of held seats got a new grant, as did every returned purchase. So one hold exempted any number of failing orders until it ended.

The review proposed to renew nothing for a frozen seller. That is not enough. A cart of a held seat and a payment to an unknown account needs no slot either, and has no frozen seller.

| Option | Verdict |
|---|---|
| A rejected cart loses its grants | A fan whose parking has sold out then competes for spare slots with its held seats |
| The issuer counts the renewals of each buyer | One more row on the hottest account, and a count that is not per seat |
| **A cart keeps its grants, and each grant counts its carts** | Chosen. Legs emit no grant any more, and a retry does not wait for one. |

**Fix.** A grant matches the legs of at most 3 carts, and still matches a `Purchase` after those. A settlement removes the grants of its seats. A returned purchase gets a new grant only
for `hold_not_found`, which costs a matching order at least one other grant, and for `route_congested`.

**Cost.** A confirmation that a frozen issuer has returned needs a spare slot for its retry. A rejected cart's grants stay in its buyer's row, like those of an expired hold.

**Tests.** `a_grant_exempts_three_carts_and_then_one_purchase`, `a_settled_cart_uses_up_its_grants` and `a_frozen_issuer_and_a_cancelled_event_renew_no_grant`.

## The quota of a unique reference

**Cause.** Admission and the order rate repeated the checks on the sender without the quota. An order that the quota rejected kept its grant or took a slot.

**Fix.** One function has all checks that precede the operation, and execution, admission and the rate call it.

**Test.** `an_order_beyond_the_quota_of_its_reference_gets_no_exemption_and_no_slot`.

## The windows of a cart

**Cause.** A request had a slot in one channel's window, that of its first leg. With a local first leg, 1,200 simultaneous carts passed a window of 1,024. A single leg under an order rate exempted all others too.

**Fix.** A cart takes one slot in the window of each channel of its legs, or is refused. A rate exempts only the legs of its event. The list of channels is in a table of the windows, so other requests allocate nothing.

**Limit.** The first leg alone still selects the cart's lane in the throttle, and whether it counts as hot.

**Tests.** `cart_takes_one_slot_in_the_window_of_each_channel_of_its_legs` and `cart_frees_its_slot_in_each_channel`.
