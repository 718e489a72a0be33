# How fast a client sends its backlog

[docs/flow-control.md](../../docs/flow-control.md#clients) has the rules. This replaces the credit of [the earlier send queues](overload-backlog.md).

## Problem

In an unannounced sale, a backlog drained at 450 to 1,000 calls/s for 30 s beside idle validators, and a request caused up to 1.0 refusals and 0.2 resends.
