# A restored price left its ranges split

**Problem.** `UpdateSeats` splits a range, and every range starts a row. After a price was raised and restored, an empty row of six refused four adjacent seats.
Each such change used up to two of the event's 256 ranges, until no price could change.

| Option | Verdict |
|---|---|
| Merge all equal neighbors, or search across them | An issuer may send one `IssueTickets` per row, since `Adjacent` stays inside one range. The last two seats of a row and the first two of the next would be sold as adjacent. |
| The same, with a row start at each new issue | Right for new events. Stored ones do not tell an issue from a split, so the activation would silently join their rows. |
| Store the boundaries that splits have made, and merge only those | Chosen |

`SetRows` also makes the boundaries inside its span mergeable, because its own row starts replace them. That repairs an event that an older protocol has split.

**Cost.** One row of up to 1 kB per event with such boundaries. Orders do not read it. An older split stays until the issuer sets its rows.

**Tests.** `restored_price_merges_its_ranges`, `merged_ranges_leave_no_stale_page`, `separately_issued_rows_stay_separate` and `ranges_that_protocol_4_has_split_merge_once_their_rows_are_set`.
