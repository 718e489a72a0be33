# A drill replaced production, and a revoked key signed the state

## Problem

A restore drill that used the production archive recorded its restore there. Production's archiver took that for proof that its own genesis was outdated, and exited.
The next real restore took the archive's longer list of restores, continued the drill's fork and exited with 0: a balance of 1,000 instead of 6,000.

Separately, `--snapshot-signer` trusted a key that the operator had revoked.

## The drill

| Option | Result |
|---|---|
| Adopt the longer list, as before | Loses every payment since the drill |
| Never adopt | A host that has only an old `genesis.json` silently loses every payment since a real restore |
| Infer the real chain from which has later blocks | Wrong when a drill outlasts production, or when old disks were started after a real restore |
| **Refuse until the operator says `adopt` or `ignore`** | Chosen. Both histories have valid certificates, so nothing in the archive tells them apart. |

The archiver and the validators need no option. The blocks of their own committee show the generation, so they ignore a restore that only the archive has.
An ignored drill keeps its number through its start record, and the real restore repeats its own cut under that number, which discards every block of the drill.

Other readers still stop at a restore that their genesis lacks. For them the alternative is to return discarded blocks as valid.

## The revoked key

The snapshot's own state cannot say whether its signer is revoked, since the signer wrote it. Nor can its time, since the signer may name any earlier block.
So the restore reads the revocations from the certified blocks of the control shard, and skips every snapshot of such a key. Only the first block of an epoch changes the
configuration, so the search passes the rest with a doubling stride.

Whoever can also delete the segment with the revocation can hide it until the next change of the configuration. Only [certified checkpoints](../decisions/restore-by-execution.md) end that trust.
