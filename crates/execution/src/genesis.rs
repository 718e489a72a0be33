//! The initial rows of a shard.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use mojave_ledger::EventRow;
use mojave_state::BucketSummary;
use mojave_state::keys::RowKey;
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition};
use mojave_types::{
    Account, AccountId, BUCKET_COUNT, BucketId, EventId, Network, Population, ShardId, WALLET_ROW_BYTES,
    encode, encode_into,
};

/// The number of accounts in one piece, about 16 MB.
const ACCOUNTS_PER_PIECE: u64 = 250_000;

/// What genesis puts in one bucket. The derived accounts ascend in the order wallets, promoters, extra wallets.
#[derive(Default)]
struct BucketContents {
    listed_accounts: BTreeMap<AccountId, Account>,
    wallet_count: u64,
    /// Indexes of `Population::promoter_accounts`.
    promoter_indexes: Vec<usize>,
    extra_wallet_count: u64,
}

impl BucketContents {
    fn count_derived_accounts(&self) -> u64 {
        self.wallet_count + self.promoter_indexes.len() as u64 + self.extra_wallet_count
    }

    fn get_derived_id(&self, population: &Population, bucket: BucketId, index: u64) -> AccountId {
        let Some(index) = index.checked_sub(self.wallet_count) else {
            return population.get_wallet_id((index * BUCKET_COUNT as u64) as u32 + u32::from(bucket.0));
        };
        match self.promoter_indexes.get(index as usize) {
            Some(promoter_index) => population.get_promoter_id(*promoter_index),
            None => {
                population.get_extra_wallet_id(bucket, (index - self.promoter_indexes.len() as u64) as u32)
            }
        }
    }

    fn list_events(&self, population: &Population) -> impl Iterator<Item = (EventId, EventRow)> {
        let events = self.promoter_indexes.iter().filter_map(|index| population.get_promoter_event(*index));
        events.map(|(event, range)| (event, EventRow { ranges: vec![range], ..EventRow::default() }))
    }
}

/// Returns the non-empty buckets of `shard`.
fn list_contents(network: &Network, shard: ShardId) -> BTreeMap<BucketId, BucketContents> {
    let mut buckets: BTreeMap<BucketId, BucketContents> = BTreeMap::new();
    for account in &network.genesis.accounts {
        let row = Account {
            balance: account.balance,
            key: account.key,
            recovery_key: account.recovery_key,
            is_frozen: false,
            has_reserves: false,
            control_flags: Default::default(),
        };
        buckets.entry(account.id.bucket()).or_default().listed_accounts.insert(account.id, row);
    }
    if let Some(population) = &network.genesis.population {
        for index in 0..population.wallet_count.min(BUCKET_COUNT as u32) {
            let wallet_count = (population.wallet_count - index).div_ceil(BUCKET_COUNT as u32);
            buckets.entry(BucketId(index as u16)).or_default().wallet_count = wallet_count.into();
        }
        for (index, promoter) in population.promoter_accounts.iter().enumerate() {
            let contents = buckets.entry(promoter.bucket).or_default();
            contents.promoter_indexes.push(index);
            contents.extra_wallet_count += u64::from(promoter.extra_wallet_count);
        }
    }
    let owners = network.build_genesis_ownership().owners;
    buckets.retain(|bucket, _| owners.get(bucket.index()) == Some(&shard));
    buckets
}

/// Returns the totals and sizes of the non-empty buckets of `shard` without deriving their accounts.
pub(crate) fn summarize_buckets(network: &Network, shard: ShardId) -> Vec<(BucketId, BucketSummary)> {
    let summarize = |(bucket, contents): (BucketId, BucketContents)| {
        let partition = Partition::for_genesis(bucket);
        let derived_count = contents.count_derived_accounts();
        let mut summary = BucketSummary {
            account_count: derived_count + contents.listed_accounts.len() as u64,
            row_bytes: derived_count * WALLET_ROW_BYTES,
            ..BucketSummary::default()
        };
        for (id, account) in &contents.listed_accounts {
            summary.held.money += account.balance;
            summary.row_bytes +=
                (RowKey::for_account(partition, *id).as_bytes().len() + encode(account).len()) as u64;
        }
        if let Some(population) = &network.genesis.population {
            summary.held.money += derived_count * population.initial_balance;
            for (event, row) in contents.list_events(population) {
                summary.held.tickets += u64::from(row.ranges[0].seat_count);
                summary.row_bytes +=
                    (RowKey::for_event(partition, event).as_bytes().len() + encode(&row).len()) as u64;
            }
        }
        (bucket, summary)
    };
    list_contents(network, shard).into_iter().map(summarize).collect()
}

/// The derived accounts `indexes` of a bucket, with the listed accounts between them. The last span has the events.
struct Span {
    bucket: BucketId,
    contents: Arc<BucketContents>,
    indexes: Range<u64>,
}

impl Span {
    fn visit_rows(&self, population: Option<&Population>, visit: &mut ChangeVisitor<'_>) {
        let partition = Partition::for_genesis(self.bucket);
        let mut value = Vec::new();
        let mut visit_account = |id: AccountId, account: &Account| {
            value.clear();
            encode_into(account, &mut value);
            visit(RowKey::for_account(partition, id).as_bytes(), Some(&value));
        };
        let mut listed_accounts = self.contents.listed_accounts.iter().peekable();
        if let Some(population) = population {
            // Earlier spans have written the listed accounts before their last derived one.
            if let Some(index) = self.indexes.start.checked_sub(1) {
                let previous_id = self.contents.get_derived_id(population, self.bucket, index);
                while listed_accounts.next_if(|(id, _)| **id < previous_id).is_some() {}
            }
            let get_id = |index| self.contents.get_derived_id(population, self.bucket, index);
            let ids: Vec<_> = self.indexes.clone().map(get_id).collect();
            for (&id, key) in ids.iter().zip(population.derive_public_keys(&ids)) {
                while let Some((listed_id, account)) =
                    listed_accounts.next_if(|(listed_id, _)| **listed_id < id)
                {
                    visit_account(*listed_id, account);
                }
                let balance = population.initial_balance;
                visit_account(
                    id,
                    &Account {
                        balance,
                        key,
                        recovery_key: None,
                        is_frozen: false,
                        has_reserves: false,
                        control_flags: Default::default(),
                    },
                );
            }
        }
        if self.indexes.end == self.contents.count_derived_accounts() {
            listed_accounts.for_each(|(id, account)| visit_account(*id, account));
            for (event, row) in
                population.into_iter().flat_map(|population| self.contents.list_events(population))
            {
                visit(RowKey::for_event(partition, event).as_bytes(), Some(&encode(&row)));
            }
        }
    }
}

struct Piece {
    network: Arc<Network>,
    spans: Vec<Span>,
}

impl ChangeSet for Piece {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        for span in &self.spans {
            span.visit_rows(self.network.genesis.population.as_ref(), visit);
        }
    }
}

/// Returns the size of the keys and values of [`plan_rows`].
pub fn measure_rows(network: &Arc<Network>, shard: ShardId) -> u64 {
    let mut size_bytes = 0;
    for mut rows in plan_rows(network, shard) {
        rows.visit_sorted(&mut |key, value| size_bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64);
    }
    size_bytes
}

/// Returns the initial rows of `shard` as non-empty, non-overlapping pieces in ascending order, which threads can
/// write in parallel. Each derives its accounts' keys when it is visited.
pub fn plan_rows(network: &Arc<Network>, shard: ShardId) -> Vec<Box<dyn ChangeSet>> {
    let mut pieces: Vec<Vec<Span>> = Vec::new();
    let mut free_count = 0;
    for (bucket, contents) in list_contents(network, shard) {
        let (derived_count, listed_count) =
            (contents.count_derived_accounts(), contents.listed_accounts.len());
        let contents = Arc::new(contents);
        let mut start = 0;
        loop {
            if free_count == 0 {
                pieces.push(Vec::new());
                free_count = ACCOUNTS_PER_PIECE;
            }
            let end = derived_count.min(start + free_count);
            free_count -= end - start;
            let piece_index = pieces.len() - 1;
            pieces[piece_index].push(Span { bucket, contents: contents.clone(), indexes: start..end });
            start = end;
            if end == derived_count {
                break;
            }
        }
        free_count = free_count.saturating_sub(listed_count as u64);
    }
    pieces
        .into_iter()
        .map(|spans| Box::new(Piece { network: network.clone(), spans }) as Box<dyn ChangeSet>)
        .collect()
}
