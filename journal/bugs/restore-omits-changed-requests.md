# A restore did not list the requests whose later hops it changed

- **Found by:** the tester of admitted bugs.
- **Symptom:** Five of six certified purchases ended differently after a restore, and none was listed.
- **Cause:** The list had only first hops.
- **Fix:** It has every discarded hop. A second file has the receipts in transit, whose earlier results the archive may lack.
- **Cost:** The list is longer.
- **Test:** `restore_lists_a_request_of_which_only_a_later_hop_is_archived`, `restore_lists_a_request_whose_next_hop_it_executes_again`
