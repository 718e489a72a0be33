# The operations of a tour

A ticketing backend could not hold seats or money, limit a fan, run a presale, sell neighbors, reprice, refund a cancelled show after a
payout, or reject a second scan. [docs/sales.md](../../docs/sales.md) has the resulting rules. The constraints were that a hop touches one
account, that clients, the audit and the indexer know only routes of at most three hops, and that an ordinary purchase or transfer gets no
slower or larger. The options below were compared by reasoning unless a number is given.

## Four mechanisms

| Mechanism | Covers |
|---|---|
| A sale row under the issuer, with a row per buyer and per 64 seats | Limit, presale, rows, withdrawal, seat holds |
| A reserved part of a balance | Holds of money, escrow |
| A recall by the issuer | Refund of a cancelled show, of one ticket, and revocation |
| A second signature inside a request | The scanner |

The ordinary paths learn of the first two from a bit in a byte that they already read: `is_cancelled` of the event and `is_frozen` of the
account each became a `FlagPair`. So no row grows, and no look-up is added. `Operation` stays at 88 bytes and `ReceiptBody` at 72.
A look-up of a reserves row on every debit was rejected: for an absent row it is a RocksDB read per account and snapshot.

| Instructions in `Executor::execute`, 120,000 requests | Before | After | Added per request |
|---|---|---|---|
| Transfers | 4,409 million | 4,412 million | 26 |
| Purchases of a named seat | 8,123 million | 8,153 million | 246 |

These are single runs of `transfer_benchmark 2 20000 2000 30`, and with `200000` seats, under callgrind. The machine was too busy for timing.

## Expiry

| Option | Verdict |
|---|---|
| A hold carries the money, and a timer queue returns it | It needs entries without a request, a queue that moves with its bucket, and a bound on the work of a block. |
| A FIFO of holds that orders sweep | It is out of order once `hold_ms` changes, and a bounded sweep makes results depend on the bound. |
| **A hold moves no value, and is a predicate of time** | Chosen. Expiry writes nothing, so it cannot race: confirmation and resale are both decided on the issuer's account, by one clock. |

That clock is the account time, which a move carries. With ledger time, a move to a shard whose clock is behind would revive a hold
whose seat was already given to another fan.

Wrong guess: that lazy expiry needs no block. An idle shard has no newer time, so its seat map would show the hold for good. The shard now asks for a
tick at each expiry. Those times were first kept in memory only; the replica test found that a restarted validator then has another
tick deadline, so they are in the snapshot.

## Neighbors

Rows are bits beside the seats and not ranges: every order decodes all ranges of its event, so 3,000 ranges would cost each order 100 kB.

| Option | Verdict |
|---|---|
| A cursor per run length | A released seat moves it back, and the next order scans everything sold since. |
| An exact tree of longest runs | Every sale rewrites a path, and expiry would have to as well. |
| **A tree of upper bounds, each with the time until which it holds** | Chosen. Taking seats keeps a bound true, an absent node bounds nothing, and only a failed search writes. |

The tree is a cache, so the checker's model has none, and compares it with a plain scan. A test sells 80,000 seats in 3,000 rows, and bounds the rows
that any 1,000 orders read by 1.5 times those of the first 1,000, and those of sold-out orders by half.

One request first arranged or withdrew up to 16,384 seats, which is 256 row writes for one signature, ten times those of the largest purchase.
The limit is now 2,048, so a stadium takes 40 requests.

## Escrow and refunds

| Option | Verdict |
|---|---|
| Escrow outside the balance, or in a keyless account | Statements and the audit no longer sum balances to the supply, or each sale needs another receipt. An expired hold would need an entry. |
| **Reserved inside the balance** | Chosen |
| The fee is paid at the sale | The escrow lacks the fee, so the last 2.5% of the refunds fail. It is paid at the release instead. |
| A release does not wait for recalls | Our first rule. A recall that was bound to fail carried the whole escrow to another shard, and a release meanwhile paid no fee. The sale now counts its recalls in transit. |
| A revocation frees its part of the escrow | The issuer could empty the escrow by revoking everything. It stays until the release. |
| Every shard refunds its own holders on a cancellation | It needs an index of tickets by event, which every ordinary purchase would write. |
| **One recall per ticket, driven from the indexer** | Chosen. A wrong holder only returns the money, and holders can still claim from the escrow themselves. |

On a local network of 2 shards, `ticket refund-event` refunded 80,000 tickets of 2,000 holders in 30 s. That was one run of a build without inlining at a load
average above 100, so it shows the result and not the speed.

The ledger does not enforce `resale_price`. A seller's shard does not know the event's policy, so every ticket would have to carry its last price.

## The scanner

The token's signature joins the batch verification of its request. Checking it during execution would give a certified rejection,
but would put a 40 µs verification on the protocol thread for anyone who asks. The token names the scanner's account, so a photograph of the code cannot burn the
ticket, and no shard needs a list of an event's scanners.

## The books

Holders, listings, sale amounts and the postings of events are derived from table `entries`, with a position of their own. So the index
format did not change, and the backfill of an older database is the same code as following. Time ranges and filtered feeds bisect
the existing postings: an index by time would have cost every transfer another write.

Wrong guess: that the feed's filter could be two query parameters. The OpenAPI fuzzer showed that "one needs the other" has no schema, so they are routes.

## Not built

| Job | Options, and what stopped them |
|---|---|
| A split payment | Shares sent like royalties would be `settled` before they arrive, and a mistyped recipient could not reject the request. A chain through all recipients is atomic, but the indexer's order and the restore know at most three hops, and cannot tell from an entry that a middle hop met congestion. |
| The caller's reference | `Request` is signed and cannot grow, so it needs a wrapping operation in every classifier. A hash in the request id needs no ledger change, but two requests of one order in one millisecond would share an id. |
| A trial balance for a past time | It needs a consistent cut of all shards at that time, which the index does not store. |
