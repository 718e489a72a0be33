# `mojave_intact` was 1 on a disk that lacked the last copies of blocks

- **Found by:** the tester of storage.
- **Symptom:** Disks were replaced one at a time, each while `mojave_intact` was 1 everywhere. After the store had lost one segment, that destroyed blocks 2 to 32. After two validators had dropped
  `--archive-certificates-only` with the archiver down, it destroyed blocks 3 to 239. Without `--archive`, the metric ignored blocks.
- **Cause:** The search for gaps read only a gap's last block from the archive, ended at any later confirmation, took a stored certificate for a block, and ran only with an archive.
- **Fix:** It is a component of its own, which every validator runs. It requires whole blocks, and reads a deletion delay of the gap from the archive. It reports a loss to the archiver. Without an archive, a gap counts until its
  blocks have expired. A block that nobody has stops counting once a running archiver would have repaired it.
- **Cost:** Each start reads a further deletion delay of blocks from the archive, or without one all retained blocks from the disk, and is not intact until then. Without an archive, a validator is not
  intact for the retention period after a state sync.
- **A second cause,** found by a model's review: after an outage of the archiver, peers keep more than a deletion delay of blocks, and the search did not check the older ones.
  It now asks its peers for the certificate of the next older block, which every release answers, and continues while one replies within 5 s. Each start of a network older than the delay is
  therefore intact 5 s later. A faulty peer can prolong the search by a deletion delay, after which it takes f+1 replies.
- **Tests:** `new_disk_is_not_intact_while_a_peer_has_a_lost_segment_from_an_outage_longer_than_the_deletion_delay`, `new_disk_is_intact_if_no_peer_has_a_lost_segment_older_than_the_deletion_delay`,
  `new_disk_is_not_intact_until_the_archive_has_a_lost_segment_of_its_gap_again`, `segment_that_a_running_archiver_does_not_repair_ends_the_wait_after_the_deletion_delay`,
  `validator_with_only_the_certificates_of_unarchived_blocks_is_not_intact`, `new_disk_without_an_archive_is_not_intact_until_the_blocks_that_it_lacks_have_expired`
