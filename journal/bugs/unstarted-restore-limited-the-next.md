# A restore from which nothing had run limited the next one

- **Found by:** three testers of the backup, all models. It is [two](early-start-hides-discarded-blocks.md) [earlier](repeated-restore-ruled-out-loss.md) bugs again.
- **Symptom:** After a plan that no host had installed, the next one dropped 20 settled transfers that f+1 intact disks had, with exit code 0. After one that some hosts had installed, the next
  counted their new directories as intact, and ruled out a real loss. So did a directory that a repeated `member join` had created.
- **Cause:** The plan saves its restore in `genesis.json` first, and the next plan took that cut as final. Any undamaged directory of the newest generation counted as intact.
- **Fix:** A restore is [final](../decisions/one-chain-per-shard.md#when-a-restore-is-final) only once a block of its generation may be certified. Until then the plan and the rehearsal start from the
  generation before it. A directory without a block is never intact.
- **Cost:** A repeated plan needs the consent to a loss again, and warns of a possible loss if the first has replaced the intact disks. After a restore with a loss, the rehearsal fails until the first new block is archived.
- **Test:** `repeated_plan_keeps_the_blocks_of_disks_that_the_first_has_not_seen`
