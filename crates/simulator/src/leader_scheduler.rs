//! A network that learns each coin as early as f corrupt shares allow, and uses it against the leaders.
//!
//! It chooses the strong links of every vertex, by withholding the votes for the other vertices of the previous
//! round from its author until that has proposed. In each round, f+1 **early** validators propose first, and between
//! them omit as many different parents as they can. Their shares and the f corrupt ones give the coin, so the
//! **late** validators can omit exactly the leaders that this coin selects.
//!
//! With `splits_views`, it also hides the few children of a starved leader from everyone but their authors, until
//! the others have decided that slot through a fallback leader.
//!
//! It splits ballots and signs the parts with the voter's key, which is what a voter that does not batch would
//! have sent. It loses replies to fetches, which would reveal certificates, and delivers everything else in the end.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use mojave_consensus::{Message, Proposal, Signer, VertexId, Votes, create_coin_base, shuffle_authors};
use mojave_crypto::Digest;
use mojave_crypto::coin::{CoinSecret, CoinVerifier, ShareElement};
use mojave_types::testing::derive_validator_key;
use mojave_types::{
    CommitteeSize, Micros, Network, Round, ShardId, ValidatorId, ValidatorIndex, ValidatorSet, encode,
};
use mojave_validator::PeerMessage;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::agenda::Event;
use crate::cluster::Cluster;
use crate::scenario::Focus;
use crate::summary::Counter;

/// Everything is released when nobody has proposed for this long, as happens when the committee goes idle.
const STALL_TIMEOUT: Micros = 1_500_000;
/// Views stay split for this many rounds, enough for one fallback leader to be drawn and supported.
const SPLIT_ROUNDS: u64 = 6;

#[derive(Default)]
struct RoundPlan {
    /// Per validator, the parents that its vertex must omit. A late validator has none until the coin is known.
    omissions: BTreeMap<ValidatorIndex, ValidatorSet>,
    /// The proposals whose shares the adversary does not have anyway.
    proposals: BTreeMap<ValidatorIndex, Arc<Proposal>>,
    is_coin_known: bool,
}

/// The vertices of `authors` from `first_round` on are hidden from the other validators.
#[derive(Clone, Copy)]
struct Split {
    authors: ValidatorSet,
    first_round: Round,
}

pub(crate) struct LeaderScheduler {
    size: CommitteeSize,
    scope: (Digest, ShardId),
    /// The coin secrets of the validators with the f lowest indexes.
    corrupt_secrets: Vec<CoinSecret>,
    verifier: CoinVerifier,
    signers: Vec<Signer>,
    splits_views: bool,
    rng: ChaCha20Rng,
    plans: BTreeMap<Round, RoundPlan>,
    split: Option<Split>,
    /// Per validator, the round of its newest proposal.
    proposed_rounds: Vec<Round>,
    last_proposal_at: Micros,
    /// Each message with its sender and its recipient.
    held: Vec<(ValidatorIndex, ValidatorIndex, Message)>,
}

impl LeaderScheduler {
    fn new(
        network: &Network,
        shard: ShardId,
        secrets: &[CoinSecret],
        splits_views: bool,
        rng: ChaCha20Rng,
    ) -> Self {
        let size = network.committee_size;
        let create_signer = |index| {
            Signer::new(
                network,
                ValidatorId { shard, index },
                derive_validator_key(ValidatorId { shard, index }),
            )
        };
        Self {
            size,
            scope: (network.id, shard),
            corrupt_secrets: secrets[..size.max_faulty()].to_vec(),
            verifier: CoinVerifier::new(secrets.iter().map(CoinSecret::public_key)),
            signers: size.members().iter().map(create_signer).collect(),
            splits_views,
            rng,
            plans: BTreeMap::new(),
            split: None,
            proposed_rounds: vec![Round(0); size.0],
            last_proposal_at: 0,
            held: Vec::new(),
        }
    }

    /// Chooses the early validators of `round` and what each omits.
    fn plan_round(&mut self, round: Round) {
        if self.plans.contains_key(&round) {
            return;
        }
        let max_faulty = self.size.max_faulty();
        let mut parents: Vec<_> = self.size.members().iter().collect();
        let mut early = parents[max_faulty..].to_vec();
        early.shuffle(&mut self.rng);
        parents.shuffle(&mut self.rng);
        let mut parents = parents.into_iter().cycle();
        let early = early.into_iter().take(self.size.weak_quorum());
        let omissions = early.map(|child| (child, parents.by_ref().take(max_faulty).collect())).collect();
        self.plans.insert(round, RoundPlan { omissions, ..RoundPlan::default() });
    }

    /// Returns the coin of `round` once f+1 shares besides the corrupt ones have been sent.
    fn learn_coin(&mut self, proposal: &Arc<Proposal>) -> Option<Digest> {
        let VertexId { round, author } = proposal.vertex.id;
        let plan = self.plans.get_mut(&round).filter(|_| author.index() >= self.corrupt_secrets.len())?;
        plan.proposals.insert(author, proposal.clone());
        if plan.proposals.len() < self.size.weak_quorum() || std::mem::replace(&mut plan.is_coin_known, true)
        {
            return None;
        }
        let base = create_coin_base(self.scope, round);
        let corrupt = self.corrupt_secrets.iter().map(|secret| secret.create_share(&base).1).enumerate();
        let observed = plan.proposals.iter().filter_map(|(author, proposal)| {
            Some((author.index(), proposal.vertex.coin_share.decompress_element()?))
        });
        let shares: Vec<(usize, ShareElement)> = corrupt.chain(observed).collect();
        Some(self.verifier.combine_shares(&base, &shares))
    }

    fn is_split_in(&self, round: Round) -> bool {
        self.split
            .is_some_and(|split| (split.first_round + 1..=split.first_round + SPLIT_ROUNDS).contains(&round))
    }

    /// Makes the late validators of `round` omit the leaders of the previous round that `coin` selects: the first
    /// slot, and the fallback leaders if the protocol drew those a round too early. Returns what it did.
    fn starve_leaders(&mut self, round: Round, coin: Digest, eligible: ValidatorSet) -> Option<Counter> {
        let draws = [("slots", eligible), ("fallback", eligible), ("fallback", self.size.members())];
        let leaders = draws.map(|(purpose, authors)| shuffle_authors(coin, purpose, authors)[0]);
        let (max_faulty, is_split) = (self.size.max_faulty(), self.is_split_in(round));
        let plan = self.plans.get_mut(&round)?;
        for late in self.size.members().iter() {
            plan.omissions.entry(late).or_insert_with(|| leaders.into_iter().take(max_faulty).collect());
        }
        let links_slot =
            |proposal: &&Arc<Proposal>| proposal.vertex.parents.iter().any(|link| link.0 == leaders[0]);
        let children = plan.proposals.values().filter(links_slot).map(|proposal| proposal.vertex.id.author);
        let authors: ValidatorSet = children.take(max_faulty).collect();
        if is_split {
            None
        } else if self.splits_views && !authors.is_empty() && self.rng.random_bool(0.7) {
            self.split = Some(Split { authors, first_round: round });
            Some(Counter::SplitViews)
        } else {
            Some(Counter::StarvedRounds)
        }
    }

    /// Returns whether `recipient` must not yet see the proposal of `vertex`, or else a vote for it.
    fn is_withheld(&self, recipient: ValidatorIndex, vertex: VertexId, is_proposal: bool) -> bool {
        let proposed_round = self.proposed_rounds[recipient.index()];
        if let Some(Split { authors, first_round }) = self.split
            && authors.contains(vertex.author)
            && !authors.contains(recipient)
            && vertex.round >= first_round + u64::from(is_proposal)
            && proposed_round <= first_round + SPLIT_ROUNDS
        {
            return true;
        }
        // The links of a later vertex would prove its parents certified.
        if vertex.round > proposed_round {
            return vertex.round > Round(1) && !self.is_split_in(vertex.round);
        }
        let next_round = vertex.round + 1;
        let omitted = self.plans.get(&next_round).and_then(|plan| plan.omissions.get(&recipient));
        !is_proposal
            && vertex.round == proposed_round
            && !self.is_split_in(next_round)
            && omitted.is_none_or(|omitted| omitted.contains(vertex.author))
    }

    /// Returns the part of `message` that `recipient` may see, and holds the rest.
    fn admit(
        &mut self,
        sender: ValidatorIndex,
        recipient: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        let (released, held) = match &message {
            Message::Proposal(proposal) if self.is_withheld(recipient, proposal.vertex.id, true) => {
                (None, message)
            }
            Message::Votes(votes) => {
                let (held, released): (Vec<_>, Vec<_>) =
                    votes.references.iter().partition(|vote| self.is_withheld(recipient, vote.id, false));
                if held.is_empty() {
                    return Some(message);
                }
                if released.is_empty() {
                    (None, message)
                } else {
                    let sign = |references| self.sign_part(votes, references);
                    (Some(sign(released)), sign(held))
                }
            }
            _ => return Some(message),
        };
        self.held.push((sender, recipient, held));
        released
    }

    fn sign_part(&self, votes: &Votes, references: Vec<mojave_consensus::VertexRef>) -> Message {
        Message::Votes(Arc::new(self.signers[votes.voter.index()].sign_votes(references, votes.sequence)))
    }

    pub fn start(cluster: &mut Cluster) -> Self {
        cluster.agenda.schedule_after(STALL_TIMEOUT, Event::ReleaseHeldMessages);
        let (shard, rng) = (cluster.scenario.focus_shard, ChaCha20Rng::from_rng(&mut cluster.rng));
        let splits_views = cluster.scenario.focus == Focus::SplitViews;
        Self::new(&cluster.network, shard, &cluster.coin_secrets[shard.index()], splits_views, rng)
    }

    pub fn release_all(&mut self, cluster: &mut Cluster) {
        let released = std::mem::take(&mut self.held);
        self.deliver_held(cluster, released);
    }

    pub fn poll(&mut self, cluster: &mut Cluster) {
        if cluster.agenda.now >= self.last_proposal_at + STALL_TIMEOUT {
            self.release_all(cluster);
        }
        cluster.agenda.schedule_after(STALL_TIMEOUT / 4, Event::ReleaseHeldMessages);
    }

    fn deliver_held(&self, cluster: &mut Cluster, messages: Vec<(ValidatorIndex, ValidatorIndex, Message)>) {
        let shard = self.scope.1;
        for (index, recipient, message) in messages {
            let frame = Rc::new(encode(&PeerMessage::Consensus(message)));
            let sender = cluster.get_node_index(ValidatorId { shard, index });
            cluster.transmit(sender, shard, ValidatorSet::from_iter([recipient]), &frame);
        }
    }

    /// Returns whether the leader scheduler has taken over the delivery of `message`.
    pub fn intercept_message(
        &mut self,
        cluster: &mut Cluster,
        from: ValidatorId,
        to: ValidatorSet,
        message: &PeerMessage,
    ) -> bool {
        let PeerMessage::Consensus(message) = message else { return false };
        if from.shard != self.scope.1 {
            return false;
        }
        let mut candidates = Vec::new();
        match message {
            Message::Vertices(_) | Message::Rounds { .. } => return true,
            Message::Proposal(proposal)
                if proposal.vertex.id.round > self.proposed_rounds[from.index.index()] =>
            {
                let round = proposal.vertex.id.round;
                (self.proposed_rounds[from.index.index()], self.last_proposal_at) =
                    (round, cluster.agenda.now);
                self.plan_round(round + 1);
                let status = cluster
                    .nodes
                    .iter()
                    .find(|node| node.id() == from)
                    .and_then(|node| node.get_status(&cluster.agenda));
                if let Some((coin, status)) = self.learn_coin(proposal).zip(status)
                    && let Some(counter) = self.starve_leaders(round, coin, status.eligible)
                {
                    cluster.records.summary.add(counter, 1);
                }
                candidates = std::mem::take(&mut self.held);
            }
            Message::Proposal(_) | Message::Votes(_) => {}
            _ => return false,
        }
        candidates.extend(to.iter().map(|recipient| (from.index, recipient, message.clone())));
        let released = candidates.into_iter().filter_map(|(sender, recipient, message)| {
            Some((sender, recipient, self.admit(sender, recipient, message)?))
        });
        let released = released.collect();
        self.deliver_held(cluster, released);
        true
    }
}
