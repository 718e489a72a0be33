# Concurrent runs of `refund-event` for one event each sent a recall

**Found** by the tester of the payout and refund fixes. With a holder's shard paused, an event that owed 1,100 took 2,100. Claims for another event got `issuer_cannot_pay` until the excess returned.

**Cause.** A run [skips only the recalls that the index shows](refund-repeated-recall-in-transit.md), and neither run's were indexed yet.

**Fix.** A run locks `refund-ISSUER-EVENT.lock` in the network directory before it reads the ledger and the index.

**Cost.** A second run waits for the first, and fails after `--timeout`.

**Open.** Runs from two network directories or a read-only one, and runs with a stopped indexer, can still repeat a recall. No holder is paid twice. An id that is derived from the ticket's last
transfer would be refused once that is older than the record retention, and would replay a rejection for lack of funds. A complete fix needs the issuer's shard to track recalls in transit, and was not attempted.

**Tests.** `concurrent_refunds_of_one_event_send_one_recall`. `refund_does_not_repeat_a_recall_that_is_not_indexed` is expected to fail.
