# All-or-nothing orders across shards

[docs/carts.md](../../docs/carts.md) has the rules.

## The problem

A cart of two seats and parking was three requests, and could end as settled, unavailable and settled. A split payout could pay two of three. A seller who accepted an
offer had to list the ticket for everyone, so anybody could take it at the agreed price.

## Decisions

Only the chosen options were built. The others were rejected by argument, or by the model.

| Question | Chosen | Rejected |
|---|---|---|
| Where the money waits | In the buyer's balance, as a reserve | Debited into the pending cart, as first planned. Headers, the audit, a move's handoff and the index all rely on a bucket holding exactly its balances, and each would have needed a third kind of total. With a reserve none changed, and the buyer's statement has one debit and no refund. |
| What frees the seats when a shard stops | A timeout of 20 s, from the shard that executed the request | A request from the seller, as first planned: a seller would need a timer per offer anyway, and a message to ask. A timer in the buyer's bucket: a new owner would have to scan the bucket for pending carts. A timeout that is a delayed receipt follows a move for free. |
| Its length | 20 s | 10 s could reject carts on a slow but working network. 30 s is the command's own timeout, so its user would not see the outcome. |
| What a seller stores | Nothing but the seats' state, and a count of escrowed offers. The offer carries the rest, and comes back. | A row per leg: two more writes on the hottest account, and entries that the index cannot read by themselves. |
| An offered seat | Sold and in transit | A fifth seat state: every read, and released clients, would have to learn it. |
| Who pays the royalty and the fee | The buyer's shard, at the settlement | The seller, a hop later. Its channels can be full by then, and that hop must not fail. The request checks all channels that the buyer will need. |
| The final entry | A receipt from the buyer to itself, with all offers | The last answer's entry: its proof would name one leg, and which one would depend on timing. |
| A payee that closes after its answer | It is paid | Returning the money makes the cart partial; the model shows it. Blocking the closure needs a count on every payee. |
| The limit on holds | Checked by the issuer, before it takes the seats | Before any leg is sent: the count is on the issuer's shard. Each limit still protects its own event. |
| Several legs under one order rate | One slot each, but full credit suffices | Exactly one slot each: at a low rate the capacity is 2, so 3 legs would never pass. |
| A reserved listing | 16 optional bytes at the end of the ticket's row | A new ticket state, which released clients cannot decode. A second row, which every resale would look up. |
| Seats per cart | 64 | 128: a stored record has 7 bits for its count. |

## The model

`move-model/src/cart` has an issuer with an escrow, a reseller and a payee, and delivers receipts in any order. That is weaker than FIFO channels, so it covers moves and outages without modelling them.
It has 196,448 states, and 24,576 to 35,584 with one shard stopped for good. Each of seven weakened rules breaks a property. Two of those rules were not in the plan:

- A refund can reach the issuer before the leg's payment. The issuer then advances it, so the payment must repay the advance. Otherwise the escrow keeps the price of a void ticket.
- A cancellation can settle while a cart is undecided. Without a check at the decision, a ticket would be resold after that.

## Wrong guesses

- The index awaited only the first entry of a request in each block, since the others followed from it. A cart's hops branch, so it now tracks one bit per hop.
- A refused leg showed its code in statements but not in feeds. The independent checker found that.
- The benchmark's `seats` counted sales by their `Order` entry, and so missed 52,000 of 58,000 seats.
- The largest request grew from 682 to 1,236 bytes, and the gateway's limit to 4 MiB with it. Its JSON extractor had a limit of its own, 2 MiB.

## Measurements

All are from a build without LTO, on a machine with 32 cores and a load average of 50 to 190 from other work. [docs/carts.md](../../docs/carts.md#latency) has the latencies.

`transfer_benchmark 4 20000 2000 20 SEATS` under `valgrind --tool=cachegrind`, setup included, at the commit that added carts and at its parent:

| Requests | Instructions before | After | Change |
|---|---|---|---|
| Transfers | 8,567 million | 8,587 million | +0.2% |
| Purchases | 9,209 million | 9,227 million | +0.2% |

Three alternating timed runs each varied more than that: 2.0 to 3.2 µs per transfer before and 2.7 to 3.0 after, and 3.9 to 4.9 µs per purchase before and 4.3 to 4.5 after.
No other request stores or sends a byte more.

The first returned leg gives its event a sale row, as a recall does, so that event's later orders use the search tree.

`carts.toml` has not been run at its full rate.
