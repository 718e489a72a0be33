# The proof of a lost payment verified after a gap

- **Found by:** a tester who followed the journal's open leads, a model.
- **Symptom:** A start from old disks had lost a payment, and the archive had a later gap at a restore. With the new `genesis.json`, `mojave verify` and the SDK accepted the payment's proof.
- **Cause:** The tree of kept headers starts after a gap, and a header below the tree needed no path.
- **Fix:** The plan [fills the gap](restore-made-archive-damage-permanent.md) if a survivor can. Otherwise every header up to the cut needs a path, and none exists below the tree. A tree across
  the gap would not help, since nothing links the blocks before it to the kept ones.
- **Cost:** The proofs of kept payments before such a gap no longer verify either. A resend gets a new one while the request's record is retained.
- **Test:** `tree_starts_after_a_gap_and_its_paths_survive_a_later_repair`, and `proof from before a gap in the kept headers does not verify` in both SDKs
