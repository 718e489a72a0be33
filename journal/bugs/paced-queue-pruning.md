# A paced queue stopped when it pruned a new class

**Found by** the review of the protocol's arguments.

**Symptom.** With 64 classes in its queue, a validator's disk reads stopped for 72 s.

**Cause.** `PacedQueue::push` created the outermost class with its burst, and then `FairQueue::push` pruned it as idle and created it again with the defaults of an unpaced class. Its credit was above that class's limit, so a turn added a negative amount, which became a huge duration.

**Fix.** The paced queue prunes first, and then creates the class and inserts the job. No other path creates an outermost class.

**Cost.** None.

**Test.** `paced_queue_keeps_its_rate_when_a_new_outermost_class_reaches_the_pruning_threshold`

**Random seeds.** Without the fix, all 57 seeds with a faulty client below 3,000 passed. At least one pruned a new class, but no invariant covered disk reads.
The new disturbance `ReadBursts` has one. Of its 40 seeds below 3,400, 15 fail without the fix, first 469, and all pass with it. The planted bug `NewClassPruned` repeats that in `pruning_a_new_class_stops_disk_reads`.
