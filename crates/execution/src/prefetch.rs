//! Reads the store on another thread: uncached accounts while consensus orders their items, the old records of a commit,
//! buckets that move in, and ranges with many deleted rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use mojave_state::keys::RowKey;
use mojave_state::{BucketRows, PrefetchedRecords, RangeRows, State, read_stored_account};
use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{Account, AccountId, BucketId, Bundle, Height, Item};

use crate::channels::{Channels, parse_segment};
use crate::moves::MigrationDestination;

/// Rows that the cache lacks.
pub struct PrefetchPlan {
    store: SharedReader,
    height: Height,
    evictable_height: Height,
    accounts: Vec<(Partition, AccountId)>,
    /// Whether the cache would take further accounts.
    has_account_room: bool,
    record_keys: Vec<RowKey>,
    copies: Vec<(BucketId, Partition)>,
    records_from_ms: u64,
    range: Option<Arc<Range<RowKey>>>,
}

/// The result of [`PrefetchPlan::run`].
pub struct Prefetched {
    height: Height,
    evictable_height: Height,
    accounts: Vec<(AccountId, Option<Account>)>,
    records: PrefetchedRecords,
    copies: Vec<(BucketId, BucketRows)>,
    range: Option<RangeRows>,
}

impl Prefetched {
    pub fn has_records(&self) -> bool {
        !self.records.is_empty()
    }
}

impl PrefetchPlan {
    fn new(state: &State) -> Self {
        Self {
            store: state.store.clone(),
            height: state.journal.get_open_height() - 1,
            evictable_height: state.get_evictable_height(),
            accounts: Vec::new(),
            has_account_room: state.accounts.has_room(),
            record_keys: Vec::new(),
            copies: Vec::new(),
            records_from_ms: 0,
            range: None,
        }
    }

    /// Returns a plan that reads the uncached accounts of `items`.
    pub(crate) fn for_items<'a>(
        state: &State,
        channels: &Channels,
        items: impl Iterator<Item = &'a Item>,
    ) -> Self {
        let mut plan = Self::new(state);
        if state.accounts.has_all_accounts(&state.buckets) {
            return plan;
        }
        let mut add_account = |id: AccountId| {
            let bucket = id.bucket();
            if state.accounts.needs_read(&state.buckets, bucket, id) {
                plan.accounts.push((state.buckets[bucket].partition, id));
            }
        };
        for item in items {
            match item {
                Item::Request(signed) => {
                    add_account(signed.request.key.account);
                    signed.request.operation.get_counterparty().into_iter().for_each(&mut add_account);
                    signed
                        .request
                        .operation
                        .get_legs()
                        .iter()
                        .skip(1)
                        .for_each(|leg| add_account(leg.get_account()));
                }
                Item::Bundle(bundle) | Item::RecordedBundle(bundle, _) => {
                    visit_addressees(channels, bundle, &mut add_account)
                }
                Item::Prove { .. }
                | Item::Proposal(_)
                | Item::Handover(_)
                | Item::Plan(_)
                | Item::Attestation(_)
                | Item::Witness(_)
                | Item::Tick
                | Item::Demand(_)
                | Item::DrawShare { .. }
                | Item::SupportedVersion(_) => {}
            }
        }
        plan
    }

    /// Returns a plan that reads the uncached records of `items`, as far as their authors can choose old ones.
    pub(crate) fn for_records<'a>(state: &State, items: impl Iterator<Item = &'a Item>) -> Self {
        let mut plan = Self::new(state);
        for item in items {
            let (account, key) = match item {
                Item::Request(signed) => (signed.request.key.account, signed.request.key),
                Item::Prove { key, account } => (*account, *key),
                Item::Witness(witness) => {
                    plan.record_keys.extend(state.find_witness_read(witness));
                    continue;
                }
                Item::Bundle(_)
                | Item::Proposal(_)
                | Item::RecordedBundle(..)
                | Item::Handover(_)
                | Item::Plan(_)
                | Item::Attestation(_)
                | Item::Tick
                | Item::Demand(_)
                | Item::DrawShare { .. }
                | Item::SupportedVersion(_) => continue,
            };
            state.list_record_reads(account.bucket(), key, &mut plan.record_keys);
        }
        plan
    }

    /// Returns how many reads of records execution would make without this plan.
    pub fn count_record_reads(&self) -> usize {
        self.record_keys.len()
    }

    /// Returns how many reads of accounts this plan would save execution, which is 0 while the cache is full.
    pub fn count_account_reads(&self) -> usize {
        if self.has_account_room { self.accounts.len() } else { 0 }
    }

    /// Divides the accounts among at most `max_count` plans, which may run concurrently.
    pub fn split_accounts(mut self, max_count: usize) -> Vec<Self> {
        self.accounts.sort_unstable();
        self.accounts.dedup();
        let create_plan = |accounts: &[(Partition, AccountId)]| Self {
            store: self.store.clone(),
            accounts: accounts.to_vec(),
            record_keys: Vec::new(),
            copies: Vec::new(),
            range: None,
            ..self
        };
        self.accounts.chunks(self.accounts.len().div_ceil(max_count).max(1)).map(create_plan).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
            && self.record_keys.is_empty()
            && self.copies.is_empty()
            && self.range.is_none()
    }

    /// Reads the store. It blocks.
    pub fn run(mut self) -> Prefetched {
        self.accounts.sort_unstable();
        self.accounts.dedup();
        let store = &*self.store;
        let read_account =
            |&(partition, id): &(Partition, AccountId)| (id, read_stored_account(store, partition, id));
        let read_copy = |&(bucket, partition): &(BucketId, Partition)| {
            (bucket, BucketRows::read(store, partition, self.records_from_ms, true))
        };
        Prefetched {
            height: self.height,
            evictable_height: self.evictable_height,
            accounts: self.accounts.iter().map(read_account).collect(),
            records: PrefetchedRecords::read(store, self.record_keys),
            copies: self.copies.iter().map(read_copy).collect(),
            range: self.range.map(|range| RangeRows::read(store, range)),
        }
    }
}

fn visit_addressees(channels: &Channels, bundle: &Bundle, visit: &mut impl FnMut(AccountId)) {
    let Some(channel) = channels.as_slice().get(bundle.source().index()) else { return };
    let segments = (bundle.run.first_sequence..bundle.run.end_sequence()).zip(&bundle.run.segments);
    for (_, segment) in segments.filter(|(sequence, _)| channel.needs_segment(*sequence)) {
        parse_segment(segment)
            .1
            .filter_map(|message| message.get_hop())
            .for_each(|(_, account)| visit(account));
    }
}

/// The bulk reads that no plan covers yet.
#[derive(Default)]
pub(crate) struct PreloadQueue {
    /// Copies that moves have made live.
    copies: BTreeMap<BucketId, Partition>,
}

impl PreloadQueue {
    pub fn add_copies(&mut self, copies: impl IntoIterator<Item = (BucketId, Partition)>) {
        self.copies.extend(copies);
    }

    pub fn take_plan(&mut self, state: &mut State, ledger_time_ms: u64) -> Option<PrefetchPlan> {
        if let range @ Some(_) = state.rows.start_range_load() {
            return Some(PrefetchPlan { range, ..PrefetchPlan::new(state) });
        }
        let copies = vec![self.copies.pop_first()?];
        let records_from_ms = ledger_time_ms.saturating_sub(state.config.record_age_ms);
        Some(PrefetchPlan { copies, records_from_ms, ..PrefetchPlan::new(state) })
    }

    /// Caches the rows that are certain to be up to date, and queues an outdated copy again.
    pub fn insert_prefetched(
        &mut self,
        state: &mut State,
        destination: &MigrationDestination,
        rows: Prefetched,
    ) {
        if rows.has_records() && state.journal.get_open_height() == rows.height + 1 {
            state.set_prefetched_records(rows.records);
        }
        if let Some(range) = rows.range {
            state.rows.finish_range_load(range, state.get_evictable_height() == rows.evictable_height);
        }
        for (bucket, copy) in rows.copies {
            let is_executed =
                state.buckets.is_active(bucket) && state.buckets[bucket].partition == copy.partition;
            if !is_executed && !destination.list_live_copies().any(|live| live == (bucket, copy.partition)) {
                continue;
            }
            if state.get_evictable_height() == rows.evictable_height {
                state.insert_bucket_rows(bucket, copy);
            } else {
                self.copies.insert(bucket, copy.partition);
            }
        }
        // An account written after the plan is still cached, and wins, unless its write became evictable.
        if state.get_evictable_height() > rows.height {
            return;
        }
        for (id, account) in rows.accounts {
            let bucket = id.bucket();
            if state.buckets.get_status_height(bucket) <= rows.height {
                state.accounts.insert_stored(&state.buckets, bucket, id, account.as_ref());
            }
        }
    }
}
