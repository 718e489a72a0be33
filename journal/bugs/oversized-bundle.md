# A bundle that fits in no batch

**Found by** the tester of the protocol's arguments, by review.

**Symptom.** A faulty validator answered pulls with a valid bundle of 524,285 bytes. In the simulator the channel then delivered nothing
for 120 s, although 2,581 bundles of correct validators arrived.

**Cause.** The relay compared the bundle with the limit of a batch, but a batch adds 5 bytes. The relay noted the segments as proposed, the batch
builder dropped the bundle, and the correct copies were trimmed as repeats. An uncertified bundle had the same effect, since it gains its signatures after that check.

**Fix.** Where the relay notes segments as proposed, it measures the encoding of a batch with that bundle alone. We also compared the other limits that two
components apply: requests, plans, witnesses, the items of a batch and the descendants of a certificate. They agree, or leave a wide margin.

**Cost.** One more pass over the fields of each proposed bundle.

**Tests.** `channel_resumes_beside_a_bundle_that_fits_in_no_batch` in `crates/simulator/tests/simulator/oversized_bundles.rs`, and
`bundle_that_exceeds_a_batch_with_its_signatures_does_not_displace_a_smaller_one` in `crates/validator/src/relay/tests.rs`.
