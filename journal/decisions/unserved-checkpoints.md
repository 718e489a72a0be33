# Leaving a checkpoint that no correct peer serves

**Problem.** A checkpoint's proof shows that it is true, but not that a correct peer serves it. One faulty validator
[stopped its shard](../bugs/sync-stuck-on-unproven-checkpoint.md) that way. Only the chosen option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Send the proof's certificate to the peers, who then serve the manifest | It helps only while that block is pending there. An old checkpoint that they have deleted stays a trap. |
| After a stall, search above the executed height, and take a lower checkpoint | The correct peers may have none, if the laggard is past theirs and needs only their log. A faulty peer could also make a slow download switch to an old checkpoint, which discards its rows. |
| Abandon the target at every stall | At a delay of 30 s, refusals precede the first chunk by far more than the timeout. Each attempt would also stop the validator's votes. |
| **Abandon it once all but f peers refuse it and no later snapshot exists** | Chosen. The rest is the ordinary search, and the jump back is that of a restart. |

A faulty peer that stays up can offer the checkpoint again, so three rules go with it.

- A stall counts against the checkpoint too, unless f+1 peers offer it. Otherwise f faulty peers would each cause one stall, of 5, 10 and 20 s at n = 10.
- If a peer replies that it has no later checkpoint, an offer with a stall waits for the doubled stall timeout. That peer has the log, and any executed block ends the search.
  Without the wait, an offer takes one round trip and a catch-up several, so on a slow network the faulty peer would always win.
- Once all but f sources refuse, a chunk postpones the stall only by its size at 1 MB/s. One chunk per 5 s would have stretched 3 GB over 16 hours.

The jump back is to the executed state, which may be above the newest snapshot. A later rollback of a refuted block starts from that snapshot, and asserted that the log has it.
It now fetches those commits from peers. They have them, or a later checkpoint.

**What remains.** A faulty peer can serve an old checkpoint at 1 MB/s, if its offer alone arrives within the request timeout of 0.5 s. That takes 2 minutes for 120 MB.
