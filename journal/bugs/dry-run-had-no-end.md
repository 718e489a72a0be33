# A dry run of a running network had no end

**Found by** the independent checker's schedule of operations.

**Symptom.** At 300 requests/s on a loaded machine, `restore --dry-run` took 58 s once and over 330 s the next time.

**Cause.** It read the commits that the archiver added meanwhile, and so ended only once it had overtaken the ledger.

**Fix.** It ends at the first consistent cut that includes every block which was archived at its start. Stopping each shard at its own height would not do: those blocks may depend on later ones of other shards.
A copy with `--as-new-network` still has to overtake a running source, since from a stopped one it must keep every archived commit.

**Tests.** `plan_with_target_heights_ends_at_a_consistent_cut_before_its_sources_do` in `crates/simulator/tests/simulator/restore_plans.rs`. The time of a dry run under load was not measured again.
