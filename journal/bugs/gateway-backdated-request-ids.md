# A gateway alone could backdate an SDK's request ids

**Found by** a reviewer of [the fix for wrong device clocks](device-clock-broke-ids-and-tokens.md), and reproduced by a tester of the clients, both models.

**Symptom.** A gateway reported a time almost 24 hours back. It executed the next payment and withheld its outcome. 15 s later, a resend through an honest gateway got a final `outcome_unknown`.

**Cause.** The SDKs took the median of three times, but the gateway supplies two of them. A certificate is only a lower bound, and the gateway can omit it or send an old one.

**Fix.** An id is at most a twelfth of the record retention behind the device's clock, so a record lasts for at least 22 of 24 hours. Tokens and expiry times were never dated back.
Going back only after `id_in_future` was rejected, since that refusal has no proof either. Only the outcome of a new request bounds the time from above, and a fast device gets none.

**Cost.** A device that is over 2 hours fast gets `id_in_future`. The SDKs know the retention of genesis, and not one that a proposal has set since.

**Tests.** `gateway_backdates_request_ids` in `tests/bugs`, and a unit test in each SDK
