# An `AsyncLedger` failed on a second event loop

**Found by** reading public reports about other programs. In a second `asyncio.run`, a call raised `RuntimeError`, and later ones hung.

**Cause.** Its connections and its batcher belonged to the first loop, which was closed.

**Fix.** It keeps both per event loop. That also serves forked processes, so the blocking `Ledger` no longer copies its client.

**Cost.** Each loop opens its own connections.

**Tests.** `test_asyncio_client_works_on_later_event_loops_until_it_is_closed` in `sdk/python/tests/test_deadlines.py`.
