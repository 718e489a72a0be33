//! The coin of each round: shares are verified in batches and combined on demand.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_crypto::coin::{CoinBase, CoinSecret, CoinShare, CoinVerifier, ShareClaim, ShareElement};
use mojave_types::{Committee, CommitteeSize, Round, ShardId, ValidatorIndex, hash_value};
use rand::CryptoRng;

use crate::dag::Dag;
use crate::vertex::{Node, VertexId};

struct RoundCoin {
    base: CoinBase,
    /// Valid shares by signer, until the coin is combined.
    shares: BTreeMap<usize, ShareElement>,
    value: Option<Digest>,
}

/// Returns the base of the coin of `round`. `scope` is the network id and the shard.
pub fn create_coin_base(scope: (Digest, ShardId), round: Round) -> CoinBase {
    CoinBase::new(hash_value("mojave/coin:", &(scope, round)))
}

pub(crate) struct Coins {
    size: CommitteeSize,
    /// The network and the shard.
    scope: (Digest, ShardId),
    secret: Option<CoinSecret>,
    verifier: CoinVerifier,
    rounds: BTreeMap<Round, RoundCoin>,
}

impl Coins {
    pub fn new(scope: (Digest, ShardId), committee: &Committee, secret: CoinSecret) -> Self {
        Self { secret: Some(secret), ..Self::without_secret(scope, committee) }
    }

    /// Returns coins that only verify and combine shares.
    pub fn without_secret(scope: (Digest, ShardId), committee: &Committee) -> Self {
        let verifier = CoinVerifier::new(committee.validators.iter().map(|validator| validator.coin_key));
        Self {
            size: CommitteeSize(committee.validators.len()),
            scope,
            secret: None,
            verifier,
            rounds: BTreeMap::new(),
        }
    }

    fn get_round_mut(&mut self, round: Round) -> &mut RoundCoin {
        self.rounds.entry(round).or_insert_with(|| RoundCoin {
            base: create_coin_base(self.scope, round),
            shares: BTreeMap::new(),
            value: None,
        })
    }

    fn insert_share(&mut self, id: VertexId, element: ShareElement) {
        let coin = self.get_round_mut(id.round);
        if coin.value.is_none() {
            coin.shares.insert(id.author.index(), element);
        }
    }

    /// Returns this validator's share for its vertex `id`.
    pub fn create_share(&mut self, id: VertexId) -> CoinShare {
        let base = self.get_round_mut(id.round).base;
        let (share, element) = self.secret.as_ref().expect("a proposer has a secret").create_share(&base);
        self.insert_share(id, element);
        share
    }

    /// Stores the valid shares of `nodes`, and returns the vertices whose share is invalid.
    pub fn verify_shares(&mut self, nodes: &[Arc<Node>], rng: &mut impl CryptoRng) -> Vec<VertexId> {
        if nodes.is_empty() {
            return Vec::new();
        }
        let bases: Vec<_> = nodes.iter().map(|node| self.get_round_mut(node.id().round).base).collect();
        let claims = nodes.iter().zip(&bases).map(|(node, base)| ShareClaim {
            signer: node.id().author.index(),
            base,
            share: &node.vertex().coin_share,
        });
        let mut invalid = Vec::new();
        for (node, element) in nodes.iter().zip(self.verifier.verify_shares(&claims.collect::<Vec<_>>(), rng))
        {
            match element {
                Some(element) => self.insert_share(node.id(), element),
                None => invalid.push(node.id()),
            }
        }
        invalid
    }

    /// Returns the coin of `round` if 2f+1 valid shares are known. The share of a certified vertex needs no
    /// verification, because an honest voter has verified it.
    pub fn compute_coin(&mut self, round: Round, dag: &Dag) -> Option<Digest> {
        let quorum = self.size.quorum();
        if dag.get_proposed_authors(round).len() < quorum {
            return None;
        }
        let coin = self.get_round_mut(round);
        if coin.value.is_some() {
            return coin.value;
        }
        for (ValidatorIndex(author), entry) in dag.iter_entries(round) {
            if coin.shares.len() < quorum
                && !coin.shares.contains_key(&author.into())
                && let Some(element) =
                    entry.get_certified_node().and_then(|node| node.vertex().coin_share.decompress_element())
            {
                coin.shares.insert(author.into(), element);
            }
        }
        if coin.shares.len() < quorum {
            return None;
        }
        let (base, shares) = (coin.base, std::mem::take(&mut coin.shares));
        let value = self.verifier.combine_shares(&base, &shares.into_iter().take(quorum).collect::<Vec<_>>());
        self.get_round_mut(round).value = Some(value);
        Some(value)
    }

    pub fn evict_before(&mut self, round: Round) {
        self.rounds = self.rounds.split_off(&round);
    }
}
