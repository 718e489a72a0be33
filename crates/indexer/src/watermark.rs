//! The ledger time before which no shard can add an entry, and the error of a query that it has not passed.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, SystemTime};

use mojave_client::Client;
use mojave_types::ShardId;

use crate::progress::{LogCut, Progress};
use crate::returns::has_emitted_return;
use crate::{IndexError, IndexedEntry, ShardProgress};

/// A caller that names a time further ahead does not take it for a past one, and no query waits for it.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(600);

/// A shard's ledger time never decreases, and an account can move to any shard.
pub fn compute_watermark_ms(shards: &[ShardProgress]) -> u64 {
    shards.iter().map(|shard| shard.ledger_time_ms).min().unwrap_or(0)
}

/// The answer about the ledger times up to `end_time_ms` can still change.
#[derive(Clone, Debug, thiserror::Error)]
pub struct OpenPeriod {
    pub end_time_ms: u64,
    /// How far the index has come, by shard.
    pub shards: Vec<ShardProgress>,
}

impl OpenPeriod {
    /// Returns the shards of which the index needs a block after `end_time_ms`.
    fn list_awaited_shards(&self) -> impl Iterator<Item = ShardId> {
        let shards = (0..).map(ShardId).zip(&self.shards);
        shards.filter(|(_, tip)| tip.ledger_time_ms <= self.end_time_ms).map(|(shard, _)| shard)
    }

    /// Asks those shards for a block, since an idle one makes none. The caller repeats it while it waits.
    pub fn request_ticks(&self, client: &Client) {
        self.list_awaited_shards()
            .for_each(|shard| client.request_tick(shard, self.end_time_ms.saturating_add(1)));
    }

    pub fn is_distant(&self) -> bool {
        self.measure_remaining_time() > MAX_CLOCK_ERROR
    }

    /// Returns the time until `end_time_ms`, by this machine's clock or the newest indexed block, whichever is later.
    pub fn measure_remaining_time(&self) -> Duration {
        let newest_time_ms = self.shards.iter().map(|shard| shard.ledger_time_ms).max().unwrap_or(0);
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Duration::from_millis(self.end_time_ms)
            .saturating_sub(wall_time.max(Duration::from_millis(newest_time_ms)))
    }
}

impl Display for OpenPeriod {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "the entries up to ledger time {} are not final: ", self.end_time_ms)?;
        match (self.list_awaited_shards().next(), self.measure_remaining_time()) {
            (None, _) => write!(formatter, "the index lacks the last hop of a request, which has its result"),
            (Some(shard), Duration::ZERO) => write!(
                formatter,
                "the index is complete only before {}; check the indexer, and that a quorum of shard {shard} answers",
                compute_watermark_ms(&self.shards)
            ),
            (_, remaining_time) => {
                write!(
                    formatter,
                    "that time is {remaining_time:.1?} in the future; use an earlier one, or for a statement none"
                )
            }
        }
    }
}

/// Fails unless the index has every entry up to `end_time_ms`.
pub(crate) fn require_watermark(progress: &Progress, end_time_ms: u64) -> Result<(), IndexError> {
    if end_time_ms < compute_watermark_ms(&progress.cut.shards) {
        return Ok(());
    }
    Err(IndexError::OpenPeriod(OpenPeriod { end_time_ms, shards: progress.cut.shards.clone() }))
}

/// Fails if one of `entries`, which are of a period up to `end_time_ms`, may still get a `return_code`.
pub(crate) fn require_final_codes(
    cut: &LogCut,
    entries: &[IndexedEntry],
    end_time_ms: u64,
) -> Result<(), IndexError> {
    let is_final = |indexed: &IndexedEntry| {
        indexed.sequence < cut.oldest_open_sequence
            || indexed.return_code.is_some()
            || has_emitted_return(&indexed.entry) == Some(false)
    };
    if entries.iter().all(is_final) {
        return Ok(());
    }
    Err(IndexError::OpenPeriod(OpenPeriod { end_time_ms, shards: cut.shards.clone() }))
}
