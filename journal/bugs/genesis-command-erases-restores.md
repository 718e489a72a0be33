# `mojave genesis` erased the restores

**Found by** the tester of upgrades and deployment. After the command was repeated to change an address, proofs of discarded blocks
verified again, and the host did not start.

**Cause.** It compared only the network id with the existing file, and `restores` is not part of that id.

**Fix.** It keeps the `restores` of the file that it replaces. That costs nothing.

**Test.** `repeated_genesis_command_keeps_the_restores` in `crates/cli/tests/cli/deployment.rs`.
