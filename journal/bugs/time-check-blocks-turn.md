# The time check decoded a faulty author's whole window in one turn

**Found by** simulator seed 7314729 of the release with protocol 3.

**Symptom.** One turn of a validator took 121 ms, 100 ms after its restart.

**Cause.** Its round time was outdated, so it decoded the batches of every vertex that waited for its vote. The work counters show 1,212,416 items, which are 296 full batches of a faulty author.

**Fix.** A turn decodes at most one vertex's limit of batches per author, and schedules another turn for the rest.

**Cost.** Those votes wait a turn per vertex. A committee whose round time is current decodes nothing.

**Test.** `outdated_voter_decodes_few_batches_of_one_author_per_turn`: 8 batches, and 320 without the fix
