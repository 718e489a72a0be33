//! A trial balance of the whole network that trusts no single validator.
//!
//! The cut is one header per shard, read at about the same time. The headers' totals say how much value is in
//! flight. The entries of the certified blocks before the cut must account for exactly that value, request by
//! request, and the blocks after it must not hold the cause of anything inside it.

mod accounts;
mod flows;
mod report;

use std::time::{Duration, Instant};

use flows::Flows;
use mojave_types::{Answer, BlockHeader, Height, MovePhase, Query, ShardId};
pub use report::{AccountSum, AuditReport, InFlightRequest, ShardBalance};

use crate::{Client, ClientError};

/// A cut is discarded if it is inconsistent or a bucket is between its owners. Further attempts follow until the client's
/// timeout.
const MIN_ATTEMPTS: usize = 30;
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// The blocks per shard that are read first. The count grows until the value in flight is itemized.
const FIRST_BLOCK_COUNT: u64 = 64;
const MAX_REQUEST_COUNT: usize = 4_000_000;
const MAX_UNITEMIZED_ATTEMPTS: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct AuditOptions {
    /// Also reads every account at the cut. Validators keep a height for a few seconds after its successor, so
    /// this needs a small or an idle network.
    pub sums_accounts: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("found no consistent cut without a moving bucket before the timeout")]
    NoConsistentCut,
    #[error("shard {shard} certified or answered conflicting data at height {height}")]
    Conflict { shard: ShardId, height: Height },
}

pub fn audit(client: &Client, options: &AuditOptions) -> Result<AuditReport, AuditError> {
    let (started_at, timeout) = (Instant::now(), Duration::from_micros(client.get_timeout()));
    let mut unitemized_count = 0;
    for _ in (0..).take_while(|attempt| *attempt < MIN_ATTEMPTS || started_at.elapsed() < timeout) {
        if let Some(report) = audit_current_cut(client, options)? {
            unitemized_count += 1;
            if report.is_itemized() || unitemized_count == MAX_UNITEMIZED_ATTEMPTS {
                return Ok(report);
            }
        }
        std::thread::sleep(RETRY_DELAY);
    }
    Err(AuditError::NoConsistentCut)
}

/// Runs `work` on one thread per header.
fn map_shards<T: Send>(
    headers: &[BlockHeader],
    work: impl Fn(&BlockHeader) -> Result<T, AuditError> + Sync,
) -> Result<Vec<T>, AuditError> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = headers.iter().map(|header| scope.spawn(|| work(header))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or(Err(ClientError::Stopped.into()))).collect()
    })
}

fn read_headers(client: &Client) -> Result<Vec<BlockHeader>, AuditError> {
    let reads: Vec<_> =
        client.network().shards().map(|shard| client.read_shard(shard, Query::Header)).collect();
    let headers = reads.into_iter().map(|read| {
        let read = read.wait()?;
        match read.answer {
            Answer::Header(header) if (header.shard, header.height) == (read.shard, read.height) => {
                Ok(*header)
            }
            _ => Err(AuditError::Conflict { shard: read.shard, height: read.height }),
        }
    });
    headers.collect()
}

fn audit_current_cut(client: &Client, options: &AuditOptions) -> Result<Option<AuditReport>, AuditError> {
    // The first round opens the connections, so that the second reaches all shards at the same time.
    read_headers(client)?;
    let view = client.get_control_view().wait()?;
    let cut = read_headers(client)?;
    if view.moves.iter().any(|status| status.phase == MovePhase::Switched)
        || cut.iter().any(|header| header.epoch != view.ownership.epoch)
    {
        return Ok(None);
    }
    // A shard executes only certified messages, so every cause of an entry in the cut is at or below these.
    let later_headers = read_headers(client)?;
    let mut report = AuditReport::new(client.network(), &cut);
    if options.sums_accounts {
        let sums = map_shards(&cut, |header| accounts::sum_accounts(client, &view.ownership, header))?;
        report.shards.iter_mut().zip(sums).for_each(|(shard, sum)| shard.accounts = Some(sum));
    }

    let mut block_count = FIRST_BLOCK_COUNT;
    loop {
        let read_flows = |header: &BlockHeader| {
            Flows::read(client, header, block_count, later_headers[header.shard.index()].height)
        };
        let flows = map_shards(&cut, read_flows)?.into_iter().fold(Flows::default(), Flows::merge);
        if !flows.is_consistent() {
            return Ok(None);
        }
        report.verified_block_count = flows.block_count;
        report.requests = flows.list_in_flight();
        if report.is_itemized() || !flows.has_earlier_blocks || flows.count_requests() > MAX_REQUEST_COUNT / 4
        {
            return Ok(Some(report));
        }
        block_count = block_count.saturating_mul(4);
    }
}
