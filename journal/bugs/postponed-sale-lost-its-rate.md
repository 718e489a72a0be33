# A postponed sale opened without its order rate

**Found by** a tester of the marketplace, a model.

**Symptom.** After a postponement by two days, 400 of 400 orders reached an issuer that had set 10 per second.

**Cause.** The rate's duration was computed once, by `SetOrderLimits`, and only from the seats' opening times.

**Fix.** From protocol 6, it also covers the ends of a presale and a draw. `IssueTickets`, `UpdateSeats`, `SetSaleRules` and `ScheduleDraw` announce the rate again if it then lasts at least a second longer.

**Cost.** One message per shard for such a request. It is not sent into a channel that is over its backlog limit; that shard gets the rate when orders renew it.

**Open.** The automatic rate counts only executed orders, so it may never start on a shard that executes under 5,000 per second.

**Tests.** `issuer_rate_lasts_until_a_postponed_opening`; `order_rate_ends_before_postponed_sale` in `tests/bugs`
