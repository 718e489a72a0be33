//! The checks of a cut across its shards. They find what a checkpoint has received from blocks that are not kept.

use std::collections::BTreeSet;

use mojave_types::{ShardId, Totals, Value};

use crate::shard::ShardReplay;

/// Iterates over the shards that are not in `ignored_shards`.
pub(crate) fn iter_members<'a, 'b, 's>(
    shards: &'a [ShardReplay<'b, 's>],
    ignored_shards: &BTreeSet<ShardId>,
) -> impl Iterator<Item = &'a ShardReplay<'b, 's>> {
    shards.iter().filter(|shard| !ignored_shards.contains(&shard.get_shard()))
}

/// Returns the index of a shard that is ahead of another.
pub(crate) fn find_leading_shard(
    shards: &[ShardReplay<'_, '_>],
    ignored_shards: &BTreeSet<ShardId>,
) -> Option<usize> {
    iter_members(shards, ignored_shards)
        .find(|shard| iter_members(shards, ignored_shards).any(|peer| shard.is_ahead_of(peer)))
        .map(|shard| shard.get_shard().index())
}

/// Returns what `mojave audit` reports as missing: all that was sent, minus all that was received or is on a channel. Every
/// other shard must have executed the retirement of each of `ignored_shards`.
pub(crate) fn compute_missing_value(
    shards: &[ShardReplay<'_, '_>],
    ignored_shards: &BTreeSet<ShardId>,
) -> Value {
    let get_net_value = |totals: &Totals| totals.sent.wrapping_sub(totals.received);
    let retirements = ignored_shards.iter().filter_map(|retired| {
        iter_members(shards, ignored_shards).find_map(|shard| shard.find_retirement(*retired))
    });
    let mut missing = retirements
        .map(|retirement| get_net_value(&retirement.totals))
        .fold(Value::default(), Value::wrapping_add);
    for sender in iter_members(shards, ignored_shards) {
        missing = missing.wrapping_add(get_net_value(&sender.get_executor().get_header().totals));
        for recipient in iter_members(shards, ignored_shards) {
            missing =
                missing.wrapping_sub(sender.get_executor().sum_value_in_transit(recipient.get_executor()));
        }
    }
    missing
}
