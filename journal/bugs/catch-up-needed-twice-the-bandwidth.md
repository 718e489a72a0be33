# Catching up needed twice the shard's bandwidth

**Found by** the work on [congestion](../decisions/congestion.md).

**Symptom.** After a restart under load, a validator whose downlink carried less than twice its shard's traffic never caught up.

**Cause.** While its DAG is behind, it drops the batches that peers push and must fetch them later. Fetches of old batches took the bandwidth that
the rounds needed, so the DAG stayed behind. Fetches were also repeated while their replies were queued on the link.

**Fix.** It fetches the batches of commits only once its DAG is level. It repeats a bulk fetch only after f+1 peers have answered a later ping,
or after the longest fetch delay.

**Cost.** Execution of missed blocks starts after the rounds are fetched, and a lost bulk reply is requested again up to a round trip later.

**Test.** `validator_catches_up_with_less_than_twice_the_bandwidth_of_its_shard`, at 1.3 times.

## On a link that drops packets

The simulator's queue is unlimited, and shared by all lanes. On a real link each connection has its own, so votes and pongs pass proposals and replies.
With real processes behind `tc tbf`, the validator still fell behind without end. A count of received bytes by message showed what crossed the link twice:

| Waste | Measured, of a link of 1,500 kB/s | Fix |
|---|---|---|
| Parity for the packets that the full queue dropped, which kept it full | About 500 kB/s, by subtraction | A loss under congestion and queueing delay turns parity off |
| Vertices and batches that were fetched because of their votes, while the pushed copy was queued | Up to 500 kB/s | Votes cause no fetch of a vertex over 6 rounds ahead |
| Rounds that were requested from a second peer after 100 ms, or up to 16 replies at once | Up to 400 kB/s | The timeout follows the size of the reply, and restarts with each. Requests overlap only on a long round trip. |
| 192 open requests for batches, whose replies filled the queue | Not separable | A window that follows the delay of the replies |

Four validators took 3,200 transfers/s (1 MB/s), and one was down for 15 s. Its downlink was an `ifb` device with `tbf` and a queue of 100 ms. The load average was 100 to 280 on 32 cores.

| Bandwidth, relative to the shard's | Before: level after | After |
|---|---|---|
| 2.5 | 9 s. An earlier run with another set-up was not ready after 100 s. | 9 s |
| 1.9 | That earlier set-up: not after 100 s | 19 s |
| 1.5 | 12,408 blocks behind after 180 s | 21 and 58 s |
| 1.5, with `--no-datagrams` | 3,753 blocks behind after 61 s | 96 s |
| 1.25 | Not run | 10,258 blocks behind after 180 s |

The other rows are from a version that also skipped the batches of held vertices over 6 rounds ahead. It took 59 to 162 s at 1.5, and a survivor then lacked an undecided block.
A window that started at 64 was level at 1.5 after 27 to 104 s in 6 of 7 runs, but failed the simulator's test above.

**Cost.** A validator that lacks 128 rounds waits 1 s, not 100 ms, for a silent peer. After an overflow, the next random loss needs a repair.

**Tests.** `queued_proposals_are_not_fetched_because_of_their_votes`, `queued_rounds_are_not_requested_from_another_peer`, `packets_that_a_full_queue_drops_cause_no_parity`,
`window_keeps_the_queue_of_a_slow_link_short`.

**Not fixed at 1.25 times, and not reliably at 1.5.** Two causes are known:

- A reply with rounds that takes over a second is still requested again, because only time tells a slow peer from a silent one. Timeouts that followed the slowest recent
  reply instead of the newest showed no clear gain. `rounds_that_are_queued_for_over_a_second_are_requested_once` is expected to fail.
- Every run at 1.5 and below made a state sync, whose pacer never goes below 4 MB/s, and its rounds fell behind during the download.

A floor of 250 kB/s did not help, and was not kept. These runs had the same load and downtime, but shaped the validator's ports on loopback, relative to the 0.6 to 0.9 MB/s that it had received before its stop.
The load average was 110 to 500, and a run ended after 150 s.

| Bandwidth | Floor of 4 MB/s | Floor of 250 kB/s |
|---|---|---|
| 2 | Level after 20 and 41 s | Level after 21 and 31 s |
| 1.5 | Level after 123 s; 1,752 and 8,335 blocks behind | 310, 1,533 and 11,390 blocks behind |
| 1.25 | 2,096 blocks behind | 2,944 blocks behind |

A second pair at 1.25 is omitted: its reference rate was sampled during an overload, so its link carried about half of the shard's traffic. At 1.5 the lag also grew between the downloads, when the pacer is idle.

No automated test shows the whole case: the simulator catches up at 1.25 times, also after 45 s of downtime.

## Pausing pushed batches

Batches are about 60% of what a validator receives, and it drops them while its rounds are behind. So peers stopped pushing them, and fetched rounds counted as progress for the stall timer, which starts state syncs.
Four real validators took 3,200 transfers/s, and one was down for 20 s behind `tbf` with a queue of 100 ms. These are single runs at a load average of 90 to 160, which ended after 158 s.

| Version | Level at 1.5 times the bandwidth | At 1.25 times | Simulator |
|---|---|---|---|
| Before | 132 s | 6,722 blocks behind | Passes |
| No batches for a peer whose newest known round is 64 behind | 61 s | 135 s | A validator at a round trip of 4 s always appears that far behind, and never caught up |
| The validator asks for the pause, and its next proposal ends it | 61 s | 135 s | `validator_catches_up_with_less_than_twice_the_bandwidth_of_its_shard` fails |

In that failure a state sync began after 15 to 20 s, and requested up to 408 kB/s over a link of about 150 kB/s. Why it began was not traced. Every real run made one state sync too.
The two parts were not measured separately on a real link. Neither is in the tree; the commit "Pause pushed batches for a validator that is far behind" has the last version.
