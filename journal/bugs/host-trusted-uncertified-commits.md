# A host executed any commit that the plan named

**Found by** a model's review of the restore, by reading. It was [a known issue](host-trusted-the-cut.md).

**Symptom.** A restore keeps the last commits of the survivors' logs even if no certificate of their blocks is left, and names those blocks in `genesis.json`. A host executed whatever the archive had under such a name.
So the operator's key alone could add a commit with attestations that nobody had made, give another shard a committee of its own keys, or put other settings and shards in every host's `genesis.json`.

**Cause.** The plan verified the signed votes in the logs, and kept only the result.

**Fix.** A host installs only a state whose last commit validators have signed.

| The plan has | The host requires |
|---|---|
| A commit without a certificate | The plan stores the proposals and votes from the floor of that commit on. The host derives the commit from them with the validators' committer. A later certificate, or votes of a later generation, cover the earlier commits. |
| A handover without a certificate | It is the last block of the cut, and 2f+1 members of every shard approve the plan. Those of its shard have replayed it. |
| A governance | A host of the control shard compares it with the replayed one, except for addresses. |

A block or a handover that the host's own `genesis.json` has needs no proof. That covers the restores of 0.2.0, which stored no votes.

| Other option | Why not |
|---|---|
| Each host reads the survivors' logs, as the earlier entry proposed | A repeated plan needs the same blocks after those disks were replaced. |
| Hosts with a disk approve the commit | One survivor suffices for a restore, and only the merged logs may decide a commit. |
| Require only that each batch is signed by its author | The signer could still repeat batches and choose the ledger time. |

**Cost.** One more object per shard that has such commits, which release 0.2.0 ignores. If that release has planned a restore that a host never installed, the host needs that plan's `genesis.json`.

**Tests.** `tests/bugs/scripts/host_trusts_uncertified_blocks.py`, `host_takes_an_uncertified_handover_of_another_shard_only_with_its_approvals` and `host_refuses_a_governance_that_the_ledger_has_not_decided`.
The simulator's `restore_plans` derives the last two commits of each of its plans from the stored records alone, tentative ones included.

## Limits

- The signer can withhold votes, and so choose among the tentative commits that signed vertices allow.
- A host without a validator of the control shard does not check the governance. The control shard then does not start.
