# An SDK could not verify a retired shard's proof after a restore

**Found by** the independent check of the promises, which a model wrote.

**Symptom.** `verify_proof` timed out.

**Cause.** A proof from before a restore needs the path of its header, and a validator served only the paths of its own shard.

**Fix.** With `GetRetiredHeaderPath`, any validator builds a path of another shard from the archive. For a retired shard, a client asks the live shards in turn, and then that shard. It verifies the path against the manifest as before.

**Cost.** One message of wire version 5. An older validator cannot decode it, and the client asks the next one after 2 s.

**Test.** `retired_shards_proof_after_restore` in `tests/bugs`
