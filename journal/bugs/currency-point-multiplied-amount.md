# A payout read `CN¥.50` as 50

**Found by** a tester of the clients, a model.

**Symptom.** `CN¥.50` paid 50.00, with exit code 0. Release 0.2.0 paid 0.50.

**Cause.** To accept `Rs.50`, any abbreviation could end in a point, also one that ends in a symbol.

**Fix.** No point belongs to an abbreviation that ends in a symbol, or to `R` or `RM`, so such an amount is refused. A point after a space is a decimal mark again, as in `EUR .50`.

**Test.** The lists of amounts with a currency sign in `crates/csv-input/src/tests.rs`
