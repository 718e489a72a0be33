# Lossy UDP kept traffic off a clean TCP connection

**Found by** a tester, as a [lead](validator-leads.md).

**Symptom.** With 30 to 50% of UDP lost and TCP clean, every request settled, but the median took up to 1.1 s instead of 21 ms.

**Cause.** A path closed only when it made no progress, and one answered probe opened it again.

**Fix.** Closing at a loss rate would slow the links that lose TCP too, where UDP with parity is several times faster. So `datagram/selector.rs` compares both.
While UDP is lossy, empty segments go over TCP, and `TCP_INFO` tells how many were lost. If TCP is clean the frames take it, and probes measure UDP.
No format changes: every release that has paths ignores an empty segment, and answers a probe.

**Result.** Four validators and a gateway as processes, two closed-loop senders, and random loss by `nft` on the loopback device of a network namespace. One run each,
at load averages of 100 to 180 on 32 cores. Without loss, they had medians of 22 to 31 ms. The runs with 50% of both, and all after the fix, leave out the first 15 s; the others 10 s.

| Loss | Before: transfers/s, median, p99 | After | Frames over UDP, after |
|---|---|---|---|
| 30% of UDP | 49, 32 ms, 142 ms | 80, 23 ms, 60 ms | 1% |
| 50% of UDP | 8, 216 ms, 653 ms | 64, 24 ms, 199 ms | 0% |
| 50% of both | 4, 266 ms, 6.8 s | 5, 267 ms, 4.6 s | 99% |

Within 20 s of the loss's end, all frames took UDP again.

**Cost.** While UDP is lossy, a busy path sends up to 100 small segments or 4 probes per second, and reads `TCP_INFO` at each flush. A path needs 64 frames to
measure TCP, so one with little traffic switches late. The `control` frames that are in flight at the switch can be lost, and are repeated.

**Test.** `frames_take_tcp_while_only_udp_is_lossy`.
