# Unreadable segments were omitted from listings

- **Found by:** the tester of assumptions about libraries and services.
- **Symptom:** With `stat` failing on some segments of a directory archive, a restore lost their payments and exited with 0, and an index got a permanent gap.
- **Cause:** The local listing of `object_store` drops every entry whose metadata it cannot read.
- **Fix:** The archive lists directories itself. Only an entry that has been deleted meanwhile is left out; any other error, or a broken link, fails the listing.
- **Cost:** One unreadable file makes its group of 10,000 blocks unreadable until it is repaired or deleted.
- **Test:** `entry_whose_metadata_is_unreadable_fails_the_listing`
