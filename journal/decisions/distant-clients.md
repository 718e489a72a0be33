# Subscriptions and reads under long delay

## Problem

Two lifetimes in the validator ended every attempt once the network was slow enough.

1. A watch lasted 10 s. With a one-way delay of 30 s, a request is certified 2 minutes after it arrives.
2. A height stays readable for 5 s, 512 blocks or 32 MiB. A read arrives one round trip after its probe, so on a busy shard a client with a
   round trip above 5 s never got an answer.

## Watches

| Option | Verdict |
|---|---|
| A multiple of the measured commit time | Unknown before the first commit, and on a validator that proposes nothing |
| No lifetime | The watch on the recipient of a rejected transfer never ends |
| **10 s and 64 blocks, whichever ends later** | Chosen. It slows down exactly as the shard does, and changes nothing on a busy one. |

An idle shard has no blocks, so a client at its limit would stay there for good. For such a client the time alone counts.

## Reads

| Option | Verdict |
|---|---|
| An undo log that grows after a miss | Memory grows with load times delay, on any client's request |
| The queries ride on the probe | The validators answer at different heights, and a hot account differs at each |
| The client guesses a future height | It never comes if the shard goes idle |
| **Each validator answers at a run of consecutive heights from the arrival on** | Chosen |

Any certified height at or above the probe's is linearizable. If the shard stays busy, the runs overlap once they are longer than the spread of
the arrival times, and the client lengthens them eightfold after each timeout. If it goes idle, all runs end at the same height. A validator keeps one
queued query and no old state.

The client uses it only after f+1 validators have reported the height as unavailable, so a nearby client pays nothing. In the simulator, with
20 ms between validators, 30 to 36 s to the client and an account that changes in most blocks, a read took 275 s and a cross-shard transfer 69 s.

Several reads at one height, as an audit makes them, still need that height to stay readable.
