# An SDK kept its clock offset after the device's clock was corrected

**Found by** a tester of the clients, a model.

**Symptom.** A device connected while 3 hours slow, and NTP then corrected it. Its next payment got `id_in_future`, and a scan token for 1 s was admitted 15 s later. After a correction from 2 days fast, every payment got a final `outcome_unknown`.

**Cause.** The offset is relative to the device's clock, and only some refusals or a read after 30 s measured it again.

**Fix.** The SDKs compare the wall clock with the monotonic one. The offset ends if the wall clock steps back, and a positive one shrinks by each step forward. Any step makes the next read measure it again, and so does any refused id while there is an offset.

The first fix kept the whole offset unless the step came within 5 s of it, to spare short suspensions. A tester of the fixes, a model, set a clock that was 3 hours slow to 20 s short, and a token for 1 s was again admitted after 15 s.
No threshold can tell a suspension from a partial correction, so the SDKs now take the earlier of the two times.

**Cost.** A slow device makes tokens that are shorter by the time that it has slept, or expired, until its next read. The manual already asks for that read.

**Tests.** `corrected_device_clock_extends_scan_tokens`, with a whole and a partial correction, in `tests/bugs`, and a unit test in each SDK
