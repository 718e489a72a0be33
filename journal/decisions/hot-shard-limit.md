# A stricter limit for a hot shard

[docs/flow-control.md](../../docs/flow-control.md#a-hot-shard) has the rules. This continues [the windows](flow-control.md).

Real runs are `unannounced_sale_collapses.py` on 8 Xeon virtual CPUs, with crate-local LTO: 17,000 checkouts/s on 6 shards of 4, or 6,000/s through a gateway on 5 shards of 10.
Builds ran on the machine's other cores, and the control's p99 varied from 1.5 to 3.2 s with that. So trust the latencies of the channels and the moves more than any single p99.

## Problem

Each step of a move waits in a channel to or from its source. In a traced step, each sending validator had 600 requests in flight to the hot shard after 2 s, which is 12,000 in all, and each of that shard's own had up to 1,100 more.
The channels' latency rose from 0.39 to 2.3 s, and the moves took up to 21 s.

A window starts at four times its least size, lets small classes double that, and corrects itself once per period of about 0.8 s. The hot shard's own senders were hardly limited, although a request costs it far more than a receipt.

## Options

| Option | Verdict |
|---|---|
| Tight windows for all | The tester's trial cut moves from 8.0 to 3.6 s, but quadrupled the refusals, since the windows were as tight after the moves |
| The source announces a pending move | The queue is full before there is a plan, and the announcement needs a hop and a protocol version. Not built. |
| The source takes fewer receipts per block | Its commits stay fast, but the messages of a move still wait behind the receipts. Not built. |
| Limit the requests for hot accounts | With 128 accounts, a validator needs 1,000 requests, or 1.5 s, to find them hot. Not built. |
| **A second limit for the shard that a validator's requests concentrate on** | That shows within about 100 requests. It ends by itself when the buckets have moved, and the new owners have their whole windows. |

The limit starts at [twice](#the-initial-size) a window's least size, and each completion changes it. An account that at most 2 of the last 4,096 requests name has separate slots, which protects the neighbors before any account is hot.
Only a validator's own measurements count, so no peer can change the limit. A client can make a shard hot, which holds that shard to 1.5 times its latency and no less.

## What it gains

Each pair is one executable with a switch.

| Build | Limit | Worst p99, s | The same for other transfers | Longest move of the first plan, s | Refusals |
|---|---|---|---|---|---|
| Before the other changes to moves, plans and clients | Off | 28.5 | 4.7 | 20.8 | 213,337 |
| | First version | 8.4 | 2.0 | 9.0 | 149,337 |
| The same, with later versions; the second run had 3% steal | On | 4.2; 10.0 | 2.5; 3.5 | 3.9; 4.3 | 141,292; 243,199 |
| With those changes | Off | 4.8 | 3.2 | 6.6 | 64,081 |
| | On; the second run had 11% steal | 3.1; 8.3 | 1.6; 3.6 | 3.6; 4.5 | 34,546; 132,141 |
| | **And a late completion counts three times** | 2.6 | 1.2 | 3.0 | 34,262 |
| With the recovery from stalls, while tests saturated the other cores | On | 10.3 | 3.2 | 4.6 | 231,971 |
| The final version | On | 2.4 | 1.1 | 2.9 | 27,070 |

Through a gateway, the final version had a p99 of 4.9 s and moves of 6.5 s, in one run. In the run with 10.3 s the validators used all of their CPUs for 28,000 requests/s, where other runs used 88% for 31,000. Through a gateway, that build had a p99 of 6.1 s and lost no hold.
In the first pair, only the second run exempted releases.
In the simulator, a step to 16,000 payments/s for a slow shard had 2,778 ms from saved to settled without the limit, and 672 ms with it. One account at twice the capacity settles about 8,000/s instead of 6,000/s,
since the hot shard spends less on its own senders.

## What it costs

- A step within the capacity starts from half of the window, and started from a quarter in the runs above. In the simulator its p99 rose from 1,951 to 2,450 ms.
- The planner sees less of a step. Its first plan came 1.7 to 1.8 s after the step, against 1.5 s without the limit.
- One account at 58,500 payments/s, which no move helps, settled 38,000/s against 37,200/s, in one pair. But the hot shard's own senders starved, and 6,071 of their calls were refused for good.
  So the least slack now grows from 100 to 175 ms after 4 s. Later runs, with 250 ms, still had 11,000 to 53,000 such refusals and no timeout, but on a slower machine and without a control.

## The initial size

The limit first started at a window's least size, and so refused the start of a step that the shard could take. On 32 shared CPUs, `sudden-sale.toml` at half its rate had a worst p99 of 1.56 to 1.72 s, against 0.89 to 0.98 s in 0.2.0.
We repeated that on 8 CPUs with 4 shards of 4 and 22,000 requests/s, while tests ran on the other cores. Each figure is one run. The limit caused nearly all of the difference, and the larger plan did not.

| Initial size, in least sizes | That step's worst p99, ms | The same for transfers | The sale's worst p99, s | Through a gateway, s | Holds lost through it | The simulator's step beyond the capacity, ms |
|---|---|---|---|---|---|---|
| 0.2.0 | 527 | 377 | | | | |
| No limit | 550 | 393 | | | | |
| 1 | 879 | 583 | 2.4 | 5.7; 6.3 | 1; 0 | 544 |
| **2** | 606; 586 | 427; 419 | 13.7; 2.0; 2.5 | 5.3; 6.3 | 0; 0 | 559 |
| 3 | 559 | 402 | 1.9 | 5.7; 6.8; 5.8 | 2; 0; 2 | 765 |
| 4 | 546 | 384 | 1.9 | 4.1 | 0 | 982, where its test allows 900 |

An earlier pair with 5 to 7% steal had 797 ms for 0.2.0 and 1,064 ms for size 1. Size 3 made the moves through a gateway take 7.3 s, against 5.9 and 6.4 s for size 1, and 6.4 and 7.7 s for size 2.
The run with 13.7 s lost 4,519 holds. Its moves had ended after 2.3 s, and it was healthy for 10 s more, until other processes left the validators 1.5 CPUs instead of 5.

Size 2 still costs 60 to 80 ms here. The step on 32 CPUs is over twice as large for the same limit, and [its regression remains](unannounced-sale-on-one-machine.md#with-the-doubled-limit): 1.67 to 2.05 s.

## What failed

| Option | Result |
|---|---|
| A slack that grows without a bound after 4 s | Other payments had a p99 of 1.3 to 1.9 s in the simulator, against 1 s without the limit |
| A base latency that follows the mean until the first refusal | The limit for the hot shard's own senders took their queue for the base, and grew to 1,650 |
| A slow start whenever the latency is low | Each lull caused an overshoot. The simulator's goodput alternated between 7,000 and 13,000/s. |
| No bound on how fast the limit shrinks | One late round trip took it from 2,000 slots to 50, and it regrew by a fifth per round trip. After a pause of 0.7 s, one account settled about 16,000/s for the next 8 s, against 26,000/s before. With at most one halving per round trip and a slow start to half of the earlier size, it had 31,000/s again after 3 s. |
| A target that includes twice the sender's own queueing delay, and a least slack that grows to 250 ms | Beside one account at five times the capacity, the simulator's other payments had a p99 around 1,000 ms. With that delay once it is 978 ms, with 175 ms alone 1,017 ms, and with both 801 ms at no lower goodput. Both were adopted. |
| Counting refused requests toward becoming hot | Retries would make any full shard hot. Changed by argument. |
| A slack of 0.3 times the base instead of 0.5 | Direct: p99 2.2 and 2.5 s, and moves of 2.3 s twice, which is better. Through a gateway: 12.7 and 10.9 s, because the first plans moved only 49 and 76 of about 100 buckets. It needs a planner that does not depend on admitted load. |
| Windows with a quarter of the least size and half of the initial size | Through a gateway, the channels' latency after the moves was 1.7 s instead of 3 s, and the p99 4.8 s instead of 6.2 s, in one pair that also differed in the weight of late completions. It would slow each opening on fast machines, which we could not measure. Not adopted. |

## What stands in the way

- **Confirmations pass every limit.** From the third second of the sale they are a large part of the hot shard's work. With the limit at 100 per validator, its channels still took 0.9 s.
- **The limit overshoots.** It reaches about 500 per validator just as the exports begin, and the latency then peaks at 1.3 s. Through a gateway it peaks at 2 s, from a base of 0.8 s.
- **When all shards are saturated, none is hot.** The least sizes of the windows are then about a second of a slow shard's work, so channels take 1.5 to 3 s, and a second plan's moves took 6 to 11 s.

## Simulator tests that ran without the limit

| Test | Why it failed with the limit | Now |
|---|---|---|
| Two of `late_watches` | Their setup sends 2,000 transfers/s once each, and the first size of the limit refused the start of that step. Since that size was doubled, none of the 30,000 is refused. | They run with the limit. |
| `cart_takes_one_slot_in_the_window_of_each_channel_of_its_legs` | It expects a channel's window of 1,024 to refuse a burst of 1,200 carts, and the limit of 512 comes first: 609 refusals, exactly as for transfers. Clients resend these. | It stays, and a variant with the limit requires that equality. |

Only a cart's first leg counts toward the limit. If half of the carts have the hot shard in a later leg, 18 are refused instead of 609, by the channel's window. A sale of such carts therefore has the longer queue that
all sales had before the limit. That was not measured on real processes.
