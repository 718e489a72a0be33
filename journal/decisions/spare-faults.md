# Spare faults

## Problem

With three of ten organizations down, only warnings fired, although one more failure would have stopped every shard.

## Options

| Source of the count | What it misses |
|---|---|
| A Prometheus rule that counts ready validators | Each organization scrapes only its own validators. |
| A validator's connections | A paused or recovering peer, whose kernel keeps the connection open |
| The authors that consensus finds eligible as leaders | It also excludes healthy validators that are distant. The dashboard called those "unreliable". |
| A validator's connections, and the rounds that its peers claim | A paused peer of an idle committee |
| The gateway's status calls | It needs a gateway, and does not see the links between validators. |

## Decision

The last two are both exported, and `NoSpareFault` fires on either. The rule takes the maximum over a shard's observers, so one that is
cut off itself raises only its own warning.

A validator counts a peer as stalled if the peer has not reached the round that the validator had 10 s earlier, less 4. A fixed
number of rounds would mean different times at different loads. The rule applies only while rounds advance: a peer that catches up
in an idle committee proposes nothing afterwards, so its old claim would count against it until the next request.

The metrics of peers cover only the own committee. With all validators, 16 shards of 10 would have 25,440 pairs instead of 1,440.

## The dashboard

A validator without a quorum reports that it is not ready, so the dashboard called the survivors of an outage "recovering". If fewer
than 2f+1 members answer, none can be ready, and they are now shown as waiting. The status has no field for the cause, so any other
such validator is shown as not ready, with the three possible causes.
