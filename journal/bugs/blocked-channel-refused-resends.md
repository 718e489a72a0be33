# A blocked channel refused resends

**Found by** the testers of the marketplace and of earlier leads, both models.

**Symptom.** While a seller's shard was down, 210 of 400 carts that had timed out never got their outcome. Beyond a channel's backlog limit, the resend of a settled purchase got none either.

**Cause.** Admission applied the channel's window and its backlog limit before anything read the record. Each resend also took a slot that only the stopped shard could free.

**Fix.** If a request needs a channel that is over its limit or whose destination has stopped, the validator first reads its record. With one, it is admitted without any channel.
A record that is not cached is read by a job. Reading the record of every request was rejected, since that costs most under overload, when a refusal is only temporary.

**Cost.** One more check of the route per request, and a look-up per request for a blocked channel. Neither was timed.

**Open.** The replay of a partial debit lacks the amount, which the record does not store.

**Test.** `backlog_refuses_resend_of_final_request` in `tests/bugs`
