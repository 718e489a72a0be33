# Catching up needed twice the shard's bandwidth

**Found by** the work on [congestion](congestion.md).

**Symptom.** After a restart under load, a validator whose downlink carried less than twice its shard's traffic never caught up.

**Cause.** While its DAG is behind, it drops the batches that peers push and must fetch them later. Fetches of old batches took the bandwidth that
the rounds needed, so the DAG stayed behind. Fetches were also repeated while their replies were queued on the link.

**Fix.** It fetches the batches of commits only once its DAG is level. It repeats a bulk fetch only after f+1 peers have answered a later ping,
or after the longest fetch delay.

**Cost.** Execution of missed blocks starts after the rounds are fetched, and a lost bulk reply is requested again up to a round trip later.

**Test.** `validator_catches_up_with_less_than_twice_the_bandwidth_of_its_shard`, at 1.3 times.

**Not fixed on a link that drops packets.** The simulator's queue is unlimited. With real processes, 3,200 transfers/s (1 MB/s), 15 s of downtime
and a downlink limited by `tc tbf` with a queue of 100 ms, the change did not help. One run each:

| Bandwidth, relative to the shard's | Before | After |
|---|---|---|
| 1.5 (also with `--no-datagrams`), 1.9, 2.5 | Not ready after 100 s | The same |
| 4, polled every 5 s | Ready after 5 s | Ready after 10 s |

Each failed run also made a state sync, which competes for the link. In one, the DAG became level and then fell behind again. Fetches are not
limited to the bandwidth that live traffic leaves, which is the likely cause. No automated test shows this case.
