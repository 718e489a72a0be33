//! Adds up a shard's accounts at one height.

use std::collections::VecDeque;

use mojave_types::{Answer, BUCKET_COUNT, BlockHeader, BucketId, MAX_PAGE_SIZE, Ownership, Query, Value};

use super::AuditError;
use super::report::AccountSum;
use crate::Client;

const MAX_PAGES_IN_FLIGHT: usize = 64;

/// Money is summed account by account, and tickets bucket by bucket.
pub fn sum_accounts(
    client: &Client,
    ownership: &Ownership,
    header: &BlockHeader,
) -> Result<AccountSum, AuditError> {
    let (shard, height) = (header.shard, header.height);
    let read_page = |bucket, after| {
        (bucket, client.read_at(shard, height, Query::Accounts { bucket, after, limit: MAX_PAGE_SIZE }))
    };
    let mut buckets =
        (0..BUCKET_COUNT as u16).map(BucketId).filter(|bucket| ownership.get_owner(*bucket) == shard);
    let mut pages: VecDeque<_> =
        buckets.by_ref().take(MAX_PAGES_IN_FLIGHT).map(|bucket| read_page(bucket, None)).collect();
    let mut sum = AccountSum::default();
    while let Some((bucket, page)) = pages.pop_front() {
        let Answer::Accounts { accounts, bucket_total } = page.wait()?.answer else {
            return Err(AuditError::Conflict { shard, height });
        };
        let money = accounts.iter().map(|(_, account)| account.balance).fold(0, u64::wrapping_add);
        let is_last_page = accounts.len() < MAX_PAGE_SIZE.into();
        sum.account_count += accounts.len() as u64;
        sum.held = sum
            .held
            .wrapping_add(Value { money, tickets: if is_last_page { bucket_total.tickets } else { 0 } });
        if is_last_page {
            pages.extend(buckets.next().map(|bucket| read_page(bucket, None)));
        } else {
            pages.push_back(read_page(bucket, accounts.last().map(|(id, _)| *id)));
        }
    }
    Ok(sum)
}
