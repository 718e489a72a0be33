# Testing upgrades on real processes

## Problem

The simulator covers mixed versions, but never reads a disk that release 0.1.0 wrote. The one stored network was stopped while idle.

## From 0.1.0

The released binary ran 2 shards of 4 validators, with up to 250 transfers and purchases per second, continuous moves and a payout. At a random instant all
processes got SIGKILL, at once or within a second, or were stopped cleanly. About a third of the networks came from the ceremony. In most runs the new build was
also killed three times within its first second.

Each run then read the record of every confirmed request **before** any resend, which would hide a loss. It resent all requests under protocol 1, under
protocol 2 and, where the snapshot interval was short, after sealing. It compared the balances and the old index cursor with the outcomes.

| Build | Runs | Failed |
|---|---|---|
| Before the archiver | 65, with 151,250 requests. All 56 kills followed a view with a copying move, and 30 one with a switched move. | 0 |
| With the archiver | 24 | 7, by the deadlock below |
| With its fix | 18 | 0 |

A kill cannot aim at the phase `caught_up`, which never outlasts a block. One killed network became `killed-network.tar.xz`.

| Finding | Cause | Fix |
|---|---|---|
| A burst of resends of archived records stayed unresolved. The first guess was the rate limit of look-ups. | All 64 threads of the pool waited for file reads that were queued on the same pool. | The archive has its own runtime. |
| With the clock 400 days ahead, 39 of 48 payouts were refused as `id_in_future`. | Reads and resends kept rounds running at the old time, so no rule for idle periods applied. The requests that confirmed the clock committed before the peers had followed. | Three empty vertices after a jump of the own timestamps |
| The first fixture would have failed after a day. | Its requests expire with the record retention. | Its genesis retains records for 31 years. |

## Rolling

Runs 1 to 4 in [earlier-measurements.md](earlier-measurements.md#rolling-upgrade) used a separate build whose table of protocol versions ended at 1. CI would have to
compile twice for that, so it uses `--max-protocol-version`. Neither tests two wire versions, since this release has only one.

We expected an activation to need `--ignore` only for validators that are down. In two of three runs without it, some that withheld never recorded their support.
