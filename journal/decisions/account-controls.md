# Account controls

## Problem

A chargeback needed the operator to replace the fan's key with the recovery key and sign as the fan, so the books showed the fan as the payer. A thief could place a hold, wait for the
freeze and capture afterwards. A payment to an account whose owner had left was credited to nobody's use.

## A key or an account

| Option | Hops of a debit | Verdict |
|---|---|---|
| A third key on the account, like the recovery key | 2 | Rotating it takes one request per wallet. Its request ids and unique references would be the fan's, who could claim a dispute's id first. Each account's row grows by 32 bytes. |
| **Another account, whose key acts through receipts** | 3 | Chosen. Authentication is unchanged, one `RotateKey` or `FreezeAccount` covers all wallets, and statements name the controller. |

A debit is a round trip, since money returns. The other actions end on the controlled account. As round trips, their middle hop would be `Saved` whether it succeeded or not, and the index could not tell a
closure from a stranger's attempt until the reply. It needs that to hide listings.

## No row on the fan's path

Every request of a controlled wallet must check its restrictions, and every credit whether the account is closed. A separate row would add an unprefetched read to each purchase. So those seven bits are one byte in the account's
row, present only with a controller, and spare bits of its 64-byte cache line. Only the controller's id has a row, which only its own requests read. An account without a controller is stored as before.

## Who may become a controller

The first design let an account name any controller. But then a payer names its own second account, gives a merchant a hold and voids it, which breaks the released promise that the sender cannot void a hold.
Now every controller derives from the registrar: it opens the account, or the account accepts the registrar, which may pass control on.

## The thief's hold

Protocol 3 refused captures from frozen accounts, and a payer could then [escape a hold](../bugs/freeze-voided-hold.md) by freezing itself. Protocol 4 allowed them, and so allowed the thief's. Both cannot be fixed without someone who tells the two apart.

| Option | Verdict |
|---|---|
| Only the controller's freeze stops a capture | The victim notices first, and its own freeze would not help |
| Any freeze stops it, and holds do not expire meanwhile | The victim can never unfreeze without paying the thief, unless someone voids the hold |
| **Any freeze of a controlled account stops it, and only the controller ends a freeze that met a hold** | Chosen. A payer who freezes to escape locks its own money until the controller decides. |

An account without a controller keeps the rule of protocol 4, and can accept the registrar while frozen.

## Closing

Requiring an empty balance lets anyone prevent a closure by sending 1. Sweeping the balance in the same request would still miss change and refunds in transit, which cannot return. So a closure leaves the balance, and the controller
debits it as often as needed. A closed account is also frozen, so the rules for sellers, scans and refunds needed no new case.
