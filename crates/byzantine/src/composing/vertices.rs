//! Composes and signs vertices of any round, instead of those of the wrapped validator.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mojave_consensus::{Batch, GC_DEPTH, Message, Vertex, VertexId, VertexRef, create_coin_base};
use mojave_crypto::Digest;
use mojave_types::{Micros, Round, ValidatorSet};
use mojave_validator::PeerMessage;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::batches::BatchComposer;
use super::delivery::Audience;
use super::observations::{Observations, push_bounded};
use super::tactics::{Authoring, Delivery, Links, Payload, Schedule, Tactics};
use crate::context::Context;

/// The limit on the number of weak links, and on their age in rounds.
const MAX_WEAK_LINKS: usize = 32;
const MAX_SENT_DIGESTS: usize = 256;
const REPEAT_INTERVAL_STEP_COUNT: u64 = 16;

#[derive(Default)]
pub struct VertexComposer {
    pub batches: BatchComposer,
    /// The digests for `Delivery::Repeated` in this phase.
    pub repeated_digests: Vec<Digest>,
    /// The newest batches, for `Delivery::Mixed`.
    sent_digests: VecDeque<Digest>,
    /// Whether the vertex of each recent round was composed. A second one would expose the member as faulty.
    proposed_rounds: BTreeMap<Round, bool>,
    next_batch_at: Micros,
    scheduled_round: Round,
    newest_reference: Option<VertexRef>,
}

/// Returns a signature sequence number that a correct validator could use in `round`.
pub fn compute_sequence(round: Round) -> u64 {
    round.0 << 20
}

fn restrict_recipients(to: ValidatorSet, audience: Audience, context: &Context) -> ValidatorSet {
    ValidatorSet(to.0 & (context.list_audience(context.id.shard, audience).0 | context.get_members().0))
}

impl VertexComposer {
    /// Returns whether the wrapped validator's proposal for `round` is sent.
    pub fn admit_proposal(&mut self, round: Round, tactics: &Tactics) -> bool {
        if tactics.authoring.is_none() || round == Round(1) {
            self.record_round(round, false);
        }
        self.proposed_rounds.get(&round) == Some(&false)
    }

    fn record_round(&mut self, round: Round, is_composed: bool) {
        self.proposed_rounds.entry(round).or_insert(is_composed);
        self.proposed_rounds = self.proposed_rounds.split_off(&round.saturating_sub(4 * GC_DEPTH));
    }

    /// Proposes in the rounds that are due.
    pub fn poll(&mut self, tactics: &Tactics, observations: &Observations, context: &mut Context) {
        let Some(authoring) = &tactics.authoring else { return };
        let newest_round = observations.newest_round;
        let certified_count = observations.list_certified(newest_round, newest_round).len();
        let round = newest_round + u64::from(certified_count >= context.network.committee_size.quorum());
        if round <= self.scheduled_round {
            return;
        }
        let index = (round.0 as usize).checked_rem(tactics.alternatives.len());
        let authoring = index.map_or(authoring, |index| &tactics.alternatives[index]);
        let round_count = match authoring.schedule {
            Schedule::Periodic { active_count, period } => u64::from(round.0 % period < active_count),
            Schedule::Retroactive { period } => u64::from(round.0.is_multiple_of(period)) * period,
            Schedule::AfterIdle { step_count } => {
                if context.now < observations.newest_round_time + step_count * context.coalition.step_interval
                {
                    let empty =
                        Authoring { payload: Payload { batch_count: 0, ..authoring.payload }, ..*authoring };
                    return self.propose_vertex(
                        newest_round.max(Round(2)),
                        &empty,
                        tactics,
                        observations,
                        context,
                    );
                }
                1
            }
        };
        self.scheduled_round = round;
        self.newest_reference = None;
        let lead = if let Links::Invented { lead } = authoring.links { lead } else { 0 };
        for round in (round + 1).saturating_sub(round_count).max(Round(2)).iter_through(round) {
            self.propose_vertex(round + lead, authoring, tactics, observations, context);
        }
    }

    fn choose_parents(
        &self,
        round: Round,
        links: Links,
        observations: &Observations,
        context: &mut Context,
    ) -> Vec<VertexRef> {
        let size = context.network.committee_size;
        let mut parents = observations.list_certified(round - 1, round - 1);
        // The vertices of one burst link each other before they are certified.
        parents.extend(self.newest_reference.filter(|reference| reference.id.round == round - 1));
        match links {
            Links::BareQuorum => {
                parents.sort_by_key(|parent| !context.get_members().contains(parent.id.author));
                parents.truncate(size.quorum());
            }
            Links::Invented { .. } => {
                let ids = size.members().iter().map(|author| VertexId { round: round - 1, author });
                parents = ids.map(|id| VertexRef { id, digest: Digest(context.rng.random()) }).collect();
            }
            Links::AllCertified | Links::WithOlderRounds => {}
        }
        parents.sort();
        parents.dedup_by_key(|parent| parent.id);
        parents
    }

    /// Sends the batches of one vertex, and returns the digests that it names.
    fn send_batches(
        &mut self,
        authoring: &Authoring,
        tactics: &Tactics,
        observations: &Observations,
        context: &mut Context,
    ) -> Vec<Digest> {
        let payload = authoring.payload;
        if let Delivery::Mixed { weights } = payload.delivery {
            let payload = Payload { delivery: Delivery::Fresh, batch_count: 1, ..payload };
            let draw_digest = |_| match [0, 1, 2].choose_weighted(&mut context.rng, |index| weights[*index]) {
                Ok(0) => self
                    .send_batches(&Authoring { payload, ..*authoring }, tactics, observations, context)
                    .pop(),
                Ok(1) => self.sent_digests.make_contiguous().choose(&mut context.rng).copied(),
                _ => Some(Digest(context.rng.random())),
            };
            return (0..authoring.payload.batch_count).filter_map(draw_digest).collect();
        }
        if payload.delivery == Delivery::Repeated && !self.repeated_digests.is_empty() {
            return self.repeated_digests.clone();
        }
        if context.now < self.next_batch_at {
            return Vec::new();
        }
        self.next_batch_at = context.now + tactics.batch_interval * payload.batch_count as u64;
        let size = context.network.committee_size;
        let recipients = match payload.delivery {
            Delivery::BareQuorum => context.choose_targets(size.weak_quorum(), tactics.target_offset),
            Delivery::Withheld => ValidatorSet::default(),
            _ => context.choose_targets(size.0, 0),
        };
        let batches: Vec<Batch> =
            (0..if payload.has_duplicates { payload.batch_count.min(1) } else { payload.batch_count })
                .filter_map(|_| {
                    self.batches.compose_batch(payload.content, payload.item_count, observations, context)
                })
                .collect();
        let digests: Vec<_> = batches.iter().map(Batch::digest).cycle().take(payload.batch_count).collect();
        let recipients = restrict_recipients(recipients, authoring.batch_audience, context);
        for batch in batches {
            push_bounded(&mut self.sent_digests, batch.digest(), MAX_SENT_DIGESTS);
            context.send_faulty(
                context.id.shard,
                recipients,
                PeerMessage::Consensus(Message::Batch(batch)),
                0,
            );
        }
        if !observations.requests.is_empty() {
            self.repeated_digests.clone_from(&digests);
        }
        match payload.delivery {
            Delivery::Unreferenced => Vec::new(),
            Delivery::Incomplete => digests.into_iter().chain([Digest(context.rng.random())]).collect(),
            _ => digests,
        }
    }

    fn propose_vertex(
        &mut self,
        round: Round,
        authoring: &Authoring,
        tactics: &Tactics,
        observations: &Observations,
        context: &mut Context,
    ) {
        let (size, id) = (context.network.committee_size, context.id);
        let parents = self.choose_parents(round, authoring.links, observations, context);
        let is_open = parents.len() >= size.quorum() && !self.proposed_rounds.contains_key(&round);
        // A correct validator's vertex supplies the fields that no tactic alters.
        let Some(template) = observations.proposals.back().filter(|_| is_open) else { return };
        self.record_round(round, true);
        let mut vertex = template.vertex.clone();
        vertex.id = VertexId { round, author: id.index };
        vertex.parents = parents.iter().map(|parent| (parent.id.author, parent.digest)).collect();
        vertex.weak_links.clear();
        if authoring.links == Links::WithOlderRounds {
            vertex.weak_links =
                observations.list_certified(round.saturating_sub(MAX_WEAK_LINKS as u64), round - 2);
            vertex.weak_links.sort_by_key(|link| !context.get_members().contains(link.id.author));
            vertex.weak_links.truncate(MAX_WEAK_LINKS);
        }
        vertex.abstentions = if authoring.abstains { size.members() } else { ValidatorSet::default() };
        vertex.batches = self.send_batches(authoring, tactics, observations, context);
        vertex.timestamp_ms = (context.now / 1000).saturating_add_signed(authoring.timestamp_offset_ms);
        vertex.protocol_version = authoring.signaled_version.unwrap_or(vertex.protocol_version);
        vertex.has_pending_payload = authoring.has_pending_payload;
        let coin_base = create_coin_base((context.network.id, id.shard), round);
        vertex.coin_share = context.coin_secret.create_share(&coin_base).0;
        self.newest_reference = Some(vertex.compute_reference());

        let recipients = context.choose_targets(authoring.recipient_count, tactics.target_offset);
        let others = ValidatorSet(context.choose_targets(size.0, 0).0 & !recipients.0);
        let conflicting = Vertex { timestamp_ms: vertex.timestamp_ms ^ 1, ..vertex.clone() };
        for (to, vertex) in
            [(recipients, vertex)].into_iter().chain(authoring.equivocates.then_some((others, conflicting)))
        {
            let proposal = Arc::new(context.signer.sign_vertex(vertex, compute_sequence(round)));
            let to = restrict_recipients(to, authoring.audience, context);
            for index in 0..=authoring.repeat_count {
                let step_count = authoring.delay_step_count + index * REPEAT_INTERVAL_STEP_COUNT;
                let message = PeerMessage::Consensus(Message::Proposal(proposal.clone()));
                context.send_faulty(id.shard, to, message, step_count * context.coalition.step_interval);
            }
        }
    }
}
