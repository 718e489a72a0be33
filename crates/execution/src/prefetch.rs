//! Reads the store on another thread: uncached accounts while consensus orders their items, and buckets that move in.

use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{Account, AccountId, BucketId, Bundle, Height, Item};

use crate::Executor;
use crate::channels::{Message, parse_segment};
use crate::state::{BucketRows, read_stored_account};

/// Rows that the cache lacks.
pub struct PrefetchPlan {
    store: SharedReader,
    height: Height,
    evictable_height: Height,
    accounts: Vec<(Partition, AccountId)>,
    copies: Vec<(BucketId, Partition)>,
    records_from_ms: u64,
}

/// The result of [`PrefetchPlan::run`].
pub struct Prefetched {
    height: Height,
    evictable_height: Height,
    accounts: Vec<(AccountId, Option<Account>)>,
    copies: Vec<(BucketId, BucketRows)>,
}

impl PrefetchPlan {
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty() && self.copies.is_empty()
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
            copies: self.copies.iter().map(read_copy).collect(),
        }
    }
}

impl Executor {
    pub fn plan_prefetch<'a>(&self, items: impl Iterator<Item = &'a Item>) -> PrefetchPlan {
        let mut accounts = Vec::new();
        let mut add_account = |id: AccountId| {
            let bucket = id.bucket();
            if self.state.needs_account_read(bucket, id) {
                accounts.push((self.state.get_partition(bucket), id));
            }
        };
        let has_all_accounts = self.state.has_all_accounts();
        for item in items.take_while(|_| !has_all_accounts) {
            match item {
                Item::Request(signed) => {
                    add_account(signed.request.key.account);
                    signed.request.operation.get_counterparty().into_iter().for_each(&mut add_account);
                }
                Item::Bundle(bundle) => self.visit_addressees(bundle, &mut add_account),
                _ => {}
            }
        }
        self.build_plan(accounts, Vec::new())
    }

    /// Returns a plan that reads one bucket that is moving in or has moved in, if one is not loaded yet. Call it after
    /// each commit until it returns `None`.
    pub fn plan_preload(&mut self) -> Option<PrefetchPlan> {
        let copy = self.unloaded_copies.pop_first()?;
        Some(self.build_plan(Vec::new(), vec![copy]))
    }

    fn build_plan(
        &self,
        accounts: Vec<(Partition, AccountId)>,
        copies: Vec<(BucketId, Partition)>,
    ) -> PrefetchPlan {
        PrefetchPlan {
            store: self.state.store.clone(),
            height: self.get_height(),
            evictable_height: self.state.get_evictable_height(),
            accounts,
            copies,
            records_from_ms: self.get_ledger_time_ms().saturating_sub(self.state.config.record_age_ms),
        }
    }

    /// Returns whether `partition` is the copy of `bucket` that this shard executes or applies deltas to.
    fn is_current_copy(&self, bucket: BucketId, partition: Partition) -> bool {
        let mut moves = self.shard_state.incoming_moves.iter();
        self.state.is_active(bucket) && self.state.get_partition(bucket) == partition
            || moves.any(|(id, state)| state.get_live_copy(*id) == Some((bucket, partition)))
    }

    fn visit_addressees(&self, bundle: &Bundle, visit: &mut impl FnMut(AccountId)) {
        let Some(channel) = self.shard_state.channels.get(bundle.source().index()) else { return };
        let segments = (bundle.run.first_sequence..bundle.run.end_sequence()).zip(&bundle.run.segments);
        for (_, segment) in segments.filter(|(sequence, _)| channel.needs_segment(*sequence)) {
            for message in parse_segment(segment).1 {
                if let Message::Receipt(receipt) = message {
                    visit(receipt.account);
                }
            }
        }
    }

    /// Caches the rows that are certain to be up to date.
    pub fn insert_prefetched(&mut self, rows: Prefetched) {
        for (bucket, copy) in rows.copies {
            if !self.is_current_copy(bucket, copy.partition) {
                continue;
            }
            if self.state.get_evictable_height() == rows.evictable_height {
                self.state.insert_bucket_rows(bucket, copy);
            } else {
                self.unloaded_copies.insert(bucket, copy.partition);
            }
        }
        // An account written after the plan is still cached, and wins, unless its write became evictable.
        if self.state.get_evictable_height() > rows.height {
            return;
        }
        for (id, account) in rows.accounts {
            let bucket = id.bucket();
            if self.state.get_status_height(bucket) <= rows.height {
                self.state.insert_stored_account(bucket, id, account.as_ref());
            }
        }
    }
}
