# A payer voided a hold by freezing itself

**Found** by the tester of the bugs that the documents had admitted. The payer froze its account until the hold had ended, and every capture got `account_frozen`.

**Cause.** A capture counted as spending by the frozen account, although the payer had committed the money before.

**Fix.** In protocol 4, a capture ignores the freeze.

**Cost.** A freeze no longer stops a hold that a thief has made with the key. The thief could have transferred that money as well.

**Test.** `freeze_does_not_block_a_capture_from_protocol_4_on`.
