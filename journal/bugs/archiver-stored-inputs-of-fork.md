# The archiver stored a fork's inputs, and later deleted the real ones

A tester of the backup, a model, started all hosts from old disks beside a running archiver. It refused the fork's blocks, but stored its commits and checkpoints, and after 5 minutes deleted the real chain's.
A restore then kept the fork, and said that it kept the archive's chain.

Only blocks were compared with the archived chain. Any certified input was stored.

The block follower now keeps the hashes of the headers that it has received, and `check_header` in `archiver/chain.rs` compares each commit and checkpoint with them before it is stored.
A contradiction stops the checkpoints and deletions of all shards, since any may have received value from the fork. It fails `/ready`, and fires `ArchiveContradicted`.
The archiver also compares the validators' newest header twice a second, because a fork below the archive's last block sends the follower nothing.

Archives of 0.2.0 may have such inputs. The archiver resumes only after a commit that the archived blocks confirm, and a read-back follows only such commits. `archive verify` names the fork.

The tests are in `crates/archive/tests/archiver/forks.rs`.

Inputs now wait for their blocks. After a long outage of the archiver, the backup therefore resumes only once the blocks have caught up. Where no validator has the next block, no comparison is possible, and inputs are stored as before.
