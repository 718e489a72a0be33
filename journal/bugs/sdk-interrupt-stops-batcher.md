# One interrupt blocked every later Python `submit`

**Found by** the tester of the SDKs, the gateway and the Rust client. After a signal handler raised inside `submit`, no later one returned.

**Cause.** The caller marked a flush as scheduled before it scheduled it. An interrupt could also break the chain in which each thread wakes the next, publish a loop without a thread, or leave the lock of a `concurrent.futures.Future` held, which blocked the loop.

**Fix.** A flush is recorded after it is scheduled, and a loop is published after its thread has started. Every blocking call waits on a `Waiter`, which shares no lock and checks its own result every 2 s. A submission also has a deadline in its caller, after which it is unresolved with `timeout`.

**Cost.** In three alternating runs of `measure_rate.py` on a busy machine, a `submit` from 1,000 threads took 428 to 596 µs of CPU instead of 380 to 540, and one from 1,000 tasks 121 to 168 µs instead of 99 to 121.

**Tests.** `test_interrupt_at_any_point_blocks_no_later_call`, which raises at each function entry and return from C in turn, and `test_submission_times_out_if_the_batcher_loses_it`, in `sdk/python/tests/test_deadlines.py`.
