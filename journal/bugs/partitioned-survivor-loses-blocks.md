# A restore did not say that it could not rule out a loss

- **Found by:** the tester of admitted bugs.
- **Symptom:** The only survivor had been cut off, so 1 of 20 settled transfers survived, where the manual promised all.
- **Cause:** A certificate needs only 2f+1 signatures, so only f+1 correct survivors are sure to have every block. No remaining disk has the others, so nothing can recover them.
- **Fix:** For each shard, the command counts the host's intact directories, and says when they are too few to rule out a loss. The manual states the real condition.
- **Cost:** None.
- **Test:** `restore_says_for_which_shards_it_cannot_rule_out_a_loss`
