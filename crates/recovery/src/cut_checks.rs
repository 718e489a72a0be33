//! The checks of a cut across its shards. They find what a checkpoint has received from blocks that are not kept.

use mojave_types::{Retirement, Totals, Value};

use crate::shard::ShardReplay;

/// Returns the index in `shards` of one that is ahead of another.
pub(crate) fn find_leading_shard(shards: &[ShardReplay<'_, '_>]) -> Option<usize> {
    shards.iter().position(|shard| shards.iter().any(|peer| shard.is_ahead_of(peer)))
}

/// Returns the indexes in `shards` of a recipient and of a sender, if the first has a segment of another chain of the second.
pub(crate) fn find_forked_channel(shards: &[ShardReplay<'_, '_>]) -> Option<[usize; 2]> {
    let mut pairs =
        (0..shards.len()).flat_map(|recipient| (0..shards.len()).map(move |sender| [recipient, sender]));
    pairs.find(|&[recipient, sender]| {
        shards[recipient].get_executor().has_received_from_fork(shards[sender].get_executor())
    })
}

/// Returns what `mojave audit` reports as missing: all that was sent, minus all that was received or is on a channel. Each of
/// `shards` must have executed all `retirements`, which are those of the other shards.
pub(crate) fn compute_missing_value(shards: &[ShardReplay<'_, '_>], retirements: &[Retirement]) -> Value {
    let get_net_value = |totals: &Totals| totals.sent.wrapping_sub(totals.received);
    let mut missing = retirements
        .iter()
        .map(|retirement| get_net_value(&retirement.totals))
        .fold(Value::default(), Value::wrapping_add);
    for sender in shards {
        missing = missing.wrapping_add(get_net_value(&sender.get_executor().get_header().totals));
        for recipient in shards {
            missing =
                missing.wrapping_sub(sender.get_executor().sum_value_in_transit(recipient.get_executor()));
        }
    }
    missing
}
