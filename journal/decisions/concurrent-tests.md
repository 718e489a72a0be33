# Concurrent test stages

The stages of `scripts/test` ran one after another, and most of them wait more than they compute. CI aims at 15 minutes on 32 cores.

All times are single runs without LTO, on 32 cores with a load average of 70 to 100 from other work. That load varied, so the ratios are rough.

| Change | Before | After |
|---|---|---|
| SDK tests in one worker per 8 CPUs, each with its own network and whole files | 710 s | 112 s |
| One network of the CLI tests per 8 CPUs, instead of one per machine | Stopped after 6 minutes, with two thirds of the tests left | 137 and 167 s |
| All stages at once, after one build of the executable | Their sum | The longest |

Concurrency needed a lock around `apt-get`, a copy of the executable that `cargo test` cannot replace, and addresses that do not collide.

## What a busy machine revealed

The children of `bench` and `localnet` run at nice 13. Next to other work, the 16 validators of `on-sale-small` got 0.4 cores in all.

`every_fault_kind_is_exercised_and_recovered_from` then reported that `corrupt_snapshot` had altered nothing.

| Guess | Result |
|---|---|
| The fault starts after the export, since it waits until the move is observed | Starting it with the plan: 1 of 4 runs exercised it |
| Validator 0 is ineligible after its earlier fault, and so no first exporter | True in most runs, but choosing an eligible one gave 1 of 5 |
| The export comes after the fault's fixed interval, or in its last second, which was not sampled | Moves took 4 to 8 s of an interval of 5. Sampling every 50 ms and waiting for the move: 5 of 5, though none of those needed the wait. |

The independent check reported reads of the future once. The workload had reused an id for a random transfer that equalled the original,
and the recorder had replaced the body's creation time with one 45 s later. With the first time, the same history is linearizable.

Another run stalled a shard for good. One validator had sent mutated messages and was repaired, and later another one was faulty. A peer kept the
highest round that each had ever claimed, so it saw f+1 false claims and never ended its catch-up. With two validators faulty in turn, 6 of 6 peers that had
seen both stayed unready. A report of a much lower round now replaces the claim, and 0 of 6 did.

A second reading of `restored_network_opens_and_is_restored_again_before_and_after_an_activation` found it as strict as before: its wait for an idle and archived network implies the earlier one, and no assertion has changed.
