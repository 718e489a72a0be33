# An event's feed omitted hops of carts

**Found by** a tester of the marketplace, a model.

**Symptom.** The feed lacked a cart's rejection and its payment legs, so a consumer saw the cart pending for ever, and the balance changes did not add up to 0.

**Cause.** A cart's hop had an event only if it named one or carried its seats.

**Fix.** The indexer keeps the events of each open cart, and posts every hop under each. In a cart with one event, every hop also gets that `event`.
Posting only the decision under each of several events would have shown the debit without the payments.

**Cost.** Up to 16 postings per hop. A feed now has hops for other events of the same cart, so a consumer that sums sales must filter by `event`.
Entries that are indexed already stay as they are, since cursors refer to them; a new database has the complete feeds.

**Tests.** `event_feed_omits_cart_outcome` in `tests/bugs`, `test_cart_takes_effect_wholly_or_not_at_all`
