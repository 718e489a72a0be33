# An edited address invalidated an added shard

- **Found by:** a tester of the restore, a model.
- **Symptom:** After the loss of all machines, a network with an added shard could not be restored at other addresses. The edited `genesis.json` loaded, and the plan
  failed with "no source has a checkpoint of shard 0".
- **Cause:** The shard's committee record links to the digest of its proposal, which covers the addresses, so the edit invalidated every certificate of the shard.
  Of the same kind: an edit of a replaced member's address had no effect, an edited announcement was replaced by the ledger's at the first connection, and
  `proposal install` and the plan wrote the ledger's addresses over all edits.
- **Fix:** The link is the digest in `applied_digests`, in Rust and in both SDKs. The address in `genesis.json` holds until its validator makes an announcement that the file
  does not count. Whatever replaces the governance in the file keeps each differing address as an entry of `governance.addresses` with an unchanged `next_number`,
  and the plan does so for every host that it has reached.
- **Options:** A new top-level table of addresses would be refused by 0.2.0, which denies unknown fields. Refusing an edited addition would have contradicted the manual.
- **Remains:** A certified record under `handovers` cannot be edited; the error names the entry to add instead. In a drill's `genesis.json` an addition has no applied digest,
  so its addresses need such an entry too.
- **Cost:** None. No format changes.
- **Test:** `addresses::tests` of `mojave-types`, `test_addresses_of_an_added_shard_may_be_edited` and its TypeScript counterpart, `added_shard_cannot_change_addresses.py` and
  `restore_overwrites_edited_addresses.py`
