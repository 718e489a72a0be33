# A batch named with 32 hexadecimal digits could not be continued

**Found** by the tester of payouts, the audit and the indexer. After the upgrade, the machine that had begun a batch named with an MD5 sum refused its rejected row.

**Cause.** The [check for unmarked imports](unmarked-journal-import.md) took every name that parses as a request id for the id of a journal.

**Fix.** The check uses the payer's statement, and not the name. Testing the time in the id had still misread 0.7% of random names, and every UUIDv7.

**Cost.** The run needs an index.

**Test.** `unfinished_batch_of_protocol_3_continues_under_a_name_that_is_a_request_id`.
