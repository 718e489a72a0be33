# A forked Python process hung

**Found by** the tester of the SDKs, the gateway and the Rust client. A child never reached the gateway if it was forked during a name lookup, or had the process id of an exited ancestor.

**Cause.** In the first case it inherited a lock of the C library. In the second it took the ancestor's event loop, which has no thread in the child, for its own.

**Fix.** A fork waits until the SDK's lookups have ended. A process is identified by its id and its number of forks.

**Cost.** A fork can take as long as a name lookup. Lookups of other libraries are not covered.

**Tests.** `test_fork_during_name_resolution_inherits_no_lock` and `test_child_with_the_process_id_of_an_ancestor_works` in `sdk/python/tests/test_deadlines.py`.
