# HTTP/2 connections kept the memory of their largest burst

**Found by** a tester of the connectors, a model, who saw over 1.4 GiB for waiting calls and did not find their bound.

**Trace.** We guessed that a waiting call costs far more than it is charged. But with 16,000 calls per connection that wait for a body or a window, the gateway levelled off below 500 MiB.
Calls that are answered did not level off: each connection that had once sent 16,000 health checks kept 17 MiB, without a token. With 60 such connections the gateway had 1,166 MiB, and the limit on connections allows 8,192.

**Cause.** The HTTP/2 library never shrinks a connection's table of streams, and no limit counted it.

**Fix.** A connection is charged for the most streams that it has had. Idle connections share 262,144 entries, and all share four times as many. A caller without a token has only idle ones, so it cannot close a connection with a call in progress.
The same 60 connections now leave the gateway at 577 MiB.

**Cost.** Beyond 16 idle connections that have each had all their streams in use, the longest idle one is closed. The limits bound the memory but do not make it small: a caller with a token can fill about 1 GiB of tables, and 65,536 seat streams took 1.05 GiB with theirs.

**Test.** `idle_connection_is_closed_for_the_stream_table_of_its_past_burst`
