# A real network accepted keys that derive from its name

**Found by** the tester of upgrades and deployment.

**Symptom.** After a rehearsal with `--test-network`, its operator's and treasury's keys were accepted for the real network of that name. Anyone could derive them from `genesis.json`, and spend the treasury.

**Cause.** Only validators' keys and the population were checked.

**Fix.** `mojave genesis` derives the four keys of that name, and refuses them for every role, account and recovery key. It also refuses one key for the planner and the operator. An existing network still opens. A key that derives from another name cannot be recognized, but `genesis.json` does not reveal that name either.

**Cost.** None.

**Test.** `real_network_refuses_keys_that_anyone_can_derive`

## Keys of another name

A rehearsal is usually called `NAME-staging`, so its name is no secret, and a real network accepted its keys.

| Option | Verdict |
|---|---|
| Derive role keys until their hash has a prefix of k bits | Not built. It costs 2^k key generations per key, and refuses one honest key in 2^k. With k = 12, a genesis with 10,000 accounts from other tools is refused with a probability of 91%. |
| Mark the key file | The hosts file has only public keys |
| The same four role keys in all test networks | Chosen. Recognition is exact and free. |

A test network loses no protection: its gateway already published its name, and signatures are bound to the network id, which still differs. `account open` and `rotate-key` refuse these keys on a real network too.

`mojave genesis --test-network` keeps the older keys if the directory's `genesis.json` has them. Choosing by `protocol_version` would need no such file, but a rehearsal of an upgrade would again have unrecognizable keys.
Keys that an older release has derived from another name remain unrecognizable.
