//! Adds up a shard's accounts at one height.

use std::collections::VecDeque;

use mojave_types::{Answer, BUCKET_COUNT, BlockHeader, BucketId, MAX_PAGE_SIZE, Query, Refusal, Value};

use super::AuditError;
use super::report::AccountSum;
use crate::{Client, ClientError};

/// The most accounts that the pages in flight can return.
const MAX_ACCOUNTS_IN_FLIGHT: usize = 64_000;
/// Validators keep a height for a few seconds, so a shard with small buckets must take few round trips. 512 such pages are
/// half of what a validator queues for a client.
const FIRST_PAGE_SIZE: u16 = 125;

/// Money is summed account by account, and tickets bucket by bucket.
pub fn sum_accounts(client: &Client, header: &BlockHeader) -> Result<AccountSum, AuditError> {
    let (shard, height) = (header.shard, header.height);
    // Behind a stalled channel, the shard may be in an earlier epoch than the control state.
    let Answer::Ownership(ownership) = client.read_at(shard, height, Query::Ownership).wait()?.answer else {
        return Err(AuditError::Conflict { shard, height });
    };
    let buckets =
        (0..BUCKET_COUNT as u16).map(BucketId).filter(|bucket| ownership.get_owner(*bucket) == shard);
    let mut unread: VecDeque<_> = buckets.map(|bucket| (bucket, None, FIRST_PAGE_SIZE)).collect();
    let (mut pages, mut requested_count) = (VecDeque::new(), 0);
    let mut sum = AccountSum::default();
    loop {
        while requested_count < MAX_ACCOUNTS_IN_FLIGHT
            && let Some((bucket, after, limit)) = unread.pop_front()
        {
            requested_count += usize::from(limit);
            let page = client.read_at(shard, height, Query::Accounts { bucket, after, limit });
            pages.push_back((bucket, usize::from(limit), page));
        }
        let Some((bucket, limit, page)) = pages.pop_front() else { return Ok(sum) };
        requested_count -= limit;
        let answer = match page.wait() {
            // The bucket's value is in flight until its handoff arrives.
            Err(ClientError::Refused(Refusal::Migrating { .. })) => continue,
            read => read?.answer,
        };
        let Answer::Accounts { accounts, bucket_total } = answer else {
            return Err(AuditError::Conflict { shard, height });
        };
        let money = accounts.iter().map(|(_, account)| account.balance).fold(0, u64::wrapping_add);
        let is_last_page = accounts.len() < limit;
        sum.account_count += accounts.len() as u64;
        sum.held = sum
            .held
            .wrapping_add(Value { money, tickets: if is_last_page { bucket_total.tickets } else { 0 } });
        if !is_last_page {
            unread.push_back((bucket, accounts.last().map(|(id, _)| *id), MAX_PAGE_SIZE));
        }
    }
}
