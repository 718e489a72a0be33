# A former member's key made every restore fail on its host

**Found by** a tester of the operator's tools, a model, on real processes.

After one validator of a host with several was replaced, that host failed each restore with "the plan has not reached validator 0-0; run it again". Without the key it said "put it back".
A restore between the handovers of two shards failed alike on the former host and on the new one.

The host required a nonce in the manifest for every key that it has, but the plan asks only members. It now requires one only for keys that are members after the restore.
The others get the restored state too, so that their host starts. They have signed nothing in the new generation, so they need no nonce.

The test is `tests/bugs/scripts/former_member_blocks_restore.py`.
