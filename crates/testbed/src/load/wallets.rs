//! The keys of a workload's senders.

use mojave_crypto::batch_signing::{ExpandedKey, expand_keys, sign_digests};
use mojave_types::{Network, Request, SignedRequest};
use rayon::prelude::*;

use super::traffic::{Actor, TrafficModel};

/// Keys of at most this many of the busiest wallets are derived before the load. Each takes 96 bytes.
const MAX_CACHED_KEYS: u32 = 2_000_000;
const KEYS_PER_JOB: u32 = 1024;

pub struct Wallets {
    /// Indexed by rank.
    wallet_keys: Vec<ExpandedKey>,
    promoter_keys: Vec<ExpandedKey>,
    bot_keys: Vec<ExpandedKey>,
}

impl Wallets {
    /// Derives the keys that `request_count` requests will use most, as real wallets hold theirs.
    pub fn new(model: &TrafficModel, request_count: f64) -> Self {
        let population = &model.population;
        let derive_keys = |count: u32, to_actor: fn(u32) -> Actor| {
            let derive_seed = |index| population.derive_seed(model.get_account(to_actor(index)));
            let run_job = |job: u32| {
                expand_keys((job * KEYS_PER_JOB..count).take(KEYS_PER_JOB as usize).map(derive_seed))
            };
            (0..count.div_ceil(KEYS_PER_JOB)).into_par_iter().flat_map_iter(run_job).collect()
        };
        let wallet_count =
            model.workload.population.wallets.min(MAX_CACHED_KEYS).min((request_count / 2.0) as u32);
        let wallet_keys = derive_keys(wallet_count, Actor::Wallet);
        let promoter_keys = derive_keys(population.promoter_accounts.len() as u32, Actor::Promoter);
        let bot_keys = derive_keys(model.workload.count_bot_accounts().min(MAX_CACHED_KEYS), Actor::Bot);
        Self { wallet_keys, promoter_keys, bot_keys }
    }

    fn find_key(&self, sender: Actor) -> Option<ExpandedKey> {
        match sender {
            Actor::Wallet(rank) => self.wallet_keys.get(rank as usize).copied(),
            Actor::Promoter(index) => self.promoter_keys.get(index as usize).copied(),
            Actor::Bot(index) => self.bot_keys.get(index as usize).copied(),
        }
    }

    /// Signs each request with the key of its sender, and keeps their order.
    pub fn sign_requests(
        &self,
        model: &TrafficModel,
        network: &Network,
        requests: Vec<(Actor, Request)>,
    ) -> Vec<SignedRequest> {
        let cached_keys: Vec<_> = requests.iter().map(|(sender, _)| self.find_key(*sender)).collect();
        let uncached = requests.iter().zip(&cached_keys).filter(|(_, key)| key.is_none());
        let seeds = uncached.map(|((_, request), _)| model.population.derive_seed(request.key.account));
        let mut derived_keys = expand_keys(seeds).into_iter();
        let keys = cached_keys.into_iter().filter_map(|key| key.or_else(|| derived_keys.next()));
        let items: Vec<_> = keys.zip(requests.iter().map(|(_, request)| request.compute_digest())).collect();
        let parts = requests.into_iter().zip(&items).zip(sign_digests(&network.request_domain, &items));
        let signed = parts.map(|(((_, request), (key, _)), signature)| SignedRequest {
            request,
            public_key: key.public_key,
            signature,
        });
        signed.collect()
    }
}
