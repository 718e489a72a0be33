# A stricter limit for a hot shard

[docs/flow-control.md](../../docs/flow-control.md#a-hot-shard) has the rules.
