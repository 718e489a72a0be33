# A real network accepted keys that derive from its name

**Found by** the tester of upgrades and deployment.

**Symptom.** After a rehearsal with `--test-network`, its operator's and treasury's keys were accepted for the real network of that name. Anyone could derive them from `genesis.json`, and spend the treasury.

**Cause.** Only validators' keys and the population were checked.

**Fix.** `mojave genesis` derives the four keys of that name, and refuses them for every role, account and recovery key. It also refuses one key for the planner and the operator. An existing network still opens. A key that derives from another name cannot be recognized, but `genesis.json` does not reveal that name either.

**Cost.** None.

**Test.** `real_network_refuses_keys_that_anyone_can_derive`
