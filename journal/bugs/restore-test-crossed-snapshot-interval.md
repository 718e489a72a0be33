# A restore test failed at every tenth minute of the clock

`damaged_uncertified_block_is_not_discarded_without_consent` failed once in CI, whose output was cut before the report.

The first guess came from reading the code: the archiver may store a block twice, so that damage to one copy would not stop a restore. That was wrong.
Under load the test passed 40 times in a row, and then failed in 2 of 95 runs, both at once. A third failure was caught with its directory, and its logs began at 07:10:04.

The test sets `snapshot_interval_ms = 600000` to get no snapshot, and deletes the survivors' stored blocks, which they must then execute again.
But a snapshot is due at each multiple of the interval in ledger time. A network that runs across such a multiple flushes its state, and no longer executes
the blocks before it. The test had then deleted the only reachable copies of a block. The product was right.

The first fix was the longest interval, 24 hours, which left the seconds around 00:00 and 12:00 UTC, where the intervals of the two shards end.
The five tests that need no snapshot now compute an interval that does not end in the next hour. `no_snapshot_is_due_within_an_hour_at_any_time_of_day` checks that choice.
`scripts/test` now repeats the reports of failed tests at the end of its output.

## A second test hung

Repeating the whole suite under load showed `two_survivors_keep_every_settled_transfer_without_the_archiver` waiting for 17 minutes. One host's restore had found its port in use,
and the plan waited for that host. The tests took a killed validator for gone once its main thread was a zombie, but its other threads still had the socket.
They now wait for the last thread, and the plan has the tests' timeout.

## A third test copied half of a database

`cursor_survives_a_restored_database_only_if_the_order_is_the_same` failed in 4 of 5 runs of its test binary on a busy machine. It copied the SQLite file after stopping the indexer,
and needed the last connection to have merged the write-ahead log. But a dropped reader's connection stayed open for up to 40 ms more, in the thread that closes idle ones.
That thread now has a weak reference, and the test uses the product's backup.
