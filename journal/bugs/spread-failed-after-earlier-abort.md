# `plan spread` moved nothing if an earlier move was aborted

**Found by** the tester of the last fixes.

**Symptom.** A move of one of its buckets was aborted while the spread waited for it. The spread exited with 1, and a repeat succeeded.

**Cause.** The wait that [an earlier fix](repeated-spread-ignored-copying-moves.md) added treated any abort as an error.

**Fix.** Only the moves that the command itself requests are checked for aborts.

**Cost.** The spread does not report the abort, and may move that bucket again.

**Test.** `spread_continues_after_an_earlier_move_is_aborted`.
