# Consensus timeouts under loss and long delay

## Stalls under loss

Three withholders of ten and 15% loss stalled a shard for 8 s. Every round then needs all 42 exchanges between the seven honest
validators. `three_withholders_and_15_percent_loss_cause_no_long_stall` reproduces it by dropping whole messages, for 60 s at a
round trip of 50 ms, with four seeds. Each row adds to the one above, unless it says otherwise.

| Change | Commits | Longest stall per seed |
|---|---|---|
| None | 39 to 49 | 6.1 to 9.9 s |
| Restart the request for rounds at each quorum | 43 to 52 | 6.3 to 9.1 s |
| Time retries by the median time to f+1 votes, not to the certificate | 51 to 52 | 7.6 to 9.2 s |
| Double the timeout every 4 attempts | 52 to 56 | 6.4 to 7.9 s |
| Repeat the own ballots to all peers during a stall | 61 to 72 | 3.6 to 7.0 s |
| Remove the restart again | 53 to 64 | 4.5 to 7.5 s |
| The minimum of 9 samples instead of the median | 101 to 110 | 2.8 to 4.1 s |
| Instead: the minimum, but doubling at each attempt | 79 to 97 | 3.7 to 7.3 s |
| Instead: the minimum, but without repeated ballots | 72 to 82 | 4.0 to 5.7 s |
| Ask known holders again between the steps of a rotation | 95 to 106 | 3.3 to 3.7 s |
| **A minimum per voter, and the 2f-th smallest of those** | 112 to 116 | 2.5 to 3.6 s |

The cause was feedback: the samples contained retransmissions, so the timeout lengthened itself up to its limit. We guessed that f+1 votes
would be free of that. They are not, because a vote needs three messages, and so arrives at the first attempt only 61% of the time.

The restart gained nothing, and a validator on a slow downlink never caught up with it: each reply of 400 kB stalled the link, which caused the next request.
The last row replaces f+1 votes because those may all come from the author's own region, which would repeat every proposal.

What remains are rounds of up to 1.4 s, of which a slot that needs a fallback leader waits for several.

## Long delay

Timeouts ended at 1 s, so at 30 s of one-way delay each was repeated 60 times per round.

| Option | Verdict |
|---|---|
| No limit on the backoff | After an outage of an hour, the next attempt may be an hour away |
| A limit that follows the time to a certificate | The same, if the outage is among the first samples |
| **Pings that carry their send time, only while rounds are slow** | A lost ping gives no sample. Queued ones give a few long samples, so the estimate at most doubles per interval. |

At n = 4 and 30 s, a validator sends 20 to 21 messages per commit, against 9 without delay, and 5 to 6 per second in the first 300 s.
There are 18 to 19 commits in 20 round trips. Fault-free latency at 50 ms is unchanged: p50 113 ms, p99 141 ms.

## Invented links

One request per missing certificate was shared by all proposers that link it. Faulty ones linked an invented digest first, and used up the
rotation and the backoff before the only honest holder proposed: 11 to 16 rounds in 20 s instead of 353. With one request per linker there are 173, the same
as without invented links. The rest is the one round trip per round that fetches the hidden certificate.

## The rules in release 0.2.0

| Missing | Noticed by | Repair |
|---|---|---|
| A vote for an own vertex | A timeout | Repeat the proposal to that peer |
| A vertex or batch | f+1 votes, a certificate or a decision; for a leader's batch, one vote | Fetch it from a voter, and then from each other peer if it has f+1 votes. Each vertex that names a batch has its own timer and sources. The batches of a missing vertex come in the same round trip. Votes cause no fetch of a vertex over 6 rounds above the newest complete vertex. |
| A certificate | A proposal that links it | Fetch it from each proposer that links it, with a separate timer for each |
| More than 4 rounds | f+1 peers are that far ahead | Fetch up to 128 rounds per request, with one more request open to that peer per 250 ms of round trip. Missing batches of commits are fetched once the rounds are level, 4 to 4,096 at a time: as many as keep the replies within twice their lowest delay plus 20 ms. |
| Something unknown | No new quorum within a timeout | Repeat the own ballots, exchange progress, and fetch the newest rounds |
| Rounds that f+1 peers have deleted | Their replies | Ask the validator for a state sync |

Replies come from the log when the data has left memory.
