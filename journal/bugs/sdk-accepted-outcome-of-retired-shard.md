# The SDKs accepted a new outcome from a retired shard

A retirement ends all keys of a committee at once, and their machines are then given up. The SDKs refused the answer to a submission if its committee had
handed over, but knew nothing of retirements. So 2f+1 of those keys and a dishonest gateway could have forged any outcome, even for an SDK with the current
`genesis.json`. The Rust client takes a reply only from a validator of the certificate's shard, and so needs no such rule.

A shard in `governance.retired_shards` now counts as superseded, and the SDK resends. Reading the code found it. The tests are in `test_handovers.py` and
`handovers.test.js`; they failed before the change.

Reading found two limits. The second [is fixed](sdk-accepted-abandoned-addition.md), and the first [cannot be](retired-keys-forge-offline-proofs.md).

- The proofs of a retired shard must stay valid offline, so 2f+1 of its keys can forge one. An SDK without the newest `genesis.json` accepts such an answer too.
- An SDK accepts an added shard on the approvals of 2f+1 of shard 0, and cannot tell whether the ledger has applied that proposal. So the keys of an abandoned addition
  need the same care as retired ones.
