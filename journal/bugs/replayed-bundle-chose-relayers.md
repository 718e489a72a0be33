# A replayed bundle chose the relayers

**Found by** the fixer of [forged bundles](forged-bundle-chose-relayers.md), a model, by reading.

**Symptom.** A faulty validator could order an old, true bundle again. The relay then preferred the validators that were eligible in that old block, which may be down.

**Cause.** The relay took the `eligible` set of the last executed bundle, whatever its height.

**Fix.** It keeps the set of the highest header of each shard. That costs nothing.

**Test.** `replayed_header_restores_no_older_eligible_set`
