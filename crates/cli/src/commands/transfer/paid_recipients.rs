//! Finds the recipients whose rows may have been paid outside their batch: by the `Transfer` of an older release, or in a
//! new batch. Amounts are not compared, because a row may have been edited since.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use mojave_client::Client;
use mojave_indexer::{DatabaseLocation, IndexReader};
use mojave_types::{AccountId, MAX_PAGE_SIZE, Operation, PayoutBatchId, Query, Status, Step};

use crate::commands::index_wait::wait_for_block;

/// Returns the accounts to which `payer` has sent money by a `Transfer`, or by a `Payout` of a batch other than `batch_id`.
pub fn list_paid_recipients(
    client: &Client,
    location: DatabaseLocation,
    payer: AccountId,
    batch_id: PayoutBatchId,
) -> Result<BTreeSet<AccountId>> {
    let index = IndexReader::open(location, client.network())?;
    let read = client.read(Query::Account(payer)).wait()?;
    wait_for_block(client, &index, read.shard, read.height)?;
    ensure!(index.get_status()?.gaps.is_empty(), "the index has skipped blocks");
    let (mut recipients, mut cursor) = (BTreeSet::new(), None);
    loop {
        let page = index.list_account_entries(payer, cursor, MAX_PAGE_SIZE.into())?;
        ensure!(
            index.get_status()?.retained.first_sequence == 0,
            "the index's retention has deleted entries"
        );
        recipients.extend(page.entries.into_iter().filter_map(|indexed| {
            let Step::Request { operation, .. } = indexed.entry.step else { return None };
            match operation {
                _ if matches!(indexed.entry.status, Status::Rejected(_)) => None,
                Operation::Transfer { to, amount: 1.. } => Some(to),
                Operation::Payout { to, amount: 1.., slot } if slot.batch != batch_id => Some(to),
                _ => None,
            }
        }));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(recipients);
        }
    }
}
