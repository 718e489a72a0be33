# A committee that had diverged into two halves stayed ready

**Found by** an earlier tester, as a lead, and reproduced by the fixer of validators and restores.

**Symptom.** Three of four hosts ran from old disks for five transfers, and one of them then got its newer disk back. No request got an outcome any more,
but `mojave status` showed 4 of 4 ready with a spare fault, and exited with 0.

**Cause.** The [test for a quorum](cut-off-validator-stays-ready.md) took advancing rounds as its proof. The halves decided the same commits, but signed different headers.
A validator halts only when 2f+1 contradict it, and was not ready only from 33 uncertified blocks on.

**Fix.** The same timer also runs for the oldest decided block without a certificate. `status` then exits with 1, and lists each member's executed and certified height.
Halves that are idle at one height show it from their first new block on. Two old disks alone do not diverge: both validators recover for good, and were never ready.

**Cost.** None. The result is only reported.

**Test.** `committee_that_has_diverged_into_two_halves_is_not_ready`.
