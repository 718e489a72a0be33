# Contradictions and narrowed promises in the manual of 0.2.0

A model that read the manual of 0.2.0 listed 16 contradictions, and 27 promises that were narrower than at `0979c1c`. Another compared each with the present manual, the journal and, where named, a test. It measured nothing for this.

The rule was that a bug gets a fix or stays a [known issue](../../README.md#known-issues). The text changes only if it was wrong, or if the behavior follows from a decision whose alternatives the journal has rejected.

## Contradictions

| # | Subject | Verdict |
|---|---|---|
| 1 | Any delay works, but a cart has a fixed 20 s | **Open.** `cart_across_shards_settles_although_two_hops_outlast_its_timeout` is expected to fail, with 30 s of delay. With 4 s, that cart settled. The page on timeouts now lists it. The handshake's 10 minutes are the kernel's, and the fault model has them. |
| 2 | 2f+1 validators commit, but not after a stop of 10 minutes | Text. A committee [cannot tell](one-time.md) a stop from wrong clocks. The fault model and the runbook now have the wait and its hour. |
| 3 | A ready validator has caught up, and clients are untrusted | Text. If it were not ready, no client could be started to confirm its clock. Both pages now have the exception. |
| 4 | The former member may be dead, but a lagging one needs it | [Fixed](../bugs/lagging-member-needs-former-member.md) |
| 5 | The archive alone loses 3 or 8 s | [Faulty validators](../bugs/silent-validators-stopped-commits.md) and [moves](../bugs/moves-stopped-the-backup.md) no longer stop the backup. No bound in seconds can hold under any delay, so the promise is now the [recovery point](recovery-point.md), to which the [independent check](restores-in-the-independent-check.md) holds it. |
| 6 | f+1 disks lose nothing, but not every disk counts | Text. A disk that has replaced a lost one cannot show what its validator has signed. The table now says "intact". |
| 7 | Without shard 0, only moves stop | Text. Draws, proposals and revocations are named too. |
| 8 | Overload lowers no goodput | Partly [fixed](unannounced-sale.md), and the rest is **open**. The page no longer states more than its own limits allow. |
| 9 | Only a restore needs more than genesis for a proof | Text: handovers and added shards do too. The command now [fetches both](../bugs/commands-with-first-genesis.md). |
| 10 | Nobody can choose a draw's order | The [second seed](../bugs/draw-after-restore.md) after a restore is **open**. A choice among several public draws is no rule that a ledger can enforce. The introduction links to both. |
| 11 | A freeze ends a stolen key's power | Text. The ledger [cannot tell](account-controls.md) a thief's hold from a merchant's without a controller. |
| 12 | The index has every entry | Text. A `SeatGrant` moves no value. |
| 13 | A retired shard's proofs stay valid, and services need no restart | The [proofs](../bugs/retired-shard-had-no-header-paths.md) and the [gateway's restart](../bugs/gateway-restarted-for-added-shard.md) are fixed. Nobody has to restart a service, and the text now says only that. |
| 14 | The goals name 3 liars, a 3 GB move and 1,000 machines | **Not measured** on the present code. The manual claims none of them. |
| 15 | A confirmed payment never reverts, but a `saved` one can return | No change. The README says "confirmed", and the page on outcomes says that only the first hop of a `saved` request is final. |
| 16 | The known issues omit the restore just after an activation | [Fixed](../bugs/entry-replay-took-new-operations.md), [twice](../bugs/first-checkpoints-formed-no-cut.md). What a faulty validator can still do is listed. |

## Narrowed promises

| # | Subject | Verdict |
|---|---|---|
| 1 | A plan's signer is trusted with money | Fixed for [the cut](../bugs/host-trusted-the-cut.md) and for [uncertified blocks](../bugs/host-trusted-uncertified-commits.md). An older cut on hosts without disks is **open**. |
| 2 | A stall after a handover | Fixed, as contradiction 4. A lagging member's [trust in retired keys](../bugs/lagging-member-trusted-retired-keys.md) is narrower, and **open**. |
| 3 | A member that outlives its peers | [Fixed](unknown-peers.md) |
| 4, 5 | The wait after a stop, and the bound on wrong clocks | Limits. Serving without them [revived holds that had ended](one-time.md). |
| 6 | Four known issues became limits | Limits, each with a [test of the stated behavior](review-of-removed-tests.md). Three need more than f wrong clocks, and one a downgraded validator. |
| 7, 8 | The p99 of the on-sale and of an unannounced sale | The latter has [improved](unannounced-sale.md). Both miss their goals, and are **open**. |
| 9 | The planner's thresholds | Kept, since lower ones [caused useless moves](planner-demand.md). One plan now [covers a step](planner-steps.md). |
| 10 | Useless moves, and the fee account's shard | The first is [fixed](../bugs/planner-moves-off-slow-shards.md) but for one listed case. The [second](fee-shard.md) is **open**. |
| 11 | A faulty validator delays the backup | Fixed, as contradiction 5 |
| 12 | The archiver deletes inputs, and a plan leaves gaps | Survivors now [repair the archive](../bugs/restore-made-archive-damage-permanent.md), for which a plan needs write access. Without deletions, the archive would keep every signed request. |
| 13 | Old proofs need a path | Limit. Otherwise a [discarded fork's proof verifies](../bugs/rolled-back-fork-proof-stays-valid.md). |
| 14 | Retired or abandoned keys forge proofs | [Fixed](../bugs/sdk-accepted-abandoned-addition.md) for abandoned additions. For retired keys, [no fix is possible](../bugs/retired-keys-forge-offline-proofs.md) in released proofs. |
| 15, 16 | A backlog and a gateway's queue may be refused | Kept. The earlier rules made [new calls time out](overload-backlog.md), and executed requests after their callers had left. A refusal is safe to resend. |
| 17 | An automatic order rate rejects orders | Kept [by design](order-rate.md). An issuer can raise it. |
| 18 | A payer can block a capture | Kept, as contradiction 11. The controller decides, and can still pay the merchant. |
| 19 | A second recall is refused | Kept. It is the fix of [repeated recalls](../bugs/concurrent-refunds-repeated-recalls.md). |
| 20 | No index passes a gap | Kept. Skipping gaps [gave wrong answers](index-without-gaps.md). |
| 21 | PostgreSQL indexes 39,000 transfers/s | **Open.** That is below the on-sale's 60,000, and it was missing from the known issues. |
| 22 | A reordered payout is refused | [Fixed](../bugs/reordered-batch-refused-after-return.md) |
| 23 | An unknown `Host` with a token, and `PGSSLMODE=require` | No bug. A page that rebinds a name has no token, and that variable means what it means to `psql`. |
| 24 | Five bugs of new features | Fixed: a cart's retry and a resent debit under protocol 6, a [hung store](../bugs/hung-store-paused-backup.md), and a retired shard's proofs. A new index names the option that it needs. The second seed is **open**. |
| 25 | A false `missing_block` | [Fixed](../bugs/observers-stopped-before-generators.md) |
| 26 | No image was built, and at most 256 shards can be added | The manual says both. The image is still **untested**, and the 256 are a limit. |
| 27 | Eight statements were dropped in a rewrite | Stated again, after a look at the code or the test of each. The 90 to 165 s of records became "a few minutes", since idle time does not count. |
