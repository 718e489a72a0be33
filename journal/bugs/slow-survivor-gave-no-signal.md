# Step 1 of a restore ended while a survivor still caught up

**Found by** a review of [slow downloads](slow-download-was-abandoned.md).

**Symptom.** A survivor that had missed 8,000 requests fetched them over a link of 150 kbit/s. Its line in `mojave status` stood still for 90 s, and the archiver logged no block. Step 1 waits only 30 s, so the operator
would have stopped it before it could sign an uncertified block.

**Cause.** The only signals were rounds and heights, which change only after a download.

**Fix.** A validator that is not ready tells the archiver while it downloads or installs a snapshot, or a frame from its committee arrives. The archiver logs that every 10 s, and step 1 waits for its end.
A survivor whose peers have deleted the rounds that it needs receives frames indefinitely, so frames count only for 5 minutes after the last change of its log or height.

**Cost.** Step 1 lasts as long as the download, and up to 5 minutes longer. A link that delivers nothing new for 5 minutes gives no signal, and counts as a partition. A faulty validator can prolong it, as it can with false heights.

**Test.** `archiver_logs_a_survivor_that_is_still_receiving`.
