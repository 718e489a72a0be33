//! The initial state, by bucket. Derived accounts are computed on demand, since there may be tens of millions.

use std::collections::BTreeMap;

use mojave_crypto::PublicKey;
use mojave_types::{
    AccountId, Amount, BUCKET_COUNT, BucketId, EventId, Genesis, GenesisAccount, Network, Population,
    SeatRange, Value,
};

#[derive(Default)]
struct BucketGenesis<'a> {
    accounts: Vec<&'a GenesisAccount>,
    /// Indexes of `Population::promoter_accounts`.
    promoters: Vec<usize>,
    /// Everything but the ordinary wallets.
    total: Value,
}

pub struct GenesisState<'a> {
    pub document: &'a Genesis,
    population: Option<&'a Population>,
    buckets: BTreeMap<BucketId, BucketGenesis<'a>>,
}

/// Iterates over the ids of `0..count`, which ascend, from the first above `after`.
fn list_ids_after(
    count: u32,
    after: Option<AccountId>,
    get_id: impl Fn(u32) -> AccountId,
) -> impl Iterator<Item = AccountId> {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low + (high - low) / 2;
        if Some(get_id(middle)) <= after { low = middle + 1 } else { high = middle }
    }
    (low..count).map(get_id)
}

fn count_wallets(population: &Population, bucket: BucketId) -> u32 {
    population.wallet_count.saturating_sub(bucket.0.into()).div_ceil(BUCKET_COUNT as u32)
}

impl<'a> GenesisState<'a> {
    pub fn new(network: &'a Network) -> Self {
        let document = &network.genesis;
        let mut buckets = BTreeMap::<_, BucketGenesis>::new();
        for account in &document.accounts {
            let bucket = buckets.entry(account.id.bucket()).or_default();
            bucket.accounts.push(account);
            bucket.total.money += account.balance;
        }
        let population = document.population.as_ref();
        if let Some(population) = population {
            for (index, promoter) in population.promoter_accounts.iter().enumerate() {
                let bucket = buckets.entry(promoter.bucket).or_default();
                bucket.promoters.push(index);
                bucket.total.money +=
                    (1 + u64::from(promoter.extra_wallet_count)) * population.initial_balance;
                bucket.total.tickets += u64::from(promoter.ticket_count);
            }
        }
        Self { document, population, buckets }
    }

    fn compute_wallet_total(&self, bucket: BucketId) -> Value {
        let money = self.population.map_or(0, |population| {
            u64::from(count_wallets(population, bucket)) * population.initial_balance
        });
        Value { money, tickets: 0 }
    }

    pub fn compute_bucket_total(&self, bucket: BucketId) -> Value {
        let others = self.buckets.get(&bucket).map_or(Value::default(), |genesis| genesis.total);
        self.compute_wallet_total(bucket).wrapping_add(others)
    }

    /// Returns what each shard holds in epoch 0.
    pub fn compute_shard_totals(&self) -> Vec<Value> {
        let shard_count = self.document.committees.len();
        let mut totals = vec![Value::default(); shard_count];
        let wallets = (0..BUCKET_COUNT as u16).map(BucketId).map(|id| (id, self.compute_wallet_total(id)));
        for (bucket, value) in wallets.chain(self.buckets.iter().map(|(id, genesis)| (*id, genesis.total))) {
            let total = &mut totals[bucket.index() % shard_count];
            *total = total.wrapping_add(value);
        }
        totals
    }

    pub fn list_explicit_accounts(&self, bucket: BucketId) -> &[&'a GenesisAccount] {
        self.buckets.get(&bucket).map_or(&[], |genesis| &genesis.accounts)
    }

    fn list_promoters(&self, bucket: BucketId) -> &[usize] {
        self.buckets.get(&bucket).map_or(&[], |genesis| &genesis.promoters)
    }

    pub fn list_events(&self, bucket: BucketId) -> impl Iterator<Item = (EventId, SeatRange)> {
        self.list_promoters(bucket).iter().filter_map(|index| self.population?.get_promoter_event(*index))
    }

    /// Returns the first `limit` derived accounts of `bucket` above `after`, in ascending order.
    pub fn list_derived_accounts(
        &self,
        bucket: BucketId,
        after: Option<AccountId>,
        limit: usize,
    ) -> Vec<AccountId> {
        let Some(population) = self.population else { return Vec::new() };
        let wallets = list_ids_after(count_wallets(population, bucket), after, |index| {
            population.get_wallet_id(index * BUCKET_COUNT as u32 + u32::from(bucket.0))
        });
        let promoters = self.list_promoters(bucket).iter().map(|index| population.get_promoter_id(*index));
        let extra_wallets = list_ids_after(population.count_extra_wallets(bucket), after, |ordinal| {
            population.get_extra_wallet_id(bucket, ordinal)
        });
        wallets.chain(promoters.filter(|id| Some(*id) > after)).chain(extra_wallets).take(limit).collect()
    }

    /// Returns `None` unless `id` is a derived account.
    pub fn find_derived_balance(&self, id: AccountId) -> Option<Amount> {
        self.population
            .filter(|population| population.contains(id))
            .map(|population| population.initial_balance)
    }

    /// `id` is a derived account.
    pub fn derive_key(&self, id: AccountId) -> PublicKey {
        self.population.expect("a derived account implies a population").derive_secret_key(id).public_key()
    }
}
