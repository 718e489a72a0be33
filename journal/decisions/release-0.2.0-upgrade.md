# The upgrade to 0.2.0, and its fixtures

## Problem

The tests of an activation run one executable with `--max-protocol-version`, and the fixtures are stopped networks. Neither runs the previous release
beside this one, or its SDKs against this one. And no fixture had the formats that 0.2.0 adds, so the next release could have broken them unnoticed.

## The upgrade

The executable of `0979c1c` created a real network of 2 shards of 4 on four hosts, by the ceremony. It ran an archiver, a gateway, and indexers on SQLite and PostgreSQL 15.
Twelve threads of its Python SDK sent transfers, returned transfers, holds of seats and money, purchases and resales. Its TypeScript SDK sent transfers and purchases.
Both ran without a pause until the first restore. Each step also had a payout file and moves of the busiest accounts.

The steps were those of the changelog: the archiver, one host at a time, the gateway, the indexers, and the activation. A cart, a unique reference, a controller's
debit and a proposal followed, and a seat hold and a hold of money from protocol 4 were confirmed. The network was then restored after the loss of two hosts' disks,
and again after the loss of all. In the second run the archiver was stopped from before the activation until the first restore, so the archive had no checkpoint.

Both are single runs of builds without link-time optimization, on one machine whose 32 cores other work kept at a load near 100.

| Check | Archiver running | Archiver stopped |
|---|---|---|
| Requests of the old Python and TypeScript SDKs, none without an outcome | 27,504 and 1,116 | 8,074 and 353 |
| The longest Python call, restarts included | 0.4 s | 0.6 s |
| Resends with another outcome, before and after each restore | 0 | 0 |
| Balances, tickets and sums of statements that differ from the client's model, at the same times | 0 | 0 |
| Saved proofs that the new Python SDK verified after each restore, which was every tenth | 2,751 of 2,751 | 808 of 808 |
| Entries in each index before the first restore, equal in both databases | 65,277 | 20,535 |
| From `restore plan` until every service was ready, first and second restore | 9 and 6 s | 9 and 6 s |

Every audit and `archive verify` passed, repeated payouts paid nothing again, and the old indexer's cursors continued at the right entry.

| Observation | Verdict |
|---|---|
| The migration sets `counterparty` on `hold_funds`, `delivery`, `captured` and `return` entries, where it was null | A change that the changelog has to list |
| It removes `rejection` from a feed's failed `credit` | In the changelog |
| A new gateway answers history with `unavailable` until the indexer is upgraded | In the changelog |
| The old executable cannot read `genesis.json` once `proposal submit` has updated it | In `docs/versions.md` |
| After the restore, the old SDKs end a write as unresolved, with `invalid_proof` | Intended: the new blocks are signed under another committee record |

Six smaller runs killed a local network from `0979c1c` between 0 and 9 s after its activation, and deleted every disk. Up to 5 s, the archive had no complete
checkpoint. `mojave restore` said so and named `--nonces`, which restored the archived blocks, and a second activation worked. At 9 s the ordinary restore worked.
These runs lost the payments that the archiver had not stored yet, as `docs/restore.md` says, and every audit passed.

## The fixtures

`protocol-5-histories.txt` first came from the traffic of protocol 4's file. That has carts and order rates, but no controller, reference, seed of a draw, certified
checkpoint, proposal or handover. They are added for this file only, so the seeds of the other tests keep their traffic. The test fails if one of them no longer occurs.

`reconfigured-network.tar.xz` has a handover, whose new member's address is signed. Other fixtures get free ports by an edit of `genesis.json`, which cannot change that one.

| Option | Result |
|---|---|
| A fixed loopback address | Two runs on one machine would collide |
| Leave the new member stopped | Its data directory would never be opened |
| Start the others, and announce a new address for it | Chosen. It is the operator's procedure, and takes a few seconds. |

The restore starts from a second, untouched copy. After a start, the archive could have a checkpoint of the release under test, which would hide an unreadable one of 0.2.0.
The fixture keeps records for 30 years, and its test also passes with the clock 1,100 days ahead.

## A resend of a partial debit

A replay has the status and the seats of the request's record, which has no amount. Adding one changes the record's stored form, the proofs, both checkers and both SDKs, whose
outcomes have no amount for a first answer either. The `debited` entry of `list_request_entries` has it for as long as the index does, so the record stays as it is.
