//! A draw, which orders the buyers of an event by the control shard's threshold coin. `docs/draw.md` defines it.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::coin::{CoinBase, CoinShare, CoinVerifier};
use mojave_crypto::{Digest, hash_parts, impl_hex_text};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, CONTROL_SHARD, Committee, EventId, Height, Network, ValidatorIndex, decode, encode, hash_value,
};

/// The ledger times of a draw, in ascending order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct DrawSchedule {
    /// The seed is drawn at this time. An account that is opened later comes last.
    pub closes_at_ms: u64,
    /// The admission time of the lowest rank.
    pub starts_at_ms: u64,
    /// From this time on, every account is admitted.
    pub ends_at_ms: u64,
}

/// An encoded share of a coin with its proof.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareBytes(pub [u8; 128]);

impl_hex_text!(ShareBytes);

impl From<CoinShare> for ShareBytes {
    fn from(share: CoinShare) -> Self {
        Self(encode(&share).try_into().expect("a share has 128 bytes"))
    }
}

impl From<ShareBytes> for CoinShare {
    fn from(bytes: ShareBytes) -> Self {
        decode(&bytes.0).expect("any 128 bytes decode")
    }
}

/// The share of one validator of the control shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SeedShare {
    pub index: ValidatorIndex,
    pub share: ShareBytes,
}

/// The coin of an event, with its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DrawSeed {
    pub value: Digest,
    /// The control shard's block that closed the draw. Its committee has made the shares.
    pub closing_height: Height,
    /// 2f+1, in ascending order of index.
    pub shares: Vec<SeedShare>,
}

/// What one shard knows of an event's draw.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Draw {
    pub event: EventId,
    /// The number of settled `ScheduleDraw` requests up to the one that set `schedule`.
    pub revision: u64,
    pub schedule: DrawSchedule,
    pub seed: Option<DrawSeed>,
}

/// Returns the base of the coin of `event`. It depends on no shard, height or generation, so that no move and no restore
/// changes it.
pub fn create_draw_base(network: &Network, event: EventId) -> CoinBase {
    CoinBase::new(hash_value("mojave/draw:", &(network.id, event)))
}

impl Committee {
    pub fn create_coin_verifier(&self) -> CoinVerifier {
        CoinVerifier::new(self.validators.iter().map(|validator| validator.coin_key))
    }
}

impl DrawSeed {
    /// Returns the committee that has closed the draw, which may precede a handover or a restore.
    fn find_committee<'a>(&self, network: &'a Network) -> Option<&'a Committee> {
        let generations = (0..=network.get_generation()).rev();
        let mut first_terms =
            generations.filter_map(|generation| network.find_first_term(CONTROL_SHARD, generation).ok());
        let first_term = first_terms.find(|term| term.first_height <= self.closing_height)?;
        Some(&first_term.find_by_height(self.closing_height).committee)
    }

    /// Returns whether `value` is the coin of `event`. It needs no certificate: valid shares have only one result.
    pub fn verify(&self, network: &Network, event: EventId) -> bool {
        if self.shares.len() != network.committee_size.quorum()
            || !self.shares.is_sorted_by(|left, right| left.index < right.index)
        {
            return false;
        }
        let Some(committee) = self.find_committee(network) else { return false };
        let (base, mut verifier) = (create_draw_base(network, event), committee.create_coin_verifier());
        let verify_share = |&SeedShare { index, share }: &SeedShare| {
            Some((index.index(), verifier.verify_share(index.index(), &base, &share.into())?))
        };
        let elements: Option<Vec<_>> = self.shares.iter().map(verify_share).collect();
        elements.is_some_and(|elements| verifier.combine_shares(&base, &elements) == self.value)
    }

    /// Returns the position of `account` in the queue, on a scale of 2^32. A lower rank is admitted earlier.
    #[inline]
    pub fn compute_rank(&self, account: AccountId) -> u32 {
        let Digest([a, b, c, d, ..]) = hash_parts(&[b"mojave/rank:", &self.value.0, &account.0]);
        u32::from_be_bytes([a, b, c, d])
    }
}

impl Draw {
    /// Returns the first ledger time at which `account` may order. Until there is a seed, that is `ends_at_ms`.
    #[inline]
    pub fn compute_admission_time_ms(&self, account: AccountId, opened_at_ms: u64) -> u64 {
        let DrawSchedule { closes_at_ms, starts_at_ms, ends_at_ms } = self.schedule;
        match &self.seed {
            Some(seed) if opened_at_ms <= closes_at_ms => {
                let duration_ms = u128::from(ends_at_ms.saturating_sub(starts_at_ms));
                starts_at_ms + ((duration_ms * u128::from(seed.compute_rank(account))) >> 32) as u64
            }
            _ => ends_at_ms,
        }
    }
}
