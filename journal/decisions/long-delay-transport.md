# Connections under long delay

## The problem

Commits must continue under any delay, and the simulator showed that they do. On real sockets they stopped: at 1.3 s of
one-way delay no restarted validator could connect, because two round trips exceeded the handshake timeout of 5 s. At 9 s
the TCP user timeout of 16 s closed every established connection too. Nothing was logged.

## Dialing

The times are computed from the schedules, for a one-way delay of 30 s, where a handshake needs 120 s.

| Option | First connection | Recovery after a partition of 10 minutes |
|---|---|---|
| A fixed 5 s | Never | Within 5 s |
| Double the timeout after each failure | 275 s: five failed attempts first | Up to 2 minutes, the kernel's SYN backoff |
| **Keep the oldest attempt, and replace a second one every 5 s** | 120 s | Within 5 s |

The oldest attempt has 160 s, doubled after each expiry. The second costs one descriptor and one SYN per interval. It is
closed before it completes, so the listener never attaches it and it cannot replace the connection that succeeds.

## What else was a timeout

| Found | Effect | Now |
|---|---|---|
| Two connections counted as a simultaneous dial only if opened within 5 s | They are opened 3 delays apart, so each end would close the one that the other keeps. | The window includes the handshake's duration. |
| `TCP_USER_TIMEOUT` was set before `connect` | It also limits SYN retransmissions. | It is set after the handshake, from the kernel's round trip. |
| The kernel's SYN and SYN-ACK retries | They end after 131 s and 63 s. | `TCP_SYNCNT` |
| BBR's 10 s filter on the least round trip | Each expiry cuts the window to 4 packets for a round trip. | CUBIC above a round trip of 2 s |
| A datagram write closed its path if unreported for 1 s | No path stayed open above a round trip of 0.6 to 1 s. | It follows the round trip of the probe that opened the path. |

The first plan was to derive the user timeout from the handshake's duration. A paused peer or a lost SYN inflates that for the
connection's whole life, and the user timeout concerns only the kernel's acknowledgements, so it uses `TCP_INFO`.
Handshake timeouts cannot: behind a TCP proxy the kernel sees no delay. They double on failure instead.

## Strangers

A longer inbound timeout must not let strangers hold more. It does not: the number of handshakes is limited, and the address with the
most loses one, those without a hello first. The timeout doubles per address, once per generation of failures, so
1,000 idle connections raise it from 5 s to 10 s and only for their own address.

## Testing it

The kernel of the test machine has no netem, and a TCP proxy hides the kernel's handshake and timeouts, which were the fault.
`tests/long_delay` uses one TUN device that returns each packet after the delay with its addresses swapped. That needs one network
namespace instead of one per host, and no checksum changes. [timeouts.md](../../docs/timeouts.md) has the results.
