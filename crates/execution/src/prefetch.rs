//! Reads uncached accounts on another thread while consensus orders their items.

use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{Account, AccountId, Bundle, Height, Item};

use crate::Executor;
use crate::channels::{Message, parse_segment};
use crate::state::keys::{RowKey, decode_row};

/// The accounts that some items need and the cache lacks.
pub struct PrefetchPlan {
    store: SharedReader,
    height: Height,
    accounts: Vec<(Partition, AccountId)>,
}

/// The result of [`PrefetchPlan::run`].
pub struct Prefetched {
    height: Height,
    accounts: Vec<(AccountId, Option<Account>)>,
}

impl PrefetchPlan {
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    /// Reads the store. It blocks.
    pub fn run(mut self) -> Prefetched {
        self.accounts.sort_unstable();
        self.accounts.dedup();
        let read = |&(partition, id): &(Partition, AccountId)| {
            (id, self.store.get(RowKey::for_account(partition, id).as_bytes()).as_deref().map(decode_row))
        };
        Prefetched { height: self.height, accounts: self.accounts.iter().map(read).collect() }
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
        PrefetchPlan { store: self.state.store.clone(), height: self.get_height(), accounts }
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

    /// Caches the accounts that are certain to be up to date.
    pub fn insert_prefetched(&mut self, rows: Prefetched) {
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
