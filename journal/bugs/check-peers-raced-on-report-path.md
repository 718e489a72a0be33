# The peers of a split check raced on the report's path

`parts_from_several_machines_merge_and_pass_with_a_lying_validator` failed once in CI with "cannot write split.json: No such file or directory".

Each peer of `cluster-bench check` probed `--report` by creating and deleting that file. With a shared directory, one found the other's probe and then opened it after its deletion.

Only peer 0 writes the report, so only it now probes the path. The test gives the other peers a path in a missing directory.
