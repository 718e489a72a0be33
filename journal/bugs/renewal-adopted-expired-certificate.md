# A gateway replaced its valid certificate with an expired one

**Found by** a tester of public use, a model.

**Symptom.** After a renewal had written an old certificate, every new TLS connection failed, and the gateway logged nothing.

**Cause.** A reload checked only that the key matches.

**Fix.** A certificate that is expired or not valid yet counts as unusable, so the previous one stays and a warning is logged. It is adopted once it is valid. At the start it only causes a warning, since there is no other one.
Intermediates are not checked, because chains often carry an expired cross-signature.

**Test.** `renewal_adopts_expired_certificate` in `tests/bugs`
