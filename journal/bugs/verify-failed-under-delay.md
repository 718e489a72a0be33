# `archive verify` always failed at a one-way delay of 2 s

A tester of the limits, a model, found that it gave validators a fixed 10 s to list their volumes, including the handshakes. It now uses the command's call timeout, which follows the round trip and `--timeout`.

`verification_waits_for_slow_lists_of_volumes` in `crates/archive/tests/archiver/recovery_point.rs` tests it.
