# An SDK kept its clock offset after the device's clock was corrected

**Found by** a tester of the clients, a model.

**Symptom.** A device connected while 3 hours slow, and NTP then corrected it. Its next payment got `id_in_future`, and a scan token for 1 s was admitted 15 s later. After a correction from 2 days fast, every payment got a final `outcome_unknown`.

**Cause.** The offset is relative to the device's clock, and only some refusals or a read after 30 s measured it again.

**Fix.** The SDKs compare the wall clock with the monotonic one. The offset ends if the wall clock steps back, or forward by about a positive offset or more. Any step makes the next read measure it again, and so does any refused id while there is an offset.

**Cost.** A suspension looks like a step forward. So a slow device that sleeps for longer than its error makes expired tokens until its next read, which the manual already asks for. Keeping the offset would instead prolong tokens.

**Tests.** `corrected_device_clock_extends_scan_tokens` in `tests/bugs`, and a unit test in each SDK
