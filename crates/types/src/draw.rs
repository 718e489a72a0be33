//! A draw, which orders the buyers of an event by the control shard's threshold coin. `docs/draw.md` defines it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::coin::{CoinBase, CoinShare, CoinVerifier};
use mojave_crypto::{Digest, hash_parts, impl_hex_text};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, CONTROL_SHARD, Committee, EventId, Height, Network, Term, ValidatorIndex, decode, encode,
    hash_value,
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

/// The control shard's coin in a network that `restore --as-new-network` has copied, for the draws that it has closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceCoin {
    pub network_id: Digest,
    pub first_height: Height,
    pub last_height: Height,
    pub committee: Committee,
}

/// Returns the base of the coin of `event`. It depends on no shard, height or generation, so that no move and no restore
/// changes it.
pub fn create_draw_base(network: &Network, event: EventId) -> CoinBase {
    create_base_for_id(network.id, event)
}

fn create_base_for_id(network_id: Digest, event: EventId) -> CoinBase {
    CoinBase::new(hash_value("mojave/draw:", &(network_id, event)))
}

impl Committee {
    pub fn create_coin_verifier(&self) -> CoinVerifier {
        CoinVerifier::new(self.validators.iter().map(|validator| validator.coin_key))
    }
}

impl Network {
    /// Returns the committee that closes draws at `height`, which may precede a handover or a restore.
    fn find_control_committee(&self, height: Height) -> Option<&Committee> {
        let first_term = self.iter_first_control_terms().rev().find(|term| term.first_height <= height)?;
        Some(&first_term.find_by_height(height).committee)
    }

    fn iter_first_control_terms(&self) -> impl DoubleEndedIterator<Item = &Term> {
        (0..=self.get_generation())
            .filter_map(|generation| self.find_first_term(CONTROL_SHARD, generation).ok())
    }

    /// Returns the `source_coins` of a copy of this network that keeps the control shard's blocks up to `cut_height`.
    pub fn list_source_coins(&self, cut_height: Height) -> Vec<SourceCoin> {
        let terms = self.iter_first_control_terms().flat_map(Term::iter_terms);
        let heights =
            BTreeSet::from_iter(terms.map(|term| term.first_height).filter(|height| *height <= cut_height));
        let last_heights = heights.iter().skip(1).map(|next| Height(next.0 - 1)).chain([cut_height]);
        let build_coin = |(&first_height, last_height)| {
            let committee = self.find_control_committee(first_height)?.clone();
            Some(SourceCoin { network_id: self.id, first_height, last_height, committee })
        };
        let own_coins = heights.iter().zip(last_heights).filter_map(build_coin);
        self.genesis.source_coins.iter().cloned().chain(own_coins).collect()
    }
}

impl DrawSeed {
    /// Returns whether `value` is the coin of `event`. It needs no certificate: valid shares have only one result.
    pub fn verify(&self, network: &Network, event: EventId) -> bool {
        if self.shares.len() != network.committee_size.quorum()
            || !self.shares.is_sorted_by(|left, right| left.index < right.index)
        {
            return false;
        }
        let own_coin =
            network.find_control_committee(self.closing_height).map(|committee| (network.id, committee));
        let source_coins = (network.genesis.source_coins.iter())
            .filter(|coin| (coin.first_height..=coin.last_height).contains(&self.closing_height))
            .map(|coin| (coin.network_id, &coin.committee));
        (own_coin.into_iter().chain(source_coins)).any(|(network_id, committee)| {
            self.verify_shares(committee, &create_base_for_id(network_id, event))
        })
    }

    fn verify_shares(&self, committee: &Committee, base: &CoinBase) -> bool {
        let mut verifier = committee.create_coin_verifier();
        let verify_share = |&SeedShare { index, share }: &SeedShare| {
            Some((index.index(), verifier.verify_share(index.index(), base, &share.into())?))
        };
        let elements: Option<Vec<_>> = self.shares.iter().map(verify_share).collect();
        elements.is_some_and(|elements| verifier.combine_shares(base, &elements) == self.value)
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
