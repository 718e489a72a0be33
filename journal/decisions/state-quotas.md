# Quotas on free state

## Problem

Requests have no fee. An account without money could issue 25 million seats per event, buy them from itself at the price 0, and send them to a victim,
who cannot delete a ticket. Each is a permanent row on ten disks. Records expire, and [fair admission](bots.md) bounds their rate, so only permanent rows count here.

## Options, compared on paper

| Option | Verdict |
|---|---|
| A deposit per row | It changes the balances that released programs expect, and an issuer without money could not start |
| Charge purchases at the price 0 | Two accounts evade it by passing one minor unit back and forth, and a high `max_total` hides the price from the buyer's shard |
| Charge every purchase | One more row to read and write on the path that decides the on-sale's CPU time |
| **Charge seats when they are issued** | It bounds the tickets at any price, and costs a purchase nothing |

The quota is daily, since a total would end an honest promoter's account some day. It grows with the balance, which a large promoter has anyway. A balance can be passed
from account to account, but only the registrar opens accounts. An account without money can still cause 640,000 ticket rows a day, about 45 MB per validator by our estimate.

## Unsolicited tickets

A limit on the sender does not protect a victim from many senders, so the recipient has it. The price is that a spammer can use up a victim's gifts for a day.
A purchase is never refused for it, so a friend can list the ticket at the price 0 instead.
