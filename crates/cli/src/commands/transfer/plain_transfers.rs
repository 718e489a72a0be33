//! Finds the payments that the journal of an older release may have made. Those releases paid each row by a `Transfer`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use mojave_client::Client;
use mojave_indexer::{DatabaseLocation, IndexReader};
use mojave_types::{AccountId, MAX_PAGE_SIZE, Operation, Query, Status, Step};

use super::payout_file::{Payment, PayoutRow};
use crate::commands::index_wait::wait_for_block;

/// Returns how often `payer` has made the payment of each of `rows` by a `Transfer`.
pub fn count_plain_transfers(
    client: &Client,
    location: DatabaseLocation,
    payer: AccountId,
    rows: &[PayoutRow],
) -> Result<BTreeMap<Payment, usize>> {
    let index = IndexReader::open(location, client.network())?;
    let read = client.read(Query::Account(payer)).wait()?;
    wait_for_block(client, &index, read.shard, read.height)?;
    ensure!(index.get_status()?.gaps.is_empty(), "the index has skipped blocks");
    let mut counts: BTreeMap<_, _> = rows.iter().map(|row| (row.payment, 0)).collect();
    let mut cursor = None;
    loop {
        let page = index.list_account_entries(payer, cursor, MAX_PAGE_SIZE.into())?;
        for entry in page.entries.into_iter().map(|indexed| indexed.entry) {
            if let Step::Request { operation: Operation::Transfer { to, amount }, .. } = entry.step
                && !matches!(entry.status, Status::Rejected(_))
            {
                counts.entry(Payment { to, amount }).and_modify(|count| *count += 1);
            }
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(counts);
        }
    }
}
