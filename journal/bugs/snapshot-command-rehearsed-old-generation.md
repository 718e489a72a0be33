# The daily rehearsal passed with a `genesis.json` from before a restore

A tester of the operator's tools, a model, ran `archive snapshot`, which the packaged timer runs, with such a file. It rehearsed only the former generation and exited with 0, although no payment of the running one was restorable.

The command always ignored the restores that only the archive records. It now fails on them, as `restore --dry-run` does.

`tests/bugs/scripts/snapshot_command_rehearses_old_generation.py` tests it.
