//! Waits until the index has every resale of a cancelled event. A refund at an outdated price could not be corrected.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mojave_client::Client;
use mojave_indexer::IndexReader;
use mojave_types::{EventId, Query};

use crate::commands::index_wait::{poll_until, wait_for_block};

pub fn wait_for_final_prices(client: &Client, index: &IndexReader, event: EventId) -> Result<()> {
    let timeout = Duration::from_micros(client.get_timeout());
    // A shard may resell until the cancellation has settled, which the ledger's row of the event does not show.
    let has_settled = poll_until(timeout, || Ok(index.has_settled_cancellation(event)?))?;
    ensure!(
        has_settled,
        "the index lacks the settled cancellation after {timeout:?}, so it may lack resales; nothing was refunded. Check \
         the indexer and the shards, and repeat the command"
    );
    for shard in client.network().live_shards() {
        let height = client.read_shard(shard, Query::Header).wait()?.height;
        wait_for_block(client, index, shard, height)
            .context("resales may be missing; nothing was refunded")?;
    }
    Ok(())
}
