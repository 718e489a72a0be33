# One of two stores that was down stopped the backup in both

This was a known issue. A write succeeded only once both stores had the object, so the working store aged with the failed one.

Once one store has failed its probes for 3 s while the other passes, the archiver restarts itself with the other alone. It announces nothing then, so validators keep every block and volume.
It restarts with both once the failed one has passed two probes, and the existing repairs complete that store. A restart leaves no cached state that is true for only one store.
Deletions now list each store by itself, or the inputs from an outage would stay for good.

`backup_continues_in_one_store_while_the_other_fails` in `crates/cli/tests/cli/deployment/archive/restores/second_store.rs` tests it.

Each switch costs a new checkpoint. After the return, both stores [waited for the missed blocks](hung-store-paused-backup.md). An archiver whose second store is misconfigured now runs and is not ready, where it exited before.
