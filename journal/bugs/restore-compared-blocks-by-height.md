# A restore compared blocks by height

- **Found by:** a tester of the backup, a model.
- **Symptom:** After a start from old disks, a restore exited with 0 and had 3,899 units where there were 3,000. With other traffic no restore was possible. With the fork's checkpoint in the
  archive, or one survivor that had used state sync, the plan kept the fork while it said that it kept the archive's chain.
- **Cause:** A dependency counted as kept once its shard had reached that height. Any certified checkpoint or commit was used, and only one height of each survivor was compared with the archive.
- **Fix:** Each shard has [one chain](../decisions/one-chain-per-shard.md), and checkpoints, commits, dependencies and survivors are compared with it by hash, on the hosts too. The plan checks the
  money of its cut before it writes anything.
- **Cost:** The plan and the hosts read the archived segments of the heights that they replay. After a fork the plan replays up to 16 checkpoint intervals. Neither was timed.
- **Test:** `plans_from_forks_with_missing_inputs_keep_one_chain_and_its_money`, `comparison_of_dependencies_by_height_fails_a_seed`
