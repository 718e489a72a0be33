# A restore dropped the forecasts of announced sales

**Found by** the tester of the operator's tools.

**Symptom.** After a restore, the planner spread no bucket of a sale that opened within two minutes. After a plain restart it spread 16.

**Cause.** The forecast comes from channel messages, which no block has.

**Fix.** A restore builds it from the ranges of seats that have not opened.

**Cost.** One scan of all events.

**Test.** `announced_sale_is_forecast_after_a_restore`.
