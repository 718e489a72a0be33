# The packaged manual linked files that the package lacked

**Found by** the tester of deployment.

**Symptom.** The upgrade steps link `CHANGELOG.md`, which was not installed. Neither were the README with the known issues, an image, the test vectors and the journal.

**Cause.** The package had only `docs/*.md`.

**Fix.** It has all of them under their paths in the source tree. The pages have thus moved to `/usr/share/doc/mojave/docs`.

**Test.** `scripts/test-packaging` resolves the manual's relative links and the units' `Documentation=` in the extracted package.
