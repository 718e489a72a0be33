//! A trial balance of the whole network that trusts no single validator.
//!
//! The cut is one header per shard, raised until it holds the cause of everything inside it. The headers' totals say how
//! much value is in flight. The entries of the certified blocks around the cut must account for exactly that value,
//! request by request.

mod accounts;
mod channels;
mod flows;
mod handoffs;
mod in_flight;
mod report;
mod source;
#[cfg(test)]
mod tests;
mod window;

use std::time::{Duration, Instant};

use in_flight::{POLL_INTERVAL, itemize_in_flight};
use mojave_types::{BlockHeader, Epoch, Height, MoveId, MovePhase, ShardId, Value};
pub use report::{AccountSum, AuditReport, InFlightRequest, ShardBalance};
use source::AuditSource;
use window::BlockWindow;

use crate::{Client, ClientError};

/// Further attempts follow until the client's timeout.
const MIN_ATTEMPTS: usize = 3;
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
    #[error(
        "the audit is inconclusive: found no consistent cut before the timeout; a stalled channel has resumed, or a switched move \
         neither arrives with a known value nor waits on a channel"
    )]
    NoConsistentCut,
    /// The report of the last cut, which has `unverified` value and no discrepancy.
    #[error("the audit is inconclusive: {}", .0.describe_unverified_value())]
    Inconclusive(Box<AuditReport>),
    #[error("shard {shard} certified or answered conflicting data at height {height}")]
    Conflict { shard: ShardId, height: Height },
}

/// Returns a report that is balanced or has a discrepancy, or else an error.
pub fn audit(client: &Client, options: &AuditOptions) -> Result<AuditReport, AuditError> {
    retry_with_new_cuts(Duration::from_micros(client.get_timeout()), || {
        let start = client.read_headers()?;
        let view = client.get_control_view().wait()?;
        let sum_accounts = |header: &BlockHeader| {
            options.sums_accounts.then(|| accounts::sum_accounts(client, header)).transpose()
        };
        let switched = view.moves.iter().filter(|status| status.phase == MovePhase::Switched);
        let switched_ids: Vec<_> = switched.map(|status| status.id).collect();
        audit_current_cut(client, &start, view.ownership.epoch, &switched_ids, sum_accounts)
    })
}

/// Repeats `audit_cut` after unverified value, and after the errors that a later cut can avoid. Validators drop the state
/// of a cut during any delay of a few seconds.
fn retry_with_new_cuts(
    timeout: Duration,
    mut audit_cut: impl FnMut() -> Result<AuditReport, AuditError>,
) -> Result<AuditReport, AuditError> {
    let (started_at, mut attempt_count, mut mismatch_count) = (Instant::now(), 0, 0);
    loop {
        attempt_count += 1;
        match audit_cut().and_then(require_verdict) {
            Err(
                AuditError::NoConsistentCut
                | AuditError::Inconclusive(_)
                | AuditError::Client(ClientError::HeightUnavailable { .. }),
            ) if attempt_count < MIN_ATTEMPTS || started_at.elapsed() < timeout => {
                std::thread::sleep(RETRY_DELAY)
            }
            // A channel that resumes can deliver a receipt to a former owner, which forwards it in a segment after the cut.
            Ok(report) if report.missing != Value::default() && mismatch_count + 1 < MIN_ATTEMPTS => {
                mismatch_count += 1
            }
            result => return result,
        }
    }
}

fn require_verdict(report: AuditReport) -> Result<AuditReport, AuditError> {
    if report.is_balanced() || !report.list_discrepancies().is_empty() {
        Ok(report)
    } else {
        Err(AuditError::Inconclusive(Box::new(report)))
    }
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

/// Returns one header per shard, once all have started `epoch` or a stalled channel keeps one from it.
fn wait_for_epoch<S: AuditSource>(source: &S, epoch: Epoch) -> Result<Vec<BlockHeader>, AuditError> {
    let started_at = Instant::now();
    loop {
        let has_timed_out = started_at.elapsed() >= S::ARRIVAL_TIMEOUT;
        let headers = source.read_headers()?;
        if headers.iter().all(|header| header.epoch >= epoch) {
            return Ok(headers);
        } else if has_timed_out {
            return channels::has_channel_backlog(source)
                .then_some(headers)
                .ok_or(AuditError::NoConsistentCut);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// `epoch` and `switched_ids` must be from a control state that was read after `start`.
fn audit_current_cut(
    source: &impl AuditSource,
    start: &[BlockHeader],
    epoch: Epoch,
    switched_ids: &[MoveId],
    sum_accounts: impl Fn(&BlockHeader) -> Result<Option<AccountSum>, AuditError> + Sync,
) -> Result<AuditReport, AuditError> {
    // The causes of all entries up to `start` are inside `first_cut`, so only entries in the window can raise the cut.
    let first_cut = wait_for_epoch(source, epoch)?;
    let mut window = BlockWindow::new(source, start);
    window.read_later_blocks()?;
    // A shard that has started an epoch since its header was read may have caused an activation inside the cut.
    let last_headers = window.list_headers(&window.list_last_heights())?;
    if first_cut.iter().zip(last_headers).any(|(first, last)| first.epoch < last.epoch.min(epoch)) {
        return Err(AuditError::NoConsistentCut);
    }
    // No entry has its cause in a later epoch, so the cut stays inside this one.
    let limit_height = |header: &BlockHeader| header.height.min(window.find_last_height(header.shard, epoch));
    let mut cut: Vec<_> = first_cut.iter().map(limit_height).collect();
    window.flows.close_cut(&mut cut);
    let headers = window.list_headers(&cut)?;
    let mut report = AuditReport::new(source.get_network(), &headers);
    let sums = map_shards(&headers, sum_accounts)?;
    report.shards.iter_mut().zip(sums).for_each(|(shard, sum)| shard.accounts = sum);
    itemize_in_flight(source, window, &cut, switched_ids, &mut report)?;
    Ok(report)
}
