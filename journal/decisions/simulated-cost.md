# Simulated CPU time and memory

## Problem

A job took a random 0 to 4 ms and a turn 1 ms, whatever they did. A peer that made a validator verify 27,000 signatures
per round changed nothing in a run.

## CPU time

| Option | Result |
|---|---|
| The real time of each job | It reproduced the attack, but a seed no longer replays, and a test fails on a busy machine. |
| Retired instructions | Not tried: many virtual machines have no counters, and the count depends on the compiler and the CPU. |
| Costs that the validator declares | Rejected: the simulator would trust the estimates that it must check. |
| Thread-local counts in the cryptographic functions, plus frames, items and bytes | Chosen. Nearly all work that a peer can cause verifies or hashes something. |

Each count is one addition to a thread-local integer per hash or per batch of signatures. Its cost was not measured on
its own. The first version had no cost per item, and one seed with batches of ticks took 23 real seconds within a
budget of 6 simulated ones. The second charged items on arrival, and so blamed a validator for batches that it dropped
undecoded. They are now counted where they are decoded. Reads of the store and the coin are still free.

## Memory

| Option | Result |
|---|---|
| The resident size of the process | Seeds and tests share a process, so it measures all of them. |
| The change of a thread's heap during each turn | Rejected: frames, jobs and the simulated disk are allocated by one party and freed by another. |
| The bytes freed by dropping a validator or a client | Chosen. It is exact and needs no accounting in the protocol code, but it misses peaks. |

It needs a counting allocator. `mojave simulate` is in the production binary, which therefore adds to a thread-local
integer at each allocation. No schedule depends on the count, so a program without the allocator replays the same run.
