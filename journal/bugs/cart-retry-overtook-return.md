# A corrected cart overtook the return of its own seats

**Found by** a tester of earlier leads, a model.

**Symptom.** 17 to 19 of 20 carts that were corrected right after a rejection got a final `hold_not_found`, although the hold existed a second later.

**Cause.** One leg's refusal rejects a cart at once, but another leg's seats return only when its offer has arrived. The retry's leg left before that `LegReturn`.

**Fix.** From protocol 6, the buyer's bucket counts each seller's unanswered legs of rejected carts. While the count is above 0, it refuses that buyer's carts for that seller, and its purchases and releases of held seats, without a record.
The resend then follows the return in the same channel.

| Option | Verdict |
|---|---|
| Decide a cart only after all answers | A stopped seller would delay every rejection by 20 s |
| Count per buyer | One stopped seller would block the buyer's other purchases |
| Accept the retry and hold its legs back | It needs another state of a cart, in the checker and the model too |

**Cost.** 17 bytes per purchase leg in a pending cart, and one look-up of a row per purchase leg and per purchase or release of held seats. Its time was not measured.
A plain purchase of named seats is not delayed, so that the main path reads no further row; it can still find the seat off sale.

## After a move

A tester of the core, a model, showed on real processes that 5 of 10 retries still got `hold_not_found` if their buyers moved in between: the retry and the return then took different channels.
A leg now counts until its seller has confirmed the return, by a message that follows the buyer like a receipt and makes no entry. That holds for a move of either account.
It costs one message per return, and a retry waits for up to a round trip more.

**Tests.** `retry_follows_the_return_of_a_rejected_cart` and `retry_waits_for_a_return_that_is_in_another_channel_after_a_move`; `cart_retry_gets_hold_not_found` and `cart_retry_overtakes_return_after_move` in `tests/bugs`
