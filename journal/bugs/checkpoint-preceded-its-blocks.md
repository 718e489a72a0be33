# A checkpoint preceded its blocks, and a restore kept the gap

**Found by** a tester of the restore, a model, on real processes. Release 0.2.0 has it too.

**Symptom.** At light load, every disk was lost just after the archiver had stored a checkpoint. The plan started from that, to gain a few blocks, and left a permanent gap before it. No earlier proof verified, and no new index could be built.

**Cause.** The archiver required only that it had received the checkpoint's block. A segment waits up to 7.5 s.

**Fix.** It stores a checkpoint only after the segment with that block, or after a minute.

**Cost.** After a gap in the commits, the recovery point returns up to one segment later.

**Test.** `tests/bugs/scripts/checkpoint_precedes_its_blocks.py`.

The same tester found that a plan which keeps an uncertified handover said that it had undone it. It now tells the operator to give the successor the new `genesis.json`. No test has that text.
