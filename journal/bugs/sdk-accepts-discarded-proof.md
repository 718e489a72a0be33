# An SDK that pinned the network id accepted discarded proofs

**Found by** the tester of admitted bugs. A proxy replayed the response to a payment that a restore had discarded, and the SDK returned `settled`.

**Cause.** `restores` is outside the network id, and the SDKs read it only from a genesis file.

**Fix.** `GET /v1/network` lists the restores, and both SDKs apply that list in addition to a pinned one. It needs no signature, because it can only make them refuse a block.
They apply it to a copy of the caller's `Network`. A verified certificate of a later generation also discards the earlier ones of its shard from its height on,
which reaches clients that connected before the restore. The cache of certificates now holds only the result of the signature check. `wire-format.md` has the step for `restores`, which it lacked.

**Cost.** `ledger.network` is no longer the object that the caller passed.

**What cannot be fixed.** A gateway that hides the restore and every later certificate can replay a discarded outcome to an SDK without the new genesis. The SDK then
receives the same bytes as it did before the restore, when accepting them was right. Only a trusted input can differ, and that is the new `genesis.json`. A new network id would be one too, but it voids every signed request.

**Tests.** `sdk/python/tests/test_restores.py` and `sdk/typescript/test/restores.test.js`. Python's `test_restore_that_the_gateway_hides_is_honored` is expected to fail; TypeScript has no such test.

Superseded by [committee records](../decisions/committee-records.md).
