# After a restart with fast clocks, reads omit a hold that has not ended

**Found by** the tester of the clients' record.

**Symptom.** A committee restarted with clocks that were an hour fast. Reads showed a hold of 5 minutes, then omitted it, and showed it again once the clocks were corrected. Its capture then settled.
Meanwhile the shard refuses all requests but [payments](ended-hold-stopped-payments.md).

**Cause.** The validators have the same disks, clock readings and messages as after a real stop of an hour, where [the hold has ended](expired-hold-after-stop.md) and a read must omit it.

**Open.** No answer is right in both cases, and a read carries no time. A current request id does not tell them apart, since it equals that of a request which was signed at the start of a real stop.

| Option, compared on paper | Verdict |
|---|---|
| Read at ledger time | It is wrong after every real stop, which is the more common case |
| Refuse the read | After a real stop, a quiet shard answers no read of holds for an hour |
| The host's time since boot gives the length of the stop | It is lost in a reboot, and stands still while a virtual machine is suspended |
| The read carries the client's time | It needs a new message, and a gateway often has the validators' time source |

It takes f+1 clocks of one committee that are over 10 minutes fast at their start. Correct them; no restart is needed.

**Test.** `shard_that_started_with_fast_clocks_shows_a_live_hold` is expected to fail.

**Closed** by [one time for blocks and reads](../decisions/one-time.md), which removed the guard.
