# A lost tree of headers made earlier proofs fail for good

**Found by** a tester of the operator's tools, a model, on real processes.

**Symptom.** The archiver's mount was missing for 10 s. The blocks were repaired, and every check passed. After a lossless restore, 18 of 21 proofs of settled payments had no path.

**Cause.** The archiver continued from the newest stored tree, and never looked at the earlier ones. A path needed the stored tree at each of its steps, although the segments determine it.

**Fix.** A path starts from an earlier tree, at most 8 back, since validators build paths for any client. At its start and every 5 minutes, the archiver lists the trees of the newest million blocks and of a random million,
and stores the missing ones again.

**Limit.** The listing finds no damaged tree, and in a directory no empty subdirectory. More than 8 of those in a row still fail a path; deleting their subdirectories has them rebuilt.

**Cost.** One or two listings per shard in 5 minutes.

**Test.** `lost_trees_are_rebuilt_for_a_path_and_stored_again`.
