# The commit rule

## Problem

Commits must continue under any message delay, which needs leaders drawn by a coin after their round is fixed. Tusk does
that with one leader per wave, and every other vertex waits for a later leader. We wanted every vertex to commit three
one-way delays after its proposal in the common case, and to keep asynchronous liveness.

## Options

These come from a Python model written before the implementation: p50 / p99 in ms from arrival at a validator to commit,
with 10 validators, a 50 ms round trip and no CPU time. Each is one seed, so small differences are noise.

| Option | No faults | 2 withholding | Also 1% loss | Verdict |
|---|---|---|---|---|
| One leader per round, no grace | 216 / 525 | 210 / 446 | 293 / 764 | Leaders often lack support |
| One leader per round, 40 ms grace | 184 / 219 | 185 / 221 | 259 / 528 | Other vertices wait a round |
| All eligible authors lead, no grace | 277 / 536 | 272 / 454 | 356 / 781 | The worst: one unsupported slot stalls the rest |
| The same, 15 ms grace | 117 / 146 | 117 / 146 | 347 / 600 | Shorter than a retransmission |
| **The same, 40 ms grace** | 124 / 155 | 125 / 156 | 190 / 525 | Chosen |
| Eligible: no miss in 20 rounds | 124 / 155 | 126 / 274 | 224 / 528 | Forgives too soon, and loss empties the set |
| Eligible: the best 7 | 138 / 218 | 129 / 216 | 190 / 574 | Excludes healthy authors |
| Eligible: the best 4 | 166 / 218 | 157 / 220 | 229 / 570 | The same, more so |

With 2 validators silent, loss set the tail whatever the choice of leaders. `consensus-latency.md` deals with that.

The model's agreement check found no disagreement in 2,000 random DAGs for each of four configurations. It did for each of
three weakened rules: support by f certified links, support by 2f proposals, and fallback leaders one round apart.

## Wrong guesses in the model

- Counting every omitted link as a miss let one Byzantine validator shrink the eligible set to 4, itself included. A miss
  now needs more than f children.
- Drawing the fallback leader of round x from `coin(x+1)` looked safe and one round faster. A scheduler that learns coins
  early then prevented every commit at n = 10, although n = 4 and 7 did not show it. With `coin(x+2)` the rule committed at
  least 256 blocks in 300 rounds, in 30 seeds at each size. The implementation's test reproduces the zero.

## The implementation against the model

A one-off script ran both on 1,500 random DAGs of 40 rounds with weak links, at n = 4, 7 and 10, with the same coins. The
Rust side received proposals, equivocations and certificates in random order, and restarted in some runs.

| Variant | Blocks compared | DAGs with a different block |
|---|---|---|
| The model as it is, and Rust without the score for a skipped slot | 37,230 | 0 |
| Both with that score | 37,399 | 0 |

That score is the one change to the rule. Links are scored two rounds late, so by the model's rule a crashed author stays
eligible after its first skipped slot and stalls a second one. We did not measure the gain by itself.

## A bug that the tests missed

Scores were first computed from the committed vertices in the DAG. A code review noticed that after a state sync the DAG is
fetched again, and a block can close before a vertex of an earlier block is back. That validator would get another eligible
set and diverge.

The property test with restarts passed 3,000 cases even after we delayed one such vertex on purpose, because in a dense DAG
the next leader nearly always links it. A test that withholds each such vertex at each block boundary failed within a second.
The position now carries the links of unscored rounds, so the committer reads only the causal history of its own leaders.

## Later changes

[absent-leaders.md](absent-leaders.md) adds a direct skip and changes what follows a skipped slot. The comparison with the model above
is of the rule before that; the property test of agreement covers the current one.
