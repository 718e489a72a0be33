# A stopped archiver exited with 0 before its commits were stored

A tester of the operator's tools, a model, stopped the hosts and then the archiver, as the manual says, with a store that took 50 kB/s. The archiver exited with 0, and a restore lost the last payments.

At a stop it waited only for its segments, and a segment waits only 5 s for its commits.

It now also waits for the commits that it has fetched, for as long as an upload is under way, and for 20 s for their buckets. Otherwise it exits with an error that names what is missing.

`stop_fails_while_fetched_commits_are_not_stored` in `crates/archive/tests/archiver/commits.rs` tests it. A stop can take longer than 20 s now.
