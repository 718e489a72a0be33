# The damaged files took the space that the recovery needed

**Found by** the tester of storage. It came with the fix of [failed-manifest-sync-erases-disk.md](failed-manifest-sync-erases-disk.md).

**Symptom.** With 136 MiB of state on a file system of 211 MiB and one truncated table, 15 of 15 starts exited with 74.

**Cause.** `damaged-N/` stayed until the recovery had ended, whatever the free space. A repeated reset also wrote its marker before it removed the files of the failed one.

**Fix.** If a state of the copy's size and the reserve do not fit, the start first asks the committee. It deletes the copy once f+1 peers show a certificate or a snapshot
at the height of its own newest block. One of them is honest and has that history. A reset removes the unfinished files first.

**Cost.** Such a start waits for those peers, and logs why. If the committee has lost that height, it waits until the operator moves the copy away or restores the network.

**Test.** `host_failures::damaged_files_that_leave_no_space_are_deleted_once_two_peers_have_their_blocks`.
