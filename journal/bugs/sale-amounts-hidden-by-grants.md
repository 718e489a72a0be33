# Sale amounts were blank for a role with the documented grants

**Found** by the tester of the indexer, payouts and commands. `mojave statement` printed no gross, fee or royalty, with exit code 0.

**Cause.** A table that the role could not read was taken for one that did not exist yet, and the manual listed only two of five new tables. The amounts were also blank while `sale_parts` was being filled for an older database.

**Fix.** Both are errors. The manual grants all tables, including future ones.

**Cost.** Such a role gets an error for a page with a sale until it has the grant. During the backfill, such pages are `unavailable`.

**Test.** `test_role_that_cannot_read_sale_amounts_gets_an_error` and `sale_is_an_error_while_its_amounts_are_not_yet_derived`.
