# A forked Python process hung

**Found by** the tester of the SDKs, the gateway and the Rust client. A child never reached the gateway if it was forked during a name lookup, or had the process id of an exited ancestor.

**Cause.** In the first case it inherited a lock of the C library. In the second it took the ancestor's event loop, which has no thread in the child, for its own.

**Fix.** A fork waits until the SDK's lookups have ended. A process is identified by its id and its number of forks.

**Cost.** A fork can take as long as a name lookup. Lookups of other libraries are not covered.

**Tests.** `test_fork_during_name_resolution_inherits_no_lock` and `test_child_with_the_process_id_of_an_ancestor_works` in `sdk/python/tests/test_deadlines.py`.

## A lookup's thread held the lock while it exited

`test_fork_during_name_resolution_inherits_no_lock` failed once in CI, and looked like a timeout on a loaded machine. In a loop it failed 4 times in about 2,300 runs,
and the stack of the two that were inspected showed the child inside the C library's `getaddrinfo`. So it had inherited a real lock, although the fork had waited for the lookup.

Each lookup had its own thread, and the fork was released just as that thread exited. glibc frees a thread's resolver state at its exit, under a global lock; that is our reading of the cause, and we did not trace it.
`Thread.join` would not help, since it returns before the C thread has ended. Lookups now run on threads that are reused and never exit. The same loop then passed 4,000 of 4,000 runs.

## gevent

Under gevent the SDK's loop is a greenlet of the application's thread, and asyncio records the running loop per thread. Django saw that loop and refused its queries.
A real thread would need gevent's own API for its locks and sockets. Instead, the loop clears that record while it waits in its selector, which is the only point where other greenlets run.
`Thread.start` was a second such point, so the resolver starts its threads without waiting for them.
