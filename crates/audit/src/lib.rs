//! A trial balance of the whole network that trusts no single validator.
//!
//! The cut is one height per shard, raised until it holds the cause of everything inside it. The headers' totals say how
//! much value is in flight. The segments that are queued and not executed at the cut must hold exactly that value.

mod accounts;
mod blocks;
mod cut;
mod report;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use mojave_client::{Client, ClientError, Pending, ReadResult};
use mojave_types::{Answer, Height, Query, Refusal, ShardBooks, ShardId};
pub use report::{AccountSum, AuditReport, ChannelBalance, ShardBalance};

/// Further attempts follow until the client's timeout.
const MIN_ATTEMPTS: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default)]
pub struct AuditOptions {
    /// Also reads every account.
    pub sums_accounts: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("the audit is inconclusive: some shards have no block since the newest restore")]
    NoConsistentCut,
    #[error(
        "the audit is inconclusive: the validators of shard {0} run a release before protocol 5; upgrade them, or use that release's audit"
    )]
    OutdatedValidators(ShardId),
    #[error("shard {shard} certified or answered conflicting data at height {height}")]
    Conflict { shard: ShardId, height: Height },
}

/// Returns a report that is balanced or has a discrepancy, or else an error.
pub fn audit(client: &Client, options: &AuditOptions) -> Result<AuditReport, AuditError> {
    let (cut, mut report) = retry_with_new_heights(client, || {
        client.fetch_governance()?;
        let client = &client.with_known_governance();
        let (cut, broken_channels) =
            cut::find_cut(|requests| read_live_books(client, requests), client.network().shard_count())?;
        let report = AuditReport::new(client.network(), &cut, broken_channels);
        Ok((cut, report))
    })?;
    let client = &client.with_known_governance();
    for books in cut.iter().filter(|books| !client.network().is_retired(books.header.shard)) {
        blocks::verify_recent_blocks(client, &books.header, &mut report)?;
    }
    if options.sums_accounts {
        accounts::sum_accounts(client, &mut report.shards)?;
    }
    Ok(report)
}

/// Repeats `read` after the errors that later heights can avoid. Validators drop a height during any delay of a few seconds.
fn retry_with_new_heights<T>(
    client: &Client,
    mut read: impl FnMut() -> Result<T, AuditError>,
) -> Result<T, AuditError> {
    let (started_at, mut attempt_count) = (Instant::now(), 0);
    loop {
        attempt_count += 1;
        match read() {
            Err(
                AuditError::NoConsistentCut
                | AuditError::OutdatedValidators(_)
                | AuditError::Client(ClientError::HeightUnavailable { .. }),
            ) if attempt_count < MIN_ATTEMPTS
                || started_at.elapsed() < Duration::from_micros(client.get_timeout()) =>
            {
                std::thread::sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
}

/// Waits for the answer of `shard` to a query that released validators refuse.
fn wait_for_answer(shard: ShardId, read: Pending<ReadResult>) -> Result<ReadResult, AuditError> {
    read.wait().map_err(|error| match error {
        ClientError::Refused(Refusal::Malformed) => AuditError::OutdatedValidators(shard),
        error => error.into(),
    })
}

/// The books of a retired shard are its final totals, which the ledger has recorded. No channel with it has value.
fn read_live_books(client: &Client, requests: &[cut::BooksRequest]) -> Result<Vec<ShardBooks>, AuditError> {
    let (network, retired_shards) = (client.network(), &client.network().governance.retired_shards);
    let live_requests =
        Vec::from_iter(requests.iter().copied().filter(|(shard, _)| !network.is_retired(*shard)));
    let mut all_books = read_books(client, &live_requests)?;
    let epoch = all_books.first().map(|books| books.header.epoch).unwrap_or_default();
    for books in &mut all_books {
        for shard in retired_shards.keys() {
            books
                .channels
                .get_mut(shard.index())
                .into_iter()
                .for_each(|channel| *channel = Default::default());
        }
    }
    for (index, (shard, _)) in requests.iter().enumerate() {
        if let Some(&mojave_types::Retirement { shard, height, totals }) = retired_shards.get(shard) {
            let header = mojave_types::BlockHeader { shard, height, epoch, totals, ..Default::default() };
            all_books.insert(index, ShardBooks { header, channels: Vec::new() });
        }
    }
    Ok(all_books)
}

fn read_books(client: &Client, requests: &[cut::BooksRequest]) -> Result<Vec<ShardBooks>, AuditError> {
    let start_read = |&(shard, height): &cut::BooksRequest| match height {
        Some(height) => (shard, client.read_at(shard, height, Query::BOOKS)),
        None => (shard, client.read_shard(shard, Query::BOOKS)),
    };
    let finish_read = |(shard, read)| match wait_for_answer(shard, read)? {
        ReadResult { answer: Answer::Books(books), height, .. } if books.header.height == height => {
            Ok(*books)
        }
        ReadResult { height, .. } => Err(AuditError::Conflict { shard, height }),
    };
    Vec::from_iter(requests.iter().map(start_read)).into_iter().map(finish_read).collect()
}
