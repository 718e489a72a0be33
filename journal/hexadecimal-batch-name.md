# A batch named with 32 hexadecimal digits could not be continued

**Found** by the tester of payouts, the audit and the indexer. After the upgrade, the machine that had begun a batch named with an MD5 sum refused its rejected row.

**Cause.** The [check for unmarked imports](unmarked-journal-import.md) took every name that parses as a request id for the id of a journal.

**Fix.** A journal's id has the time of its run, so an id more than a year ahead is an ordinary name.

**Limit.** A random name has a possible time with a probability of 0.7%. Its unpaid rows are still reported and not sent.

**Test.** `hexadecimal_name_is_a_journal_id_only_with_a_possible_time`.
