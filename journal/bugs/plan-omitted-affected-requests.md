# A plan's list omitted affected requests

- **Found by:** two testers of the backup, both models. The second half is [an earlier bug](restore-omits-changed-requests.md) again.
- **Symptom:** 20 settled transfers that four survivors had were discarded, and in no file. Five others became rejections, and were in no file either.
- **Cause:** The list had only archived blocks, and the restore by execution wrote no list of receipts in transit.
- **Fix:** The list also has the survivors' blocks, including those of a fork, and the plan names the heights that no source has. `restore-N-in-transit.jsonl` has the receipts on channels and the parked ones.
- **Cost:** The plan downloads the discarded blocks.
- **Test:** `each_request_that_a_plan_discards_or_leaves_in_transit_is_listed`
