# Failing carts kept other accounts' tickets locked

**Found by** a tester of marketplaces, a model.

**Symptom.** A bot repeated a cart with a holder's listed tickets and a payment to an unknown account. It paid nothing, and nearly every attempt to unlist, buy or recall those tickets was rejected.
With a primary leg, it kept `ReleaseEscrow` at `escrow_locked`.

**Cause.** An offer takes the ticket from its holder until the cart is decided. Only primary legs had a limit, and the return of one cart and the leg of the next arrived in one segment.

**Fix.** From protocol 6, the holder's bucket remembers each ticket's recent returns. One buyer gets two in ten minutes. After four from anyone, carts get the ticket once per 30 s.
The primary legs of an escrow whose release time has come have the same limit, per event.

| Option | Verdict |
|---|---|
| Send no legs once a local one has failed | A failing leg on another shard has the same effect |
| Check all legs in a first round | It doubles the latency, and two legs for the bot's own last seat pass the check and then fail |
| A budget of failed carts per buyer | It stops a box office that buys for many, and more accounts multiply it |
| A list per seller | A bot evicts its entries if the seller has many listings |
| Let `CancelListing` and recalls mark an offered ticket | Each needs a deferred outcome, and buyers would still be locked out |
| A leg from the release time on is not escrowed | Built first, and a tester broke it: the issuer sold seats to itself by a cart, postponed the release, and recalled them with its fans' escrow |
| Only the cooldown for all carts | One account could then keep all other carts from the ticket |

**Cost.** A row of at most 580 bytes per ticket and holder that has had a return. A buyer whose cart has failed twice must use a `Purchase` for that ticket, or wait. Several accounts together can still
keep other carts from a ticket, and can lock it for one round trip per 30 s, or for 20 of 50 s while a shard is stopped.

## Accounts that take turns

Each return first counted for ten minutes, so ten accounts could take every turn for ever. A series of returns now ends only with a pause of ten minutes, and the row has 512 of them, in 12 kB.
So 20 accounts keep a valid cart out for 37 cooldowns, and an endless series needs over 256 accounts. A buyer whose cart has failed twice waits for that pause.

A valid cart is still refused during a cooldown, since the seller cannot tell it from a failing one.

| Option | Verdict |
|---|---|
| No cooldown for a buyer without a return | Enough accounts then lock the ticket all the time, also against its holder, which was the first bug |
| A queue of the refused buyers | It must be bounded, and the same accounts fill it |
| Send the contested leg last, and let it pass the cooldown | It cannot help a cart with two contested legs, and a bot can still fail its cart after that offer, by cancelling the event of another leg. It needs a new receipt in every SDK. It was not built. |

`bots_that_take_turns_keep_other_carts_out_only_until_each_has_failed_twice` shows the bound, and `valid_cart_gets_a_listed_ticket_beside_failing_ones` is expected to fail.

**Tests of the first fix.** `failing_carts_take_a_listed_ticket_only_a_few_times`, `failing_carts_do_not_keep_a_releasable_escrow_locked`
