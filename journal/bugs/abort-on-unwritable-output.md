# Commands aborted if standard output could not be written

- **Found in** public reports about other programs.
- **Symptom.** `mojave gateway >/dev/full` aborted at its start, as did other commands, also on a closed pipe.
- **Cause.** `println!` panics on a failed write.
- **Fix.** A closed pipe is no error, a result that cannot be written ends the command with 74, and a server logs the failure and runs on. Clippy refuses `println!` in the executable.
- **Cost.** None.
- **Tests.** `command_exits_with_0_on_a_closed_pipe_and_with_74_on_a_full_disk`, `localnet_and_gateway_serve_without_a_standard_output`,
  `restore_with_an_unwritable_standard_output_exits_with_74`.
