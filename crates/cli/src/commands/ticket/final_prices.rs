//! Waits until the index has every resale of a cancelled event. A refund at an outdated price could not be corrected.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mojave_client::Client;
use mojave_indexer::{FeedFilter, IndexError, IndexReader};
use mojave_types::{EventId, MAX_PAGE_SIZE, Query, ReceiptBody, SeatRange, Step};

use crate::commands::index_wait::{poll_until, wait_for_block};

pub fn count_seats(ranges: &[SeatRange]) -> u64 {
    ranges.iter().map(|range| u64::from(range.seat_count)).sum()
}

/// Waits while the indexer migrates the holdings of an older release.
pub fn wait_for_holdings(client: &Client, index: &IndexReader, event: EventId) -> Result<()> {
    poll_until(Duration::from_micros(client.get_timeout()), || {
        Ok(!matches!(index.list_holdings(event, None, 1), Err(IndexError::BooksBehind { .. })))
    })?;
    index.list_holdings(event, None, 1).map(drop).context("nothing was refunded")
}

/// `ranges` are those of the cancelled `event` in the ledger.
pub fn wait_for_final_prices(
    client: &Client,
    index: &IndexReader,
    event: EventId,
    ranges: &[SeatRange],
) -> Result<()> {
    let timeout = Duration::from_micros(client.get_timeout());
    let (mut cursor, cancellation) = (None, Step::Receipt(ReceiptBody::Cancellation { event }));
    // A shard may resell until the cancellation has settled, which the ledger's row of the event does not show.
    let has_settled = poll_until(timeout, || {
        loop {
            let page = index.list_filtered_changes(FeedFilter::Event(event), cursor, MAX_PAGE_SIZE.into())?;
            if page.entries.iter().any(|indexed| indexed.entry.step == cancellation) {
                return Ok(true);
            }
            cursor = page.next_cursor;
            if page.entries.is_empty() {
                return Ok(false);
            }
        }
    })?;
    ensure!(
        has_settled,
        "the index lacks the settled cancellation after {timeout:?}, so it may lack resales; nothing was refunded. Check \
         the indexer and the shards, and repeat the command"
    );
    for shard in client.network().shards() {
        let height = client.read_shard(shard, Query::Header).wait()?.height;
        wait_for_block(client, index, shard, height)
            .context("resales may be missing; nothing was refunded")?;
    }
    ensure!(
        index.has_complete_history(event, count_seats(ranges))?,
        "the index has skipped blocks that may have resales of the event; nothing was refunded. Pass a --database \
         without gaps, or use `mojave ticket recall`"
    );
    Ok(())
}
