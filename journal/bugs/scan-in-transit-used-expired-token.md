# A scan in transit during a long stop redeemed a ticket with an expired token

**Found by** the tester of the core.

**Symptom.** A scan was `saved` when the network stopped. After 30 minutes it settled, 1,740 s after its token's expiry.

**Cause.** Blocks have the time of the stop until the wall clock is confirmed. Admission refuses a token that has expired in between, but bundles were checked only for ended holds.

**Fix.** Until the clock is confirmed, a validator cuts a bundle before a scan with such a token, and fills no gap that one waits behind. It was [corrected](fast-clocks-rejected-valid-scan.md) later.

**Cost.** Later receipts of that channel stay `saved` until a request with a current id reaches the shard, or ledger time passes the expiry.

**Test.** `scan_in_transit_redeems_no_ticket_with_a_token_that_expired_during_a_long_stop`.
