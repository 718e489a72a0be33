# Reads behind deleted rows

## Problem

An account gave away a million tickets and polled its empty list. Each read walked the deletions, in the cache and in RocksDB, on the
protocol thread. Three reads a second made every transfer of the shard time out.

## Options

| Option | Result |
|---|---|
| End the page after a number of deleted rows | Not built. Validators compact at different times, and a client needs equal answers. |
| A replicated index of each holder's tickets | Not built. It adds writes to every purchase, and existing tickets would need a migration. |
| Compact ranges with many deletions | Not built. It does nothing until the deletions are flushed. |
| Resume a bounded scan in the next read | The iterator is invalid once it gives up, so it has no key to resume from. |
| **Give up, read the range once on another thread, and answer from the cache** | Chosen. It changes no block, so it also holds under protocol 1. |

The cache now keeps deleted keys in a map of their own, and a read at an earlier height takes them from the undo log.

RocksDB's `max_skippable_internal_keys` limits each step and not the scan, so a limit of 1,000 still allows a million per page. A low limit would
send ordinary accounts to the background. A scan therefore makes two passes: 2,048 rows with at most 8 deletions before each, then 32 rows with at most 1,000.

The first version loaded from the key at which the scan gave up. Every later poll then passed the same 2,080 rows again, so the load now starts where the scan did.

## Measurements

One executor on RocksDB after a million transfers of tickets, one run on a busy machine:

| Step | Protocol thread | Other thread |
|---|---|---|
| The first read, which gives up | 0.54 ms | |
| 41 loads | At most 2.2 ms each | 235 ms in all |
| The next two reads | 14 µs and 0.4 µs | |

The range stays cached until the row cache passes its budget.
