# A ticket's history listed a rejected recall as `saved`

**Found** by the tester of clients and connectors. The issuer recalled a ticket from an account that did not hold it.

**Cause.** The history left out the hop that failed. The recall's first hop is `saved`, and is indexed before the rejection exists.

**Fix.** The reader leaves out a recall whose request is in table `returns`.

**Cost.** One more query for a page that has a recall.

**Test.** `ticket_history_has_no_hop_of_a_rejected_recall`.
