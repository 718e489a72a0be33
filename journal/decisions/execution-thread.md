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

## Real processes

One build, alternately with and without the job, on 20 of 32 vCPUs of an otherwise idle machine without AVX-512. The ramps rose to 400,000/s in 16 s for 4 validators, and to 240,000/s in 14 s for 10. Every check passed.
The host delayed the first pair's CPUs by 16 to 18 s in all.

| | Inline, three runs | In a job, three runs |
|---|---|---|
| 4 validators: settled/s in the best 2 s | 220,000; 226,000; 224,000 | 230,000; 265,000; 262,000 |
| Their p99 at 231,000/s, ms | 2,701; 275; 201 | 290; 129; 107 |
| Their p99 at 268,000/s, ms | 4,061; 2,591; 1,165 | 1,027; 189; 168 |
| Their CPU per request, µs | 71; 64; 65 | 70; 70; 69 |
| Their protocol thread, % busy | 85; 80; 79 | 64; 64; 61, and 35 on the execution thread |
| 10 validators: settled/s in the best 2 s | 133,000; 151,000; 154,000 | 132,000; 142,000; 157,000 |
| Their CPU per request, µs | 158; 141; 139 | 156; 154; 142 |

So it is kept. It gains 17% for a committee of 4, at up to 9% more CPU time, since rounds become shorter and more. For 10 it gains nothing on that machine, whose CPUs are full.

**Signatures are now the limit there.** The compute threads of 4 validators took 9.6 cores at 262,000/s, which is 18 µs for each of a request's two verifications. So 500,000/s would need 18 of the 20 CPUs for those alone, and 300,000/s on 10 validators 22.
With AVX-512 IFMA a signature costs a fifth of that, but no idle machine with it was available, so **neither goal has been shown**. Beyond saturation, the committee of 4 fell from 265,000/s to about 200,000 to 235,000.

## The other changes

`committee_benchmark` in `crates/validator/examples` runs a committee in virtual time. Each pair ran at the same time, with link-time optimization, on a machine whose load made everything about twice as slow. They are single runs.

| Change | Gain by itself |
|---|---|
| Up to four compute threads, and as many admission jobs | Not timed alone. They were 210 to 240% busy per validator of 4 above, so one thread would have ended near 110,000/s. |
| Watches match on flags, once per run of entries, and admission hashes less | 4.48 to 4.22 µs of the protocol thread per transfer. The two were timed together. |
| A batch is streamed from 192 requests, which peers verify in a job | Not timed. Lowering the threshold of jobs to 128 instead raised the fans' p99 in a simulated flood of bots to 1,050 ms, above its limit of 1,000. |
| An order without credit skips the search for its account | 0.18 µs per rejected order, by the profile |
| Sorted orders are loaded into the CPU cache together | 0.15 µs per order, by the profile |

With all of them and the job, a rejected order takes 3.5 µs of the protocol thread and 2.3 of the execution thread in that benchmark, against 6.7 on one thread after the first three.

Not built: one reply per request. A busy client gets its entries tentatively and again with the certificate, but by the profile the second copy is about 3% of the protocol thread, and omitting it needs a new message.
A build without link-time optimization misled the first profile: it made signatures twice as expensive, and small functions that a release inlines looked hot.
