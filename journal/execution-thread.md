# Execution on a second thread

## Problem

One committee of 4 settled about 250,000 transfers/s, with its protocol threads only two thirds busy. A validator that executes a block does not vote, and each round waits for the slowest one.
Execution is 30% of that thread's work. The rest of its profile is flat: no function has over 7%.

## Options

| Option | Result |
|---|---|
| An execution service that owns the state, queries and watches, behind messages | Not built. Admission, proposals, the relay and sealed records read the state synchronously, in 27 files, and each would need a copy of what it reads. |
| A lock around the executor | The protocol thread would wait at its first client message |
| **A job borrows the executor for one commit** | Consensus needs no state, so it continues. Other inputs wait in a queue, as they waited in their sockets before. |

A borrowed executor that is used anyway makes its user wait for the job. That state is as a tentative commit would leave it, so a forgotten case costs time and never a wrong answer.
The simulator runs the job as any other, and its scenarios with small limits offload every commit, or each of 512 bytes.

The job starts last in a turn, because signing, publishing and admission need the executor. At saturation nearly every proposal is made while it is away, so a proposal must not need it.
It does only for a request whose id may be sealed, and for a held bundle that is due.
