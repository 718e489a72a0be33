# Proposals

## Problem

Genesis fixed the operator, planner and registrar, the fee and every address. A leaked planner key ended rebalancing, a lost operator key
stopped all gateways once their credentials expired, and the fee could never change. The one operator key had no power over money, and had to gain none.

## Options

These were compared on paper. None is on the path of a request, so none was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How approvals are collected | In a file, and ordered as one item | Votes on the ledger: they need pending state with limits and expiry, and keys that are online |
| How a proposal is ordered | An item of its own | A `PlanAction`: a plan has one signer, and its verdict is in `ControlView`, which released clients decode |
| Where the reason of a refusal is | The submitter runs the same pure check on a quorum read | A history of verdicts: a refusal would change state, and any client could fill it |
| How shards learn it | The marker of an epoch of its own carries it | New fields in `SystemConfig`, whose encoding is released in rows, events and messages |
| Who approves a fee | The operator threshold and 2f+1 of the control committee | The threshold alone: for an existing network that is one key, which could set the fee to 100% |
| Credentials of a replaced key | Valid until a proposal limits them to a list | Invalid at once: all gateways stop. Valid if issued before: a credential has no date that its issuer cannot choose. |
| An address | A number per validator, and a budget | The common number: a faulty validator could invalidate every approved proposal, including its own replacement |

A process has two views. Each executor owns a `Network` with the governance of its newest block, and execution reads only that.
Connections and credentials read the newest governance that the process has seen, which all clones of a `Network` share. The first plan
was to overwrite the fields of `Network::genesis`, which needed no change to any caller. It fails because restores derive a network, and
so its id, from that value.

## What is not built

`record_retention_ms` stays fixed. A longer one must lower no watermark. Pinning each bucket's watermark does that, but a bucket's
account time is its watermark plus the retention, so it would jump ahead and end holds early. A retention that grows with ledger time avoids the jump, but
late records are stored by `id time / retention`, so their periods would shift in every block. It needs a period length that is separate from the retention.
