# False version signals of successive faulty validators halted a shard

**Found by** the tester of the promises, in a recorded run with one faulty validator at a time.

**Symptom.** Three validators of 4 were faulty in turn, and each was repaired before the next. The correct ones then stopped with "protocol version 65535 is active", also after a restart.

**Cause.** The commit position kept each author's highest signal for ever, so signals from different times added up to 2f+1.

**Fix.** In protocol 4, only an author's newest committed vertex counts. The first vertex after the activation also removes an older false signal.

**Cost.** One lookup in the committed rounds per vertex, which was not measured. Earlier protocols keep the rule, since it decides their blocks.

**Test.** `withdrawn_signals_activate_a_version_only_before_protocol_4`.
