# The SDKs did not retry an unreachable gateway when they connected

**Found by** a model's review, and then reproduced.

**Symptom.** `connect` failed at once as `unreachable`, although the guide says that each call retries that error. A backend could not start while its gateway restarted.

**Cause.** It retried only `unavailable`, so that a wrong URL would fail early.

**Fix.** It retries the same errors as every other call.

**Cost.** A wrong host, port or certificate is reported only after the timeout, 60 s by default.

**Tests.** `test_connect_retries_an_unreachable_gateway` in Python, and `connect retries an unreachable gateway` in TypeScript
