# Hosts waited for a suspended plan

**Found by** a tester of the restore, a model, on real processes.

**Symptom.** Hosts that had installed a plan did not exit while its process was suspended, and a second plan refused.

**Cause.** A host waited for the acknowledgement for as long as the plan's connection was open.

**Fix.** A connection without a request for 60 s counts as closed. A running plan asks five times a second.

**Cost.** A plan that resumes later reports those hosts as not restored, and must be repeated.

**Test.** `tests/bugs/scripts/hosts_wait_for_suspended_plan.py`.
