//! What is derived from table `entries`: holdings, seat prices, the facts of entries, and the postings of events, buckets, ids and references.
//!
//! A migration applies the entries of an older release again from the first, by the same code as new ones.

use mojave_types::{Entry, Network, Operation, ReceiptBody, Status, Step};

use crate::database::Connection;
use crate::entry_facts::{DerivedFacts, find_event, insert_facts};
use crate::holdings::{ChangedHoldings, record_freezes};
use crate::open_requests::OpenRequests;
use crate::postings::{Posting, PostingKey};
use crate::progress::Progress;
use crate::sale_amounts::SeatPrices;
use crate::shard_changes::ShardChanges;
use crate::{IndexError, IndexedEntry};

/// A snapshot of the open requests follows this many entries for each of them, so its cost per entry is constant.
const ENTRIES_PER_SNAPSHOT_ROW: u64 = 64;

/// A cancellation whose first hop is `Settled` is of protocol 1, and stops no resale.
fn is_cancellation(entry: &Entry) -> bool {
    matches!(entry.step, Step::Request { operation: Operation::CancelEvent { .. }, .. })
        && entry.status == Status::Saved
}

pub(crate) fn has_posting(
    connection: &mut Connection,
    progress: &Progress,
    key: PostingKey,
) -> Result<bool, IndexError> {
    Ok(!progress.postings.find_sequences(connection, key, progress.cut.entry_count, 1)?.is_empty())
}

pub(crate) struct Books {
    genesis_prices: SeatPrices,
    shard_changes: ShardChanges,
}

impl Books {
    pub fn load(connection: &mut Connection, network: &Network) -> Result<Self, IndexError> {
        Ok(Self {
            genesis_prices: SeatPrices::from_genesis(network),
            shard_changes: ShardChanges::load(connection)?,
        })
    }

    /// Applies the next `entries`, which `requests` already reflects. It sets their facts, and returns their postings, which the caller must insert.
    pub fn apply_entries(
        &mut self,
        connection: &mut Connection,
        Progress { books: progress, .. }: &mut Progress,
        entries: &mut [IndexedEntry],
        requests: &mut OpenRequests,
    ) -> Result<Vec<Posting>, IndexError> {
        let mut postings = self.shard_changes.examine_entries(connection, entries)?;
        crate::lookups::append_lookup_postings(entries, &mut postings);
        let mut facts = std::mem::take(&mut requests.derived_facts);
        for (sequence, facts) in &facts {
            postings
                .extend(facts.get_event().map(|event| PostingKey::for_event(event).build_posting(*sequence)));
        }
        let further_events = requests.further_events.drain(..);
        postings.extend(
            further_events.map(|(sequence, event)| PostingKey::for_event(event).build_posting(sequence)),
        );
        let mut holdings = ChangedHoldings::take_rows(connection, entries)?;
        let mut prices = SeatPrices::load_rows(connection, &self.genesis_prices, entries)?;
        for indexed @ IndexedEntry { sequence, entry, .. } in &*entries {
            holdings.apply_entry(entry);
            let Some(event) = find_event(entry) else { continue };
            prices.apply_entry(event, indexed);
            let amounts = prices.compute_sale_amounts(indexed, &holdings, &progress.gap_spans);
            facts.extend(amounts.map(|amounts| (*sequence, DerivedFacts::Sale(amounts))));
            postings.push(PostingKey::for_event(event).build_posting(*sequence));
            postings.extend(
                is_cancellation(entry).then(|| PostingKey::for_cancellation(event).build_posting(*sequence)),
            );
            if matches!(entry.step, Step::Receipt(ReceiptBody::Cancellation { .. })) {
                postings.push(PostingKey::for_settled_cancellation(event).build_posting(*sequence));
            }
        }
        holdings.insert_rows(connection)?;
        prices.save_changed_rows(connection)?;
        record_freezes(connection, entries)?;
        insert_facts(connection, &facts)?;
        for (sequence, facts) in facts {
            if let Some(index) = sequence.checked_sub(progress.applied_count) {
                entries[index as usize].facts = Some(facts);
            }
        }
        progress.applied_count += entries.len() as u64;
        let snapshot_interval = ENTRIES_PER_SNAPSHOT_ROW * requests.count_requests().max(1);
        if progress.applied_count - progress.snapshot_entry_count >= snapshot_interval {
            requests.save_snapshot(connection)?;
            progress.snapshot_entry_count = progress.applied_count;
        }
        Ok(postings)
    }
}
