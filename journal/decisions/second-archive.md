# A second store for the archive

## Problem

An hour after it has read a block back, a validator deletes it. One bucket was then the consortium's only history and its only
backup. A bucket's own replication is no answer: it is asynchronous, so validators could delete what the copy lacks, and nothing
verifies the copy.

## Options

| Option | Why it was or was not chosen |
|---|---|
| Half of the hosts name one archive and half another, with an archiver each | It needs no code. But a volume's announcement names no archive, so every validator would count a volume as archived that its own archive lacks. And each block's last local copies would be on half a committee. |
| Two archivers, and validators that read both back | The archives fail independently, which is its gain. But segments differ between archivers, so a validator needs a height, a list of announcements, a backlog and a gap search for each, and the messages need an archive's name. |
| One archiver that writes both, and one view of their intersection | Chosen. It changes no message and no format. |

Only the last was built, and none was measured.

## Decision

`Objects` has one store or two. A write succeeds once both have the object. A read returns an object only if both have equal
bytes, and a listing only the names in both. Every existing rule then holds for each store without knowing of the other: the two
read-backs before a deletion, the scrub, the repair of gaps and the start record of a restore. A loss in either store looks like a loss
in the archive, and the repair writes to both.

The intersection is wrong in three places.

- **Serving.** A client's old block, a header path and the repair of a volume take the first store that has the data. A client
  is told of a gap only if both stores have answered, and the gap ends at the first block that either has.
- **Restoring.** The intersection would silently discard the blocks that one store has lost, so a restore refuses a pair. A
  rehearsal accepts it, and then checks the objects that both stores have.
- **Deleting old inputs.** A store with Object Lock refuses. If that failed the deletion, the other store would lose one object
  per round, since a half-deleted object leaves the intersection. So a deletion succeeds if one store does.

## Costs

- While one store is down, the archiver retries the same segment, so the other store falls behind too. Validators keep every
  block meanwhile, and `ArchiveBehind` fires. After a long outage, the operator removes the store from the list.
- Each validator reads each block four times instead of twice, and the archiver writes the stores one after the other.
- One process has the keys of both stores, so the pair protects against a provider's failure but not against a compromised
  archiver. Object Lock on one store does.
- Nothing copies between the stores. History that validators have deleted reaches a new store by `rclone copy`.

## The option

`--archive FIRST,SECOND` passes through `mojave host` and the option files unchanged. A directory's path may contain a comma, so one
separates only before `s3://`, `/` or `./`. Any other comma must be in the name of an existing directory: otherwise `a,b` would
become one store, and its operator would believe in two.
