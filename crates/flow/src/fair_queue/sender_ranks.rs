//! Ranks each request by how often its sender has appeared among the recent ones.
//!
//! The classes of a fair queue tell senders apart only while their jobs wait. Thousands of bots each have at most one
//! job in a short queue, just as a single buyer has, so the class must come from their history
//! (`journal/decisions/bots.md`).

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use foldhash::HashMap;

use mojave_types::SignedRequest;

/// All counts are halved after this many requests. No clock is involved, so ranks are relative to the total rate.
const HALF_LIFE_REQUEST_COUNT: usize = 1 << 15;
/// A caller's waste is the number of its requests without effect, less twice that of the others. A caller that
/// resends each request once, to learn its later stages, thus has none.
const MAX_WASTE: u16 = 256;
const MAX_TOLERATED_WASTE: u16 = 64;

/// The bit length of the number of a sender's earlier requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SenderRank(pub u8);

impl SenderRank {
    /// Replaces the lowest rank for a caller whose recent requests mostly had no effect.
    pub const WASTEFUL: Self = Self(u16::BITS as u8 + 1);

    fn from_count(count: u16) -> Self {
        Self((u16::BITS - count.leading_zeros()) as u8)
    }

    /// Returns whether no earlier request is remembered.
    pub fn is_light(self) -> bool {
        self.0 == 0
    }
}

/// It takes at most about 1 MB. Keys are stored as seeded 32-bit hashes, whose rare collisions only raise a rank.
pub struct SenderRanks {
    seed: u64,
    /// By sender, and by caller. No result depends on the order of iteration.
    request_counts: HashMap<u32, u16>,
    waste_counts: HashMap<u32, u16>,
    update_count: usize,
}

impl SenderRanks {
    /// `seed` must be secret, or a sender could aim at a collision with another.
    pub fn new(seed: u64) -> Self {
        Self { seed, request_counts: HashMap::default(), waste_counts: HashMap::default(), update_count: 0 }
    }

    fn compute_key(&self, value: impl Hash) -> u32 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.seed, value)) as u32
    }

    fn count_update(&mut self) {
        self.update_count += 1;
        if self.update_count.is_multiple_of(HALF_LIFE_REQUEST_COUNT) {
            for counts in [&mut self.request_counts, &mut self.waste_counts] {
                counts.retain(|_, count| {
                    *count /= 2;
                    *count > 0
                });
            }
        }
    }

    /// A sender is an account and a signing key within `scope`, so nobody can raise the rank of an account from another
    /// scope or with another key. A wasteful caller is a scope of its own.
    fn compute_sender_key(
        &self,
        scope: impl Hash,
        wasteful_caller: Option<impl Hash>,
        signed: &SignedRequest,
    ) -> u32 {
        self.compute_key((scope, wasteful_caller, signed.request.key.account, signed.public_key))
    }

    /// Counts `signed` and returns its rank. The callers of one `scope` share their counts.
    pub fn record_request(
        &mut self,
        scope: impl Hash,
        caller: impl Hash,
        signed: &SignedRequest,
    ) -> SenderRank {
        self.count_update();
        let is_wasteful = self.is_wasteful(&caller);
        let key = self.compute_sender_key(scope, is_wasteful.then_some(caller), signed);
        let count = self.request_counts.entry(key).or_default();
        match std::mem::replace(count, count.saturating_add(1)) {
            0 if is_wasteful => SenderRank::WASTEFUL,
            earlier_count => SenderRank::from_count(earlier_count),
        }
    }

    /// Returns the key under which [`Self::record_request`] counts `signed`.
    pub fn find_sender_key(&self, scope: impl Hash, caller: impl Hash, signed: &SignedRequest) -> u32 {
        self.compute_sender_key(scope, self.is_wasteful(&caller).then_some(caller), signed)
    }

    /// Returns the rank that the next request of a sender would have.
    pub fn get_rank(&self, sender_key: u32) -> SenderRank {
        SenderRank::from_count(self.request_counts.get(&sender_key).copied().unwrap_or(0))
    }

    /// Takes back the count of a request whose signature has proved invalid.
    pub fn forget_request(&mut self, scope: impl Hash, caller: impl Hash, signed: &SignedRequest) {
        let key = self.find_sender_key(scope, caller, signed);
        self.request_counts.entry(key).and_modify(|count| *count = count.saturating_sub(1));
    }

    /// Notes whether a request of `caller` had no effect: it was forged, had an unknown key, or was a replay. Such
    /// requests can name any number of accounts, so the ranks of their senders do not limit them.
    pub fn record_result(&mut self, caller: impl Hash, is_wasted: bool) {
        if is_wasted {
            self.count_update();
            let count = self.waste_counts.entry(self.compute_key(caller)).or_default();
            *count = (*count + 1).min(MAX_WASTE);
        } else if !self.waste_counts.is_empty() {
            let key = self.compute_key(caller);
            self.waste_counts.entry(key).and_modify(|count| *count = count.saturating_sub(2));
        }
    }

    pub fn is_wasteful(&self, caller: impl Hash) -> bool {
        !self.waste_counts.is_empty()
            && self
                .waste_counts
                .get(&self.compute_key(caller))
                .is_some_and(|count| *count > MAX_TOLERATED_WASTE)
    }
}

#[cfg(test)]
mod tests {
    use mojave_crypto::{PublicKey, Signature};

    use super::*;
    use mojave_types::{AccountId, Operation, Request, RequestId, RequestKey};

    fn build_request(account: u128, key_byte: u8) -> SignedRequest {
        let key = RequestKey { account: AccountId(account.to_be_bytes()), id: RequestId([0; 16]) };
        let request =
            Request { key, expires_at_ms: None, reference: None, operation: Operation::FreezeAccount };
        SignedRequest { request, public_key: PublicKey([key_byte; 32]), signature: Signature([0; 64]) }
    }

    #[test]
    fn requests_from_another_scope_key_or_wasteful_caller_leave_an_account_light() {
        let mut ranks = SenderRanks::new(1);
        (0..=MAX_TOLERATED_WASTE).for_each(|_| ranks.record_result("forger", true));
        assert_eq!(ranks.record_request("shared", "forger", &build_request(1, 1)), SenderRank::WASTEFUL);
        ranks.record_request("other", "stranger", &build_request(1, 1));
        ranks.record_request("shared", "stranger", &build_request(1, 2));
        ranks.record_request("shared", "stranger", &build_request(1, 1));
        ranks.forget_request("shared", "stranger", &build_request(1, 1));
        let fan_ranks = [(); 5].map(|()| ranks.record_request("shared", "fan", &build_request(1, 1)).0);
        assert_eq!(fan_ranks, [0, 1, 2, 2, 3]);
    }

    #[test]
    fn single_requests_are_forgotten_and_repeated_ones_are_not() {
        let mut ranks = SenderRanks::new(1);
        for account in 1..10 * HALF_LIFE_REQUEST_COUNT as u128 {
            ranks.record_request((), (), &build_request(if account % 1024 == 1 { 0 } else { account }, 1));
            assert!(ranks.request_counts.len() <= HALF_LIFE_REQUEST_COUNT + 1);
        }
        let [bot, fan] = [0, 2].map(|account| ranks.record_request((), (), &build_request(account, 1)));
        assert_eq!((bot.0, fan.0), (5, 0));
    }
}
