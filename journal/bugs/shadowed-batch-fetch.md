# A faulty vertex shadowed the fetch of a correct batch

**Found by** the review of the protocol's arguments.

**Symptom.** One faulty validator stopped its shard by naming a batch that a correct one had missed. All validators reported ready.

**Cause.** There was one request per digest, with the sources of the first vertex that named it. For an uncertified vertex those are its author and its voters, so only the faulty author was ever asked.

**Fix.** There is one request per digest and vertex, as there is one per linker for a certificate. The same mistake was in the reply: any peer's copy ended the request, but waited in that peer's queue, from which the peer could displace it. It now goes to the queue of each author that named it.

**Cost.** A batch that several vertices name may be fetched once for each.

**Test.** `lost_batch_is_fetched_while_a_faulty_vertex_names_it_too`, with 4, 7 and 10 validators

**Random seeds.** With one request per digest again, all 101 seeds of `vary_delivery` below 1,000 passed, because no member named the batch of another author.
The new disturbance `ShadowedBatches` does. All of its 38 seeds below 3,400 then fail, first 449, and all pass with the fix. The planted bug `OneRequestPerBatch` repeats that in
`one_request_per_batch_lets_a_faulty_vertex_stop_the_shard`.
