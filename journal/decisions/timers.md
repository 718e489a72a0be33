# One timer table and one retry timer

## Problem

[Fair queues](fair-queues.md) removed budgets and estimators, but no timer. Four crates each had a copy of the poll deadline, and five components each kept a deadline, a counter and a formula
for their backoff. Some timers ran beside another one for the same purpose.

## Options

| Option | Verdict |
|---|---|
| A table with a slot per kind of timer, as in quinn | Not built. Most timers exist per request, peer or vertex, and a slot must be cancelled when its reason ends. |
| **A table of only the earliest deadline, which each poll clears** | Chosen: `TimerTable`. A timer that nobody asks for again is gone. |
| One periodic tick for all retries | Not built: an idle committee must be quiet, and a tick adds half its period to each retry |
| A typed instant and duration everywhere | Half done. `Backoff` and the constants of the archive, the volumes and the client service are `Duration`s. Instants, measured delays and the tuning are still `Micros`. |

`RetryTimer` and `Backoff` now repeat proposals, fence queries, fetches, requests for certificates, offers and manifests, and listings of the archive. Each kept its timeouts.

## Deleted timers

| Timer | Now | What changed |
|---|---|---|
| Prefetch of certificates | The timer of certificate requests | It backs off to 1.2 s while the next block does not exist, instead of asking every 150 ms |
| Probe of the peers' retention | The timer that asks for a snapshot, which never ran at the same time | It backs off like other retries, instead of repeating after four timeouts |
| Sweep of waiting queries | The sweep of watches | It also runs while the queue has room |
| Tick while the disk is nearly full | The tick of the mempool | No tick is added while other validators make blocks |

None is on the path of a request.

Compared on paper and kept: the pings of the delay probe could follow the stall timer, but would be six times rarer under long delay. The two timers of a channel's pulls cannot merge, since
acknowledgements would hide a gap. The two waits of the inbox are on the path of every round.

## Counts

A timer is a stored deadline, or the stored start of a timeout, whose expiry makes a validator act. Each kind counts once, however many instances it has. Rate limiters, the turns of fair queues and
timestamps of measurements do not count. We read the fields that hold a time in `src/` of four crates at `0900911`, and subtracted what this change deletes. Timers that other changes added since are not included.

| Crate | Timers | Before | After |
|---|---|---|---|
| `consensus` | Proposal, fence query, vertex fetch, batch fetch, round fetch, stall, snapshot need, ~~retention probe~~, ping, quorum wait, straggler wait, round interval, grace, postponed vote, outdated vote, budget exemption, clock hold | 17 | 16 |
| `validator` | Pipeline delay, verdict timeout, deferred verification, verdict delay, certificate request, ~~certificate prefetch~~, stall, admission delay, tick, ~~disk tick~~, watch sweep, ~~query sweep~~, held bundle, acknowledgement pull, gap pull, listing, second read, read pacing | 18 | 15 |
| `sync` | Offer request, search attempt, idle shard, download stall, lease renewal, lease expiry, manifest request, chunk timeout, avoided source, refused source, backup sources, ingestion batch, flush delay, upload wait, pacer probe, unlisted copy | 16 | 16 |
| `volume` | Look-up, repair, inspection, check, scrub, sealing step | 6 | 6 |
| All | | 57 | 53 |

| Mechanism | Before | After |
|---|---|---|
| Implementations of the poll deadline | 4 | 1 |
| Implementations of a retry with backoff, each with a deadline and a counter | 5 | 1 |
| `git grep -E 'fn \w*deadline'` in those crates | 16 | 15 |

The stall timers, leases and repairs count their doublings by rules of their own, and share only `Backoff`.
