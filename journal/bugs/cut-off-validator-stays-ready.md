# A validator that was cut off stayed ready

- **Found by** the tester of upgrades and deployment.
- **Symptom.** `mojave status` called a shard healthy that was split 2 to 2 and committed nothing. A validator without links stayed ready and intact, and no alert fired.
- **Cause.** Readiness came from the validator's own state, which looks the same whether its committee is idle or unreachable.
- **Fix.** It reports itself ready only with connections to 2f other members, and while no round that it needs is overdue. `status`, `/ready`, `mojave_intact` and the new alert `ValidatorCutOff` follow. Admission and consensus do not.
- **Cost.** An idle validator dials a disconnected member once per second. With more than f members down, the others are not ready either.
- **Tests.** `test_idle_validator_that_is_cut_off_is_not_ready_until_its_links_return`, `test_shard_whose_open_connections_carry_nothing_has_no_quorum`.
