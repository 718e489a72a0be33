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

**Tests.** `failing_carts_take_a_listed_ticket_only_a_few_times`, `failing_carts_do_not_keep_a_releasable_escrow_locked`
