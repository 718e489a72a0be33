# A restore understated the discarded blocks of an archive of format 1

- **Found by:** the tester of restores and the archive, as a lead.
- **Symptom:** With an early segment of format 2, a gap, and later segments of format 1, the archive's last height was 2,001 instead of 2,010. `--max-discarded-blocks` then accepted more than its value.
- **Cause:** A name of format 1 has only the first height, and the last segment was read only if format 1 continued directly after format 2.
- **Fix:** It is always read. Of a damaged one, only the first height is known.
- **Cost:** One read.
- **Test:** `last_height_includes_the_end_of_format_1_after_a_repair_and_a_gap`
