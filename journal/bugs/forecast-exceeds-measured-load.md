# Forecasts exceeded the measured load of a quiet network

- **Found by** the tester of moves, channels and sealed records.
- **Symptom.** Twenty accounts without money caused a forecast of 14,980/s at a measured load of 73/s.
- **Cause.** The limits of the forecast treated any load as at least 25,000/s.
- **Fix.** Protocol 4 has no such floor. Loads decide the verdicts of plans, so protocol 3 keeps it.
- **Cost.** On a quiet network the planner no longer spreads a seller before the sale. `mojave plan spread` does.
- **Test.** `forecasts_on_a_quiet_network_are_bounded_by_its_measured_load_from_protocol_4`.
- [planner-demand.md](../decisions/planner-demand.md) removes that cost from protocol 5.
