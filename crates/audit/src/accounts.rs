//! Compares each bucket's accounts with its total, and each shard's buckets with its header.
//!
//! Each comparison has a height of its own, so neither the size of the ledger nor a move can outlast one.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use mojave_client::{Client, ClientError, ReadResult};
use mojave_types::{AccountId, Answer, BucketId, Height, MAX_PAGE_SIZE, Query, ShardId, Value};

use super::report::{AccountSum, ShardBalance};
use super::{AuditError, retry_with_new_heights, wait_for_answer};

/// The most accounts that the pages in flight can return.
const MAX_ACCOUNTS_IN_FLIGHT: usize = 64_000;
/// Small buckets then take few round trips. 512 such pages are half of what a validator queues for a client.
const FIRST_PAGE_SIZE: u16 = 125;

/// The sum of one bucket's accounts so far.
#[derive(Default)]
struct BucketScan {
    bucket: BucketId,
    /// The shard and the height of the first page, and the last account that was read.
    position: Option<(ShardId, Height, AccountId)>,
    account_count: u64,
    money: u64,
}

impl BucketScan {
    fn get_page_size(&self) -> u16 {
        if self.position.is_some() { MAX_PAGE_SIZE } else { FIRST_PAGE_SIZE }
    }
}

/// Sets `accounts` in each of `shards`. A bucket that has just moved counts for the shard that has listed it.
pub fn sum_accounts(client: &Client, shards: &mut [ShardBalance]) -> Result<(), AuditError> {
    let (mut sums, mut owners) = (Vec::new(), BTreeMap::new());
    for &ShardBalance { shard, totals, .. } in &*shards {
        if client.network().is_retired(shard) {
            sums.push(AccountSum { account_count: 0, held: totals.held });
            continue;
        }
        let read = retry_with_new_heights(client, || {
            wait_for_answer(shard, client.read_shard(shard, Query::BUCKET_TOTALS))
        })?;
        let Answer::BucketTotals { held, buckets } = read.answer else {
            return Err(AuditError::Conflict { shard, height: read.height });
        };
        let held =
            buckets.iter().map(|(_, total)| *total).fold(totals.held.wrapping_sub(held), Value::wrapping_add);
        sums.push(AccountSum { account_count: 0, held });
        owners.extend(buckets.into_iter().map(|(bucket, _)| (bucket, shard)));
    }
    let mut unread =
        VecDeque::from_iter(owners.keys().map(|&bucket| BucketScan { bucket, ..Default::default() }));
    let (mut pages, mut requested_count, mut progressed_at) = (VecDeque::new(), 0, Instant::now());
    loop {
        while requested_count < MAX_ACCOUNTS_IN_FLIGHT
            && let Some(scan) = unread.pop_front()
        {
            let (after, limit) = (scan.position.map(|(.., account)| account), scan.get_page_size());
            let query = Query::Accounts { bucket: scan.bucket, after, limit };
            let page = match scan.position {
                Some((shard, height, _)) => client.read_at(shard, height, query),
                None => client.read(query),
            };
            requested_count += usize::from(limit);
            pages.push_back((scan, page));
        }
        let Some((mut scan, page)) = pages.pop_front() else { break };
        let limit = usize::from(scan.get_page_size());
        requested_count -= limit;
        let ReadResult { shard, height, answer } = match page.wait() {
            // The bucket has moved, or validators have dropped the height.
            Err(ClientError::HeightUnavailable { .. } | ClientError::Refused(_))
                if progressed_at.elapsed() < Duration::from_micros(client.get_timeout()) =>
            {
                unread.push_back(BucketScan { bucket: scan.bucket, ..Default::default() });
                continue;
            }
            read => read?,
        };
        let Answer::Accounts { accounts, bucket_total } = answer else {
            return Err(AuditError::Conflict { shard, height });
        };
        scan.account_count += accounts.len() as u64;
        scan.money = accounts.iter().map(|(_, account)| account.balance).fold(scan.money, u64::wrapping_add);
        if let Some((last_account, _)) = accounts.get(limit - 1) {
            unread.push_front(BucketScan { position: Some((shard, height, *last_account)), ..scan });
        } else {
            let sum = &mut sums[owners[&scan.bucket].index()];
            sum.account_count += scan.account_count;
            sum.held.money = sum.held.money.wrapping_add(scan.money).wrapping_sub(bucket_total.money);
            progressed_at = Instant::now();
        }
    }
    shards.iter_mut().zip(sums).for_each(|(shard, sum)| shard.accounts = Some(sum));
    Ok(())
}
