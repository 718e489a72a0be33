# A restore made the archive's damage permanent

- **Found by:** two testers of the backup, both models.
- **Symptom:** The store had lost an older segment, or a part of a volume, and all disks were intact. After the restore the history had a gap for good, or resends got no outcome. The gap also let the proof of a lost payment verify.
- **Cause:** The plan copied only the survivors' blocks after the archive's last one, and read only a volume's manifest.
- **Fix:** It reads the archive at every height of which a survivor has blocks, and every live volume in full. It replaces what is missing or damaged, and prints what remains. The rehearsal reads the volumes too.
- **Cost:** The plan reads up to `--deletion-delay-s` of segments, an hour by default, and all live volumes, while the network is stopped. That was not timed at scale.
- **Test:** `plan_replaces_missing_and_damaged_segments_from_the_survivors`, `plan_replaces_a_damaged_part_of_a_volume_from_the_survivors`, `fork_proof_verifies_after_gap.py`
