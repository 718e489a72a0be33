# A host installed a cut below its own certified blocks

**Found by** a model's review of the restore. A test then sent a real host with intact disks a signed plan that ends at genesis, and the host installed it.

**Cause.** Only the plan's own process compared the discarded blocks with `--max-discarded-blocks`. So whoever had an operator key could reverse any payment during a restore.

**Fix.** A host compares the last block that its replay has verified by a certificate with the last one on its disks, and with the cut of a restore from which it has not started.
It gives up later blocks only with a proof of a fork, with a proof that they depend on a lost block, or with `--max-discarded-blocks` in its own command. [The decision](../decisions/consent-of-hosts.md) has the alternatives.

**Cost.** A host that gives up blocks without consent replays that shard twice, and waits for the replays of all other hosts. A restore that discards blocks whose first commit is in no source needs the option on each host that has them.
The messages between the plan and the hosts have changed; they have no version, since all hosts of a restore run one release.

**Tests.** `host_refuses_a_cut_below_its_own_certified_blocks_without_consent` was expected to fail, and now also deletes the archived commits and repeats the plan with consent.
`host_discards_blocks_behind_a_lost_dependency_only_with_the_approval_of_that_shard` sends too few and then enough approvals.
