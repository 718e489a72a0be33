# The documents disagreed on the longest delay

**Found by** the review of the documents' promises.

**Symptom.** The guarantees promised commits under any message delay, and the list of timeouts named a longest round trip of 10 minutes.

**Cause.** The promise holds for the protocols, and no timeout of theirs ends an attempt. But every message needs a TCP connection, and Linux ends a handshake
after a fixed number of retransmissions.

**Attempt.** Plain sockets on Linux 7.3, through `tests/long_delay/delay_line.py`, with the dialer's `TCP_SYNCNT` at 127:

| Round trip | Other settings | Result |
|---|---|---|
| 570 s, 700 s | The listener's `TCP_SYNCNT` is 10, as in a validator | A request and its reply arrived |
| 1,000 s | The same | The listener never accepted the connection, and reset it |
| 1,000 s | The listener's is 127 | A request and its reply arrived |
| Any | `TCP_SYNCNT` of 128 | `EINVAL` |
| 200 s | The largest `TCP_USER_TIMEOUT`, and at most 1 s between retransmissions instead of 120 s | `ETIMEDOUT` after 135 s |

The last row is the kernel's limit at a smaller scale: no option keeps a dial alive beyond 127 retransmissions, which at the longest interval take about 4 hours. A new
attempt is a new socket, to which the late answer does not belong. So no setting or backoff removes the bound; only a transport without TCP could.
The listener keeps its 10 retransmissions, because each further one lets a forged SYN hold a slot of the backlog and draw another packet.

**Fix.** Both documents now say that the protocols assume no bound on delay, and that a connection needs some attempt whose round trip is at most 10 minutes.
Longer delays that end stop nothing for good, because dials repeat without limit.

**Test.** `handshake_longer_than_every_initial_timeout_completes` and `scripts/test-long-delay` cover the endpoint's own timeouts. None covers the kernel's.
