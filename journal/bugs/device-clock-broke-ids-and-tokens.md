# A device with a wrong clock could not buy or enter

**Found by** a tester of public use, a model.

**Symptom.** With a clock 10 minutes slow, every scan token was expired. With one 3 minutes fast, every request was `id_in_future`.

**Cause.** The SDKs corrected their clock only by ledger times that were ahead of the gateway's clock.

**Fix.** `/v1/network` has the gateway's time and a recent certificate. The SDKs use the median of those two and the device's clock, and verified outcomes renew the certified time.
The gateway's time alone was rejected: a dishonest gateway could extend the lifetime of ids and tokens, and one with a wrong clock would break correct devices.
The offset is relative to the device's clock, since a monotonic one stops while a phone sleeps.

**Cost.** A gateway downloads one block every 5 s while the ledger is busy. A slow device on a ledger that was idle for over a minute is corrected only up to the last block, until it has an outcome.

**Tests.** `slow_device_clock_expires_scan_tokens` and `fast_device_clock_refuses_purchases` in `tests/bugs`, and a test of the median in each SDK
