# The dashboard showed wrong states

**Found by** a tester of the dashboard, a model.

| Symptom | Cause | Fix | Test in Chromium |
|---|---|---|---|
| A selected seat stayed "available" after its sale | Only the pointer updated that line | Each update renders it | `test_selected_seat_follows_its_state` |
| Counts stopped at 524,288 seats | It read one page | It adds the counts of the other pages | `test_dashboard_counts_the_seats_of_all_pages` |
| The banner said that requests wait while they were refused, and counted only `overloaded` | Its text predated the quick refusals | It counts every refusal by its cause, also during an outage. The gateway counts evicted and unread submissions too. | `test_banner_counts_the_requests_that_an_outage_refuses` |
| A new gateway showed "Live" for 30 s over a stale archive | It knew only the ages of blocks that it had sampled | It reads the oldest block that the archive lacks, and shows "Checking" until then | `test_new_gateway_knows_the_age_of_a_stale_archive` |

**Cost.** A new gateway reads up to one page of blocks per shard and second, until the archive has reached its first sample.
