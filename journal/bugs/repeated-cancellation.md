# A repeated cancellation ended the replay of a restore

**Found** by the tester of the operator's tools. An issuer moved to a shard that had not heard of its cancellation, and cancelled again. No restore could pass a later
block with a rejected resale.

**Cause.** `CancelEvent` checked only what its shard had heard. The replay took the second announcement for a new one that the other shards did not know yet, and so gave
the return of the resale another code than the certified one.

**Fix.** In protocol 4, the issuer's bucket remembers the announcement. The flag of the event cannot do that, because an event of protocol 1 may be cancelled once more. The
replay ignores the announcements of a cancellation that every shard knows, and continues from a snapshot that has the wrong set of shards or the wrong code.

**Cost.** One row per cancellation. A cancellation of protocol 2 or 3 that is still in transit at the activation can be repeated once, which the replay accepts.

**Test.** `cancellation_is_not_repeated_on_a_shard_that_has_not_heard_of_it`, `repeated_cancellation_of_protocol_3_is_replayed_in_any_order` and
`replay_continues_from_a_snapshot_that_has_misread_a_repeated_cancellation`.
