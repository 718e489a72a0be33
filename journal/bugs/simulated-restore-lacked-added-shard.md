# The simulator's restore failed during the addition of a shard

**Found by** seed 300561: "the ledger has added a shard that genesis.json lacks". It is a bug of the simulator alone.

**Cause.** The survivors had executed an addition that the simulated operator had not yet installed. `mojave restore plan` then plans again with that shard, and the simulator did not.

**Fix.** The simulator does the same.

**Test.** `added_shards::restore_at_any_time_of_an_addition_continues_with_the_shards_of_its_cut` failed without the fix.

**Seeds.** It was the only failure among seeds 300000 to 304999, of which 2,600 ran on `77bc56e0`, 1,300 on `46cb0700` and 1,100 on `a5fd1d14`. Seeds 300561 and 101350 pass on `1a02d356`.
