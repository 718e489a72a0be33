# After a switch to TCP, an outage of TCP alone stopped all transfers

**Found by** the fixer of validators and restores, a model, as a [lead](../decisions/reports-without-a-fix.md#leads-on-validators-and-restores).

**Symptom.** Once lossy UDP had [moved the frames to TCP](lossy-udp-avoids-tcp.md), transfers stopped at the start of an outage of TCP, although UDP worked.

**Cause.** There were three.

1. A connection without acknowledgements sends too few packets to complete a sample of its loss soon.
2. A return to UDP could not help. The peer releases no block after a gap in the stream, and the missing frames were only in the kernel's buffer. They could not be repeated either, since a whole frame on TCP has no offset and would have been delivered twice.
3. A path that fails tells its peer over TCP which blocks are abandoned. The peer releases no later block until then.

**Fix.** While TCP is selected, frames travel as segments, which have offsets, and the sender keeps those that the kernel has not seen acknowledged. Two unanswered retransmissions select UDP, which starts at the oldest kept byte.
While TCP is stalled, unanswered probes do not fail the path. A first attempt lacked that, and hung in the simulated network with 30% of UDP lost. No format changes.

**Result.** Four validators and a gateway as processes, four closed-loop senders, 30% of UDP lost for at least 14 s, and then all TCP of the validators for 30 s. One run each, on 32 cores at load averages above 100.

| During the outage | Before | After |
|---|---|---|
| UDP is clean | 4 transfers | 1,091, for 16 to 18 s |
| UDP still loses 30% | None | 121, for 16 to 18 s |

Without a switch, transfers continued for 8 to 10 s, until the keepalive of an idle connection expired. They stopped within 2 s, before and after the fix, if the outage began a few seconds after the gateway's start. That was not traced.

**Cost.** While TCP is selected, a frame has a segment's header and is copied twice more, and a busy path sends 4 empty segments per second.

**Test.** `frames_return_to_udp_once_and_in_order_when_the_selected_tcp_connection_stalls`

## Open

An outage of TCP that outlasts the connections' timeout of 16 s still stops all transfers until it ends, with or without a switch, since a path ends with its connection. `tcp_outage_stops_transfers` shows it.
A path that outlived its connection would still lack the `bulk` lane and every new handshake, so it was not built.
Frames also wait for TCP if its outage starts within a round trip of the switch, or while the path is closed.
