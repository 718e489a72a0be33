# The upgrade's check could not tell two releases apart

**Found by** the tester of deployment.

**Symptom.** Step 3 of the upgrade had the operator look for the new release in `protocol show`.

**Cause.** This release and that of protocol 3 are both `0.2.0-dev`.

**Fix.** The step checks the column `supported`, which is 4 and 3.

**Test.** None, since only the manual has changed.
