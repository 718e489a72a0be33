# A validator with a damaged disk and little space never started

**Found by** a tester of the core, a model, on real processes. It undid half of [damaged-copy-blocks-recovery.md](damaged-copy-blocks-recovery.md).

**Symptom.** Its last log line said that it waits until f+1 peers have its height, although all three were far beyond it. They had deleted that block.

**Cause.** The wait accepted a certificate or an `Offer`. A peer with a certified checkpoint answers with `CheckpointOffer`.

**Fix.** `Message::find_offered_height` covers both kinds. Two more places had missed the new one: the class that limits the time spent on offers, and
the simulator's faulty validators, whose floods therefore named no real snapshot.

**Result.** In the tester's case the validator is ready after 2 s.

**Cost.** None.

**Test.** `host_failures::damaged_files_that_leave_no_space_are_deleted_once_two_peers_offer_a_later_checkpoint`.
