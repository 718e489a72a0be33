# Timed-out carts used up `max_holds_per_account` for good

**Found by** a tester of marketplaces, a model.

**Symptom.** While a payee's shard was down, each cart of a fan timed out. The fan then got `hold_limit_exceeded` for that event for ever.

**Cause.** A primary leg counts as a hold, so that failing carts cannot keep seats off sale. Nothing undid that.

**Fix.** From protocol 6, a returned leg counts only until 30 s after the buyer's last return.

| Option | Verdict |
|---|---|
| Free the hold at once after a timeout | `LegReturn` does not say why the cart failed. A bot could also keep seats off sale for as long as any shard is down. |
| Let the seller measure how long the offer was out | A leg that waited for the seller's own shard is returned at once |

**Cost.** One row per buyer with a failed cart, in an event with that limit. A bot's account can take its limit of legs off sale for one round trip per 30 s, or for 20 of 50 s while a shard is stopped.

**Test.** `leg_of_a_timed_out_cart_counts_as_a_hold_only_for_a_cooldown`, which shows both protocols.
