# Concurrent runs of `refund-event` repeated recalls

While a holder's shard was stopped, each run sent its own recall of a ticket, and each recall debited the issuer.

**Fix.** A run locks `refund-ISSUER-EVENT.lock` in the network directory before it reads the ledger and the index. It sends nothing unless the index reaches the newest block of the issuer's shard, or [the ledger shows no recall in transit](unrelated-shard-blocks-refund.md).

**Cost.** A second run waits for the first, and fails after `--timeout`. So does a run whose indexer has stopped, while a recall is in transit or before protocol 4.

**Open.** Simultaneous runs from two network directories or a read-only one can still repeat a recall. No holder is paid twice, and the excess returns.

- A rule of protocol 4 was built: the issuer's shard stored each recall in transit of a cancelled event, and rejected an equal one. It ended the second debit, but gave a wrong answer.
  If the first recall had failed and the ticket had then reached that account, the second got a final `ticket_not_held` for a ticket that the account held. The issuer's shard cannot
  tell the two cases apart, and released clients cannot decode a new rejection code. So the rule was removed.
- An id that is derived from the ticket's last transfer would be refused once that is older than the record retention, and would replay a rejection for lack of funds.

**Tests.** `concurrent_refunds_of_one_event_send_one_recall` and `refund_does_not_repeat_a_recall_that_is_not_indexed`. `refund_does_not_repeat_a_concurrent_recall_of_another_machine` is expected to fail.

**Closed in protocol 5.** The removed rule was wrong only because a rejection is final. The issuer's shard now *refuses* the second recall as `overloaded`, which released clients decode and resend.
It executes once the first has returned, and so gets the true answer. If the first has made the ticket void, it is rejected without a debit. A `RecallReturn` names no seat, and
changing it would need a new stored variant, so a second row maps the request's id to its seat. Both rows are deleted at the return.
The first version deleted one without loading it, which `LedgerState` forbids. Validators then signed different headers, as the random traffic and the simulator showed.

`refund-event` still skips the recalls that the index shows in transit, since each would wait for its timeout, and it needs their amounts for the premiums. Its lock still protects networks of protocols 3 and 4.
The last test above now passes, as does `second_recall_of_a_seat_is_refused_until_the_first_has_returned`.
