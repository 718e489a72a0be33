# A restore delivered all receipts in transit in one commit

**Found by** the tester of the operator's tools.

**Symptom.** With 3 million receipts in transit, the receiving validators used 2.4 GB and were not ready for 68 s. From about 4.5 million, the commit could exceed 64 blocks.

**Cause.** The first commit of a generation ignored the limit on parked receipts per commit.

**Fix.** From protocol 4 a commit delivers 20,000, oldest first, and the shard orders ticks until none is left. The range of the remaining ones is in each snapshot, and
`archive snapshot --from-validators` imports none in which it is not empty.

With 3 million receipts, the validators were ready after 2.4 s and had delivered all after 41 s, on a busy machine and across a kill of one of them. The peak of the one that was measured was 1.15 GB, and 0.83 GB with 1 million.

**Cost.** New receipts may pass the restored ones, as they pass those that a move has parked; no rule depends on that order. A network that is restored under protocol 3 still delivers all at once.

**Tests.** Those in `restored_receipts.rs`.
