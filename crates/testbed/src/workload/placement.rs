//! Places the promoters' accounts in buckets and derives the population of genesis.

use std::ops::Range;

use mojave_types::{BUCKET_COUNT, BucketId, Population, PromoterAccount, WALLET_ROW_BYTES};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Placement, Workload};

impl Workload {
    pub fn build_population(&self) -> Population {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let shard_count = self.network.shards;
        let mut promoter_accounts = Vec::new();
        for promoter in &self.promoters {
            let shard = if shard_count == 1 { 0 } else { rng.random_range(1..shard_count) };
            let mut shard_buckets: Vec<usize> = (shard..BUCKET_COUNT).step_by(shard_count).collect();
            shard_buckets.shuffle(&mut rng);
            let extra_wallet_count = promoter.extra_state_bytes.div_ceil(WALLET_ROW_BYTES) as u32;
            for index in 0..promoter.accounts {
                let bucket = match promoter.placement {
                    Placement::Hashed => rng.random_range(0..BUCKET_COUNT),
                    Placement::OneShard => shard_buckets[index as usize % shard_buckets.len()],
                    Placement::OneBucket => shard_buckets[0],
                };
                promoter_accounts.push(PromoterAccount {
                    bucket: BucketId(bucket as u16),
                    ticket_count: promoter.tickets / promoter.accounts
                        + u32::from(index < promoter.tickets % promoter.accounts),
                    extra_wallet_count: if index == 0 { extra_wallet_count } else { 0 },
                });
            }
        }
        Population {
            seed: self.seed,
            wallet_count: self.population.wallets + self.count_bot_accounts(),
            initial_balance: self.population.initial_balance,
            promoter_accounts,
        }
    }

    /// Iterates over the events with a draw, each with `draw_at_s` and `admission_duration_s`.
    pub fn list_draws(
        &self,
        population: &Population,
    ) -> impl Iterator<Item = (mojave_types::EventId, f64, f64)> {
        self.promoters.iter().enumerate().flat_map(move |(index, promoter)| {
            self.get_account_range(index).filter_map(|index| {
                Some((
                    population.get_promoter_event(index)?.0,
                    promoter.draw_at_s?,
                    promoter.admission_duration_s?,
                ))
            })
        })
    }

    /// Returns the indexes in `Population::promoter_accounts` of the accounts of promoter `promoter_index`.
    pub fn get_account_range(&self, promoter_index: usize) -> Range<usize> {
        let start: usize = self.promoters[..promoter_index].iter().map(|other| other.accounts as usize).sum();
        start..start + self.promoters[promoter_index].accounts as usize
    }
}
