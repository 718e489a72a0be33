# `statement` ignored `--json`, and `replay` refused it

- **Found by** the tester of the indexer, payouts and commands.
- **Symptom.** `mojave statement --json` printed CSV.
- **Cause.** Both commands wrote to standard output themselves.
- **Fix.** `statement` prints a JSON array with the columns of the CSV, and `replay` its counts.
- **Cost.** A script that passes `--json` to `statement` and reads CSV must drop the option.
- **Tests.** `commands_cover_a_tour_from_the_presale_to_the_refunds`, `result_is_printed_as_json`.
