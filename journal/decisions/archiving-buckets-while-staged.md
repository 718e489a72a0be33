# The archiver copies a large bucket while it is staged

## The problem

A restore cannot pass the commit that needs a moved bucket until the archive has that bucket, and every shard that depends on it waits too. The archiver learned of a bucket only from that commit.
After the move of 3 GB, a restore lost over 124 s, against a promise of 3 or 8 s.

## Options

The numbers are the time from the commit to the stored bucket, for 691 chunks (about 180 MB), committees of 4 and a round trip of 50 ms. Each is one run on a shared machine.

| Option | Result |
|---|---|
| Copy after the commit, 48 chunks at once from all holders | 1.15 s. At that rate, 3 GB would take 19 s. It stays as the fallback. |
| Let the move wait for the archiver | Not built. No request may wait for the archive. |
| Copy from the destination while it stages | Not built. It can read its copy only once that is complete. |
| Copy from the source, by the root of its manifest | Not built. This was the first plan, but the source scans only 256 MiB ahead of the destination, so the root exists only near the end. |
| Copy from the source under a key of the move, and link that to the root later | 0.08 s. **Chosen.** |

## How it works

The archiver asks each committee for its large exports twice a second. It stores the chunks whose entries f+1 exporters list, so a faulty one can neither fill the store nor delay it.
When a commit needs the bucket, it compares their digests with the certified manifest, writes a link, and copies the remaining chunks from the destination. The export starts no scan and takes no lease.

## Costs

- Three requests in wire version 5, and one more connection to each validator.
- The source reads and sends the bucket once more. The effect on the duration of a move was not measured.
- Release 0.2.0 does not follow a link, so its restore treats such a bucket as missing until a later checkpoint.
- The chunks of an aborted move stay until the next deletion of inputs.

## At 1 GB

Two shards of 4 moved a bucket of 1 GB in 9 s, with a round trip of 50 ms, about 600 payments/s and an archive in tmpfs. The lag, sampled four times a second, stayed at or below 2.5 s before, during and for 40 s after the move.
In other runs, every disk was lost 20 s after that move, and after 256 small moves. The restores lost the last 3.2 s and 3.4 s, at a light load for which the manual promises 8 s. Each is one run.
3 GB was not run, for lack of memory.

An archiver that is slower than the move, or starts during it, still falls behind, and its lag shows that.
