# A bundle from before a restore

**Found by** the tester of the protocol's arguments, by review.

**Symptom.** After a restore, a faulty validator answered pulls with a bundle of a kept block. In 1,000 rounds a correct validator proposed that
bundle 165 times, and the current segment with the same number never.

**Cause.** Channels start at segment 0 in each generation. Execution ignored the old bundle, but the relay took it for a proposal of the current
segment, and trimmed the correct copies as repeats.

**Fix.** The relay accepts only bundles of the newest generation.

**Cost.** None.

**Test.** `bundle_of_an_earlier_generation_does_not_displace_a_current_one` in `crates/validator/src/relay/tests.rs`.
