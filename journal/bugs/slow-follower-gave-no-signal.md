# Step 1 of a restore ended while the archiver still lacked blocks

**Found by** the tester of the archiver's fixes.

**Symptom.** At 2 Mbit/s, the archiver stored no block for 129 s and logged nothing. Step 1 ended, and the restore could only discard the rest.

**Cause.** The client's `Follower` repeated its request while a page was arriving, and the duplicates delayed the next page.

**Fix.** A validator gets no further request until it replies, its connection closes, or 30 s pass. The follower still turns to the next validator after 1 s, so a silent or trickling one delays it no longer than before.
Every 10 s, the archiver warns if it still lacks a block that a validator had certified at its previous check, unless that validator [lacks it too](step-1-waited-for-unavailable-block.md). Step 1 waits for the end of those warnings.

**Cost.** If every validator that has a block drops the request without a disconnect, or refuses the credential, the follower waits up to 30 s and one cycle through the committee.
One status query per validator every 10 s. A faulty validator can cause the warning.

**Tests.** `duplicates_do_not_delay_pages_that_take_17_s`, `lost_page_requests_are_repeated_after_a_timeout_or_a_disconnect`, `deferred_page_request_is_sent_when_the_duplicate_arrives` and `archiver_logs_a_certified_block_that_it_has_not_received`.

**Pages of over 30 s.** They were still requested again, and each validator sent its own copy, so a catch-up over a slower or shared link did not end. The client core saw only whole frames, and could not tell such a page from a lost request. A ping would not tell either, since a validator may serve blocks while it answers no height probe.
The driver now reports incomplete frames, and the 30 s run from the newest byte. While bytes arrive, the follower also asks no other validator, for up to twice the duration of the fastest validator's last page.
Without that bound, one faulty validator could delay every page by sending slowly. So only the first page is sent by all.
`duplicates_do_not_delay_pages_that_take_70_s` and `slow_pages_are_requested_from_one_validator_once_their_duration_is_known` test it on simulated links; no real link was measured.

**Further cost.** Validators do not reply after an error of the archive. After an outage of the store, an indexer that needed archived blocks therefore resumed in 24 s instead of 0.2 s.
