# A shard with an outdated ownership map made a moved account unreachable

**Found by** the tester of the clients.

**Symptom.** An account had left a paused shard for a healthy one at a round trip of 600 ms. A third shard was near the client, but cut off from the others since before the move. All 40 reads timed out.

**Cause.** The first answer ended all refreshes of the routes, even if its map was no newer. The near shard always answered first.

**Fix.** Only a newer map ends the other refreshes. Any other result ends its own, and the remaining shards are still asked.

**Cost.** After a timeout, a client whose map is current reads it from every other shard, at most once per 50 ms.

**Test.** `outdated_ownership_map_does_not_end_a_refresh_of_the_routes`.
