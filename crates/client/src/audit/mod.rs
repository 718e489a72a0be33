//! A trial balance of the whole network that trusts no single validator.
//!
//! The cut is one header per shard, raised until it holds the cause of everything inside it. The headers' totals say how
//! much value is in flight. The entries of the certified blocks around the cut must account for exactly that value,
//! request by request.

mod accounts;
mod flows;
mod in_flight;
mod report;
mod source;
#[cfg(test)]
mod tests;
mod window;

use std::time::{Duration, Instant};

use in_flight::itemize_in_flight;
use mojave_types::{BlockHeader, Epoch, Height, MovePhase, ShardId};
pub use report::{AccountSum, AuditReport, InFlightRequest, ShardBalance};
use source::AuditSource;
use window::BlockWindow;

use crate::{Client, ClientError};

/// A cut is discarded if a bucket is between its owners. Further attempts follow until the client's timeout.
const MIN_ATTEMPTS: usize = 100;
const RETRY_DELAY: Duration = Duration::from_millis(50);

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
    for _ in (0..).take_while(|attempt| *attempt < MIN_ATTEMPTS || started_at.elapsed() < timeout) {
        let start = client.read_headers()?;
        let view = client.get_control_view().wait()?;
        let sum_accounts = |header: &BlockHeader| {
            options.sums_accounts.then(|| accounts::sum_accounts(client, &view.ownership, header)).transpose()
        };
        if view.moves.iter().all(|status| status.phase != MovePhase::Switched)
            && let Some(report) = audit_current_cut(client, &start, view.ownership.epoch, sum_accounts)?
        {
            return Ok(report);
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

/// Returns `None` if a shard has yet to start `epoch`. The control state must have been seen in `epoch`, with all handoffs
/// complete, after `start` was read.
fn audit_current_cut(
    source: &impl AuditSource,
    start: &[BlockHeader],
    epoch: Epoch,
    sum_accounts: impl Fn(&BlockHeader) -> Result<Option<AccountSum>, AuditError> + Sync,
) -> Result<Option<AuditReport>, AuditError> {
    // The causes of all entries up to `start` are inside `first_cut`, so only entries in the window can raise the cut.
    let first_cut = source.read_headers()?;
    if first_cut.iter().any(|header| header.epoch < epoch) {
        return Ok(None);
    }
    let mut window = BlockWindow::new(source, start);
    window.read_later_blocks()?;
    // No entry has its cause in a later epoch, so the cut stays inside this one.
    let limit_height = |header: &BlockHeader| header.height.min(window.find_last_height(header.shard, epoch));
    let mut cut: Vec<_> = first_cut.iter().map(limit_height).collect();
    window.flows.close_cut(&mut cut);
    let headers = window.list_headers(&cut)?;
    let mut report = AuditReport::new(source.get_network(), &headers);
    let sums = map_shards(&headers, sum_accounts)?;
    report.shards.iter_mut().zip(sums).for_each(|(shard, sum)| shard.accounts = sum);
    itemize_in_flight(source, window, &cut, &mut report)?;
    Ok(Some(report))
}
