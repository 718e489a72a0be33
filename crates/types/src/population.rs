//! The accounts and tickets of a test network, derived from a seed so that no machine needs a copy of them.
//!
//! A derived id is `class (8 bits) || ordinal (32) || pseudorandom (76) || bucket adjustment (12)`. Within one bucket
//! and class, ids therefore ascend with the ordinal, and genesis can be written without sorting.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::batch_signing::expand_keys;
use mojave_crypto::{PublicKey, SecretKey, hash_parts};
use serde::{Deserialize, Serialize};

use crate::ids::mix_bits;
use crate::{AccountId, Amount, BUCKET_COUNT, BucketId, EventId, SeatRange, TicketTerms};

/// The terms of every derived ticket.
pub const DERIVED_TICKET_TERMS: TicketTerms =
    TicketTerms { face_price: 5000, royalty_bps: 1000, resale_cap: 10_000 };
/// The size of one wallet's key and value in the state store.
pub const WALLET_ROW_BYTES: u64 = 63;

/// The keys that are derived together.
const KEY_BATCH_SIZE: usize = 256;

const WALLET_CLASS: u8 = 0xf0;
const PROMOTER_CLASS: u8 = 0xf1;
const EXTRA_WALLET_CLASS: u8 = 0xf2;

/// One account of a promoter. It is the issuer of event 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PromoterAccount {
    pub bucket: BucketId,
    /// Seats `0..ticket_count` are issued and unsold.
    pub ticket_count: u32,
    /// Further funded wallets in `bucket`.
    pub extra_wallet_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Population {
    pub seed: u64,
    /// Wallet i is in bucket i modulo 4,096.
    pub wallet_count: u32,
    /// The balance of every derived account.
    pub initial_balance: Amount,
    /// The accounts of all promoters.
    pub promoter_accounts: Vec<PromoterAccount>,
}

impl Population {
    fn derive_id(&self, class: u8, ordinal: u32, bucket: BucketId) -> AccountId {
        let prefix = u64::from(class) << 32 | u64::from(ordinal);
        let high = mix_bits(self.seed ^ mix_bits(prefix));
        let random = (u128::from(high) << 64 | u128::from(mix_bits(!high))) >> 40;
        AccountId((u128::from(prefix) << 88 | random).to_be_bytes()).with_bucket(bucket)
    }

    pub fn get_wallet_id(&self, index: u32) -> AccountId {
        self.derive_id(WALLET_CLASS, index, BucketId((index % BUCKET_COUNT as u32) as u16))
    }

    /// `index` is an index of `promoter_accounts`.
    pub fn get_promoter_id(&self, index: usize) -> AccountId {
        self.derive_id(PROMOTER_CLASS, index as u32, self.promoter_accounts[index].bucket)
    }

    /// Returns the event and the seats of promoter account `index`, unless it has no tickets.
    pub fn get_promoter_event(&self, index: usize) -> Option<(EventId, SeatRange)> {
        let seat_count = self.promoter_accounts[index].ticket_count;
        let range = SeatRange { first_seat: 0, seat_count, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
        (seat_count > 0).then(|| (EventId { issuer: self.get_promoter_id(index), number: 0 }, range))
    }

    /// Returns the number of extra wallets in `bucket`.
    pub fn count_extra_wallets(&self, bucket: BucketId) -> u32 {
        let in_bucket = self.promoter_accounts.iter().filter(|account| account.bucket == bucket);
        in_bucket.map(|account| account.extra_wallet_count).sum()
    }

    pub fn get_extra_wallet_id(&self, bucket: BucketId, ordinal: u32) -> AccountId {
        self.derive_id(EXTRA_WALLET_CLASS, ordinal, bucket)
    }

    /// Iterates over the derived accounts of `bucket` in ascending order.
    pub fn list_accounts(&self, bucket: BucketId) -> impl Iterator<Item = AccountId> {
        let wallets =
            (u32::from(bucket.0)..self.wallet_count).step_by(BUCKET_COUNT).map(|i| self.get_wallet_id(i));
        let promoters = (0..self.promoter_accounts.len())
            .filter(move |index| self.promoter_accounts[*index].bucket == bucket)
            .map(|index| self.get_promoter_id(index));
        let extras = (0..self.count_extra_wallets(bucket)).map(move |i| self.get_extra_wallet_id(bucket, i));
        wallets.chain(promoters).chain(extras)
    }

    pub fn contains(&self, id: AccountId) -> bool {
        let ordinal = (u128::from_be_bytes(id.0) >> 88) as u32;
        match id.0[0] {
            WALLET_CLASS => ordinal < self.wallet_count && id == self.get_wallet_id(ordinal),
            PROMOTER_CLASS => {
                (ordinal as usize) < self.promoter_accounts.len()
                    && id == self.get_promoter_id(ordinal as usize)
            }
            EXTRA_WALLET_CLASS => {
                ordinal < self.count_extra_wallets(id.bucket())
                    && id == self.get_extra_wallet_id(id.bucket(), ordinal)
            }
            _ => false,
        }
    }

    /// Returns the key of a derived account. Anyone who reads genesis can compute it.
    pub fn derive_secret_key(&self, id: AccountId) -> SecretKey {
        SecretKey::from_seed(&self.derive_seed(id))
    }

    /// Iterates over the public keys of the derived accounts `ids`.
    pub fn derive_public_keys(&self, ids: &[AccountId]) -> impl Iterator<Item = PublicKey> {
        let expand_batch = |batch: &[AccountId]| expand_keys(batch.iter().map(|id| self.derive_seed(*id)));
        ids.chunks(KEY_BATCH_SIZE).flat_map(expand_batch).map(|key| key.public_key)
    }

    /// Returns the RFC 8032 seed of [`Self::derive_secret_key`].
    pub fn derive_seed(&self, id: AccountId) -> [u8; 32] {
        hash_parts(&[b"mojave/test-key:", &self.seed.to_le_bytes(), &id.0]).0
    }

    pub fn compute_supply(&self) -> u128 {
        let promoter_count: u128 =
            self.promoter_accounts.iter().map(|account| 1 + u128::from(account.extra_wallet_count)).sum();
        (u128::from(self.wallet_count) + promoter_count) * u128::from(self.initial_balance)
    }
}
