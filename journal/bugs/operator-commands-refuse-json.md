# Eight commands refused `--json`

- **Found by** comparing the manual with that of the previous release: "every command" had been narrowed to those of one page.
- **Cause.** The option belonged to the arguments that select a network, which `keygen`, `ceremony`, `genesis`, `host --initialize`, `simulate`, `bench`, `cluster-bench` and `demo` do not take.
- **Fix.** It is a group of its own, which they all have. With it, their progress goes to standard error.
- **Cost.** None.
- **Test.** `every_command_with_a_result_takes_json`, which walks the help of every command.
