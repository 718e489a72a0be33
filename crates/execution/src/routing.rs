//! Whether this shard executes a bucket, and whether a receipt can reach another one.

use mojave_state::{BucketStatus, BucketTable};
use mojave_types::{
    AccountId, BUCKET_COUNT, BucketId, Operation, Ownership, ProtocolConfig, Refusal, Request,
};

use crate::channels::Channels;

/// The retry hint for a bucket that waits for its handoff.
const MIGRATING_RETRY_MS: u32 = 50;

/// Returns an error unless `bucket`, which may be out of range, is active on this shard.
#[inline]
pub fn check_route(buckets: &BucketTable, ownership: &Ownership, bucket: BucketId) -> Result<(), Refusal> {
    if buckets.is_active(bucket) {
        Ok(())
    } else if bucket.index() >= BUCKET_COUNT {
        Err(Refusal::Malformed)
    } else if buckets[bucket].status == BucketStatus::Absent {
        Err(Refusal::WrongShard { owner: ownership.get_owner(bucket) })
    } else {
        Err(Refusal::Migrating { retry_after_ms: MIGRATING_RETRY_MS })
    }
}

/// Returns whether a receipt for `account` needs a channel or a handoff that is over its backlog limit.
#[inline]
pub fn is_congested(channels: &Channels, ownership: &Ownership, account: AccountId) -> bool {
    let bucket = account.bucket();
    channels.is_congested(ownership.get_owner(bucket)) || channels.is_bucket_congested(bucket)
}

#[inline]
pub fn check_backlog(
    channels: &Channels,
    ownership: &Ownership,
    protocol: &ProtocolConfig,
    fee_account: AccountId,
    Request { key, operation, .. }: &Request,
) -> Result<(), Refusal> {
    let is_blocked = match operation.get_counterparty() {
        Some(_) if matches!(operation, Operation::Cart { .. }) => operation.get_legs().iter().any(|leg| {
            let share_accounts = leg.get_event().into_iter().flat_map(|event| [event.issuer, fee_account]);
            share_accounts
                .chain([leg.get_account()])
                .any(|account| is_congested(channels, ownership, account))
        }),
        Some(account) => is_congested(channels, ownership, account),
        None if matches!(operation, Operation::ReleaseEscrow { .. }) => {
            is_congested(channels, ownership, fee_account)
        }
        None if matches!(operation, Operation::SetOrderLimits { .. } | Operation::ScheduleDraw { .. }) => {
            channels.is_any_congested()
        }
        // A round trip without a counterparty visits every shard.
        None => protocol.has_global_cancellation && operation.is_round_trip() && channels.is_any_congested(),
    };
    if is_blocked || channels.has_congested_deltas(key.account.bucket()) {
        return Err(mojave_types::OverloadCause::ChannelBacklog.into());
    }
    Ok(())
}
