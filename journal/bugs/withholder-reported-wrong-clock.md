# The status blamed the clock of a withholding validator

**Found by** a developer, a model, on a new test network.

**Symptom.** `mojave status` said that a validator with `--behavior withhold` "ignores that its clock is 1799611799 s ahead". It did so if that validator started after its peers had confirmed their clocks, until the first block.

**Cause.** A genesis without `created_at_ms` has the time 0, so each validator needs a confirmation of its clock. The behavior dropped both sources that an idle network has: a client's report, and the validator's own question
to its peers. Correct validators were not affected.

**Fix.** Every behavior passes a client's clock, like a status request, and `withhold` asks its peers for theirs. It still answers no such question.

**Test.** `tests/bugs/scripts/withholding_validator_reports_wrong_clock.py`, with one step for each source.
