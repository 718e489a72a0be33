# Seat maps for any number of readers

## Problem

A map of 60,000 seats took 61 linearizable reads and 3 MB of JSON, and each caller repeated them. A gateway served under 100 maps per second,
and every reader was work for the seller's shard, which a sale already makes the busiest.

## The read

One query returns two bits per seat, built from the stored masks 64 seats at a time. An event can have 25 million seats, so the query has pages of 524,288.
They go by index and not by a first seat: with free offsets, callers could ask for any number of different large reads, and no cache would share them.
The query takes a whole message, so a height that an overdue hold makes unreadable delays no other read.

## The cache

These options were compared by reasoning:

| Option | Verdict |
|---|---|
| Follow the shard's blocks and apply their entries | Holds end without an entry, so the gateway would repeat the ledger's rules, and would download every block |
| Refresh each event in the background once it has been read | One call for each of many events would cause 50 reads each |
| A refresh per interval in which a call arrived or waited | Chosen. The work is at most that of the calls, and at most five reads per second. |
| One read at a time | The age would reach two latencies, which is 0.8 s at a round trip of 200 ms. Reads overlap instead, and one that returns a lower height is dropped. |
| The age from the block's time | An idle shard makes no block, so a current map would look old. The age counts from the start of the linearizable read, on the gateway's own clock. |

The tag hashes the seats and not the height, which rises with every block of other traffic. Each response has its own `subject` and `age_ms`, so a compressed
body cannot be stored whole. Those members form a stored deflate block in front of the shared blocks, and the two checksums are combined, so a map is compressed once per change.

## The check

The load generator records a sample of maps as reads that began `age_ms` before their call. The ordinary check of reads then verifies every seat, and also
fails if the map lacks anything that a client had seen certified by then. So an understated age is a violation.

[The cost of a call](gateway-single-writes.md) has the measurements.
