# `ticket buy --held --count` paid for other seats

**Found by** the tester of the clients.

**Symptom.** A buyer who held seats 1 and 2 was debited for seats 3 and 4.

**Cause.** `--held` requires `--seats`, but clap waives a required argument if one that conflicts with it is present. `--seller` and `--within` had the same declaration.

**Fix.** Each of the three conflicts with the seat choices that it does not apply to.

**Cost.** None.

**Test.** `purchase_refuses_options_that_its_seat_choice_would_ignore`.
