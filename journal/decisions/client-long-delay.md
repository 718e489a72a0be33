# The client under long delay

**Problem.** At 10 s of one-way delay on real sockets, a read of an idle shard never finished. A probe was dropped after at most 8 s and sent again under a new id,
so every reply was for a forgotten id. A routing refresh was replaced after 1 s, a status call ended after 2 s, and a plan expired after 10 s, which already failed at 2 s of delay.
The latency estimates could not help, because they only saw replies that had arrived in time.

| Option | Verdict |
|---|---|
| Double the timeouts without a limit | Not built. After an outage of a minute, a read would wait up to another minute. |
| Resend under the same id, and accept late replies | Chosen. In the model, a first read at 30 s of delay takes two round trips. |
| Resend every waiting probe | Not built: a gateway starts up to 1,000 probes per second of outage. Only a shard's newest probe is resent, and its quorum also serves the older ones. |
| Measure the round trip with echoes whose id is their send time | Chosen, for deadlines and to stop useless resends. It needs no state per message, and sends nothing until a timeout repeats. |

An echo that waited for a handshake or a paused validator overstates the round trip, so a slow one is repeated at once. The estimate is the (f+1)-th longest sample, which
f liars cannot raise. It therefore ignores up to f slow honest validators: a read that needs one of them still completes, but only within the caller's unscaled deadline.

A deadline cannot follow a delay that has not been measured yet. The CLI therefore waits for a first answer before it starts a call.

## Copies of one request

Each of k calls with one key was sent, and each of the k refusals walked all k calls. Sharing one submission among equal requests would not have bounded different bodies under one key.
Sending only one call per key would let an invalid body delay the valid one. So 16 are sent and the rest wait: 50,000 copies cause fewer than 300 submissions.
