# Threads that shared a Python list iterator saw a false end

**Found** by the tester of the indexer, the SDKs and the audit. 3 of 4 threads got `StopIteration` after 10 of 301 entries.

**Cause.** A thread took an empty buffer after a read for the end of the list, although another thread had drained that page.

**Fix.** The event loop decides whether the list has ended, and a thread reads on until it has an item or that answer. The asynchronous and the TypeScript iterator
were not affected, and now have a test too.

**Cost.** None.

**Test.** `test_shared_blocking_iterator_continues_after_another_caller_drains_a_page`.
