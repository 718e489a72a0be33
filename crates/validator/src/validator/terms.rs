//! Which committee of its shard this validator runs, and the start of consensus under the next one.
//!
//! A member leaves a term once it has flushed that term's last block, so it never needs that consensus again. Until then it
//! keeps the old members as its peers, since f+1 of those have the last block, and the leaving one may be among them. If it
//! makes no progress, it alternates between the old and the next members, since the leaving one may have stopped.

use std::sync::Arc;

use mojave_consensus::{Consensus, TermLog, decode_position_round, encode_term_prefix, split_term_prefix};
use mojave_crypto::PublicKey;
use mojave_crypto::coin::CoinSecret;
use mojave_execution::Executor;
use mojave_types::storage::{DiskCondition, Log, allow_blocking_reads};
use mojave_types::{
    Certificate, Handover, Height, Item, Micros, Network, OrderedHandover, Round, ShardEvent, ShardId, Term,
    ValidatorId, decode, encode_into,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::Validator;
use crate::config::Config;
use crate::handover_gossip::HandoverGossip;
use crate::message::PeerMessage;
use crate::peer_queue::PeerQueue;
use crate::prepared_batch::compute_batch_weight;

/// The certificate timeouts without a new block after which a member that lacks its committee's last one seeks a snapshot.
const SYNC_DELAY_FACTOR: u64 = 3;
/// How often the time with each committee as peers doubles, from `Tuning::stall_timeout`.
const MAX_ROTATION_DOUBLING_COUNT: u32 = 6;

pub(super) struct Terms {
    /// Of the term that consensus runs.
    index: u32,
    coin_secrets: Vec<CoinSecret>,
    rng: ChaCha20Rng,
    /// Consensus has decided a commit of this round before the end of the term.
    decided_round: Round,
    /// The archiver still reads the batches of its last commits.
    pub previous_consensus: Option<Consensus>,
    /// The height and the position of the snapshot that a state sync has chosen last.
    chosen_snapshot: Option<(Height, Vec<u8>)>,
    /// While the committee has ended above it: the executed height, and since when it is unchanged.
    stall: Option<(Height, Micros)>,
    peer_rotation: Option<PeerRotation>,
    /// Per shard, the term whose members have sent the replies that `SyncService` counts.
    peer_term_indexes: Vec<u32>,
    /// The earliest time to propose the handovers of other shards again.
    next_order_at: Micros,
    pub gossip: HandoverGossip,
}

/// The state of a member that lacks the last block of an ended committee.
struct PeerRotation {
    /// The executed height at the last progress.
    height: Height,
    /// The time of that progress, or of the last switch.
    started_at: Micros,
    /// While it is odd, the peers are the members of the next committee.
    switch_count: u32,
}

/// Returns the term that the member with `key` runs on a store at `flushed_height`, or `None` if it is in no known one.
///
/// A term that has itself ended needs nothing more of its predecessor, so a member far behind skips to that.
pub fn choose_term(
    network: &Network,
    id: ValidatorId,
    key: PublicKey,
    flushed_height: Height,
) -> Option<&Term> {
    let flushed_index = network.get_term(id.shard, flushed_height + 1).index;
    let min_index = flushed_index.max(network.get_newest_term(id.shard).index.saturating_sub(1));
    let list_own_terms = || {
        let terms = network.get_first_term(id.shard).iter_terms();
        terms.filter(move |term| term.committee.validators[id.index.index()].public_key == key)
    };
    list_own_terms().find(|term| term.index >= min_index).or_else(|| list_own_terms().last())
}

/// Returns the first height of the committee with which `executor` continues `shard`, if a handover has started that.
fn find_first_height(executor: &Executor, shard: ShardId) -> Option<Height> {
    executor.get_committees().find_record(shard).map(|record| record.first_height)
}

/// Returns whether `term` has this validator's key at its index.
fn has_member(term: &Term, config: &Config) -> bool {
    term.committee.validators[config.id.index.index()].public_key == config.secret_key.public_key()
}

fn get_term_start(term: &Term) -> Option<Height> {
    term.get_handover_record().map(|record| record.first_height)
}

/// Returns the position from which the consensus of `term` continues the state of `executor`.
fn find_position<'a>(executor: &'a Executor, term: &Term) -> Option<&'a [u8]> {
    let is_in_term = find_first_height(executor, executor.get_header().shard) == get_term_start(term);
    executor.get_position().filter(|_| is_in_term && !executor.has_ended_term())
}

impl Terms {
    /// Returns the consensus of the chosen term on `log`. `seed` is that of its random numbers.
    pub fn open(
        config: &Config,
        executor: &Executor,
        (log, condition): (Box<dyn Log>, DiskCondition),
        seed: [u8; 32],
        now: Micros,
    ) -> (Self, Consensus, Box<TermLog>) {
        let (network, id, height) = (&config.network, config.id, executor.get_height());
        let term = choose_term(network, id, config.secret_key.public_key(), height)
            .unwrap_or_else(|| network.get_newest_term(id.shard));
        let position_round = executor.get_position().map_or(Round(0), decode_position_round);
        let position_index = network.get_term(id.shard, height).index;
        let get_decided_round = |index| if index == position_index { position_round } else { Round(0) };
        let mut log = Box::new(TermLog::new(log, term.index));
        // A crash may have come between the flush that ends a term and the first record of the next.
        let may_have_signed = term.index > 0
            && !log.has_records()
            && log
                .find_earlier_recovery_round()
                .is_some_and(|(index, round)| round > get_decided_round(index));
        let terms = Self {
            index: term.index,
            coin_secrets: [&config.coin_secret]
                .into_iter()
                .chain(&config.later_coin_secrets)
                .cloned()
                .collect(),
            rng: ChaCha20Rng::from_seed(mojave_crypto::hash_parts(&[b"mojave/terms", &seed]).0),
            decided_round: get_decided_round(term.index),
            previous_consensus: None,
            chosen_snapshot: None,
            stall: None,
            peer_rotation: None,
            peer_term_indexes: Vec::new(),
            next_order_at: 0,
            gossip: HandoverGossip::new(id, config.tuning.certificate_timeout),
        };
        let coin_secret = terms.find_coin_secret(term, id).unwrap_or(&config.coin_secret);
        let consensus = Consensus::open(
            create_consensus_config(config, term, coin_secret, seed),
            find_position(executor, term),
            if may_have_signed { DiskCondition::Lost } else { condition },
            &mut *log,
            now,
        );
        (terms, consensus, log)
    }

    pub fn get_term<'a>(&self, config: &'a Config) -> &'a Term {
        let mut terms = config.network.get_first_term(config.id.shard).iter_terms();
        terms.find(|term| term.index == self.index).expect("a network never forgets a term")
    }

    fn get_peer_term<'a>(&self, config: &'a Config) -> &'a Term {
        let term = self.get_term(config);
        let Some(next) = term.get_successor() else { return term };
        // After two handovers, a former member's own committee may have too few members left to report revocations.
        let newest = next.get_newest();
        if newest.index > next.index && !has_member(newest, config) {
            return newest;
        }
        let is_switched = self.peer_rotation.as_ref().is_some_and(|rotation| rotation.switch_count % 2 == 1);
        if is_switched { next } else { term }
    }

    /// Returns whether the transport's key for `peer` is not that of its index in the running consensus.
    fn is_successor_peer(&self, config: &Config, peer: ValidatorId) -> bool {
        let get_key =
            |term: &Term| term.committee.validators.get(peer.index.index()).map(|info| info.public_key);
        // This runs for each frame, and nearly always in the newest term.
        peer.shard == config.id.shard
            && config.network.get_newest_term(peer.shard).index != self.index
            && get_key(self.get_peer_term(config)) != get_key(self.get_term(config))
    }

    /// Returns whether `peer` may vouch for a snapshot. A key that is known to be retired may only once both committees have
    /// been asked in vain, since the next one then needs this validator, and the handover is not complete.
    pub fn may_trust_peer(&self, config: &Config, peer: ValidatorId) -> bool {
        let get_key =
            |term: &Term| term.committee.validators.get(peer.index.index()).map(|info| info.public_key);
        get_key(self.get_peer_term(config)) == get_key(config.network.get_newest_term(config.id.shard))
            || self.peer_rotation.as_ref().is_some_and(|rotation| rotation.switch_count >= 2)
    }

    pub fn get_start(&self, config: &Config) -> Option<Height> {
        get_term_start(self.get_term(config))
    }

    fn find_coin_secret(&self, term: &Term, id: ValidatorId) -> Option<&CoinSecret> {
        let coin_key = term.committee.validators[id.index.index()].coin_key;
        self.coin_secrets.iter().find(|secret| secret.public_key() == coin_key)
    }

    /// Takes the round of a commit that is about to be executed.
    pub fn observe_commit(&mut self, round: Round) {
        self.decided_round = round;
    }
}

fn create_consensus_config(
    config: &Config,
    term: &Term,
    coin_secret: &CoinSecret,
    seed: [u8; 32],
) -> mojave_consensus::Config {
    mojave_consensus::Config {
        network: Arc::new(config.network.pin_term(config.id.shard, term)),
        id: config.id,
        secret_key: config.secret_key.clone(),
        coin_secret: coin_secret.clone(),
        timing: config.tuning.consensus.clone(),
        compute_batch_weight,
        seed,
    }
}

impl Validator {
    /// Returns the term that consensus runs.
    pub fn get_term(&self) -> &Term {
        self.terms.get_term(&self.config)
    }

    /// Returns the term whose members are this validator's peers on its own shard. A shell adopts it after each [`Self::poll`].
    pub fn get_peer_term(&self) -> &Term {
        self.terms.get_peer_term(&self.config)
    }

    /// Returns this validator's share of the coin of [`Self::get_term`].
    pub fn get_coin_secret(&self) -> &CoinSecret {
        self.terms.find_coin_secret(self.get_term(), self.config.id).unwrap_or(&self.config.coin_secret)
    }

    /// Returns whether the newest known committee has another key at this validator's index.
    pub fn is_retired(&self) -> bool {
        let newest = self.config.network.get_newest_term(self.config.id.shard);
        newest.index != self.terms.index && !has_member(newest, &self.config)
    }

    fn find_next_term<'a>(&self, config: &'a Config) -> Option<&'a Term> {
        self.get_term().get_successor()?;
        let flushed_height = self.sync.get_certificate().map(|certificate| certificate.header.height);
        let key = config.secret_key.public_key();
        let term = choose_term(&config.network, config.id, key, flushed_height.unwrap_or_default());
        term.filter(|term| term.index > self.terms.index && !self.sync.is_replacing_store())
    }

    /// Returns whether it waits for [`Self::add_coin_secret`] to start the next term.
    pub fn lacks_coin_secret(&self) -> bool {
        self.find_next_term(&self.config)
            .is_some_and(|term| self.terms.find_coin_secret(term, self.config.id).is_none())
    }

    pub fn add_coin_secret(&mut self, secret: CoinSecret) {
        if self.terms.coin_secrets.iter().all(|known| known.public_key() != secret.public_key()) {
            self.terms.coin_secrets.push(secret);
            self.has_more_work = true;
        }
    }

    /// Appends the frame of `message`, which is from the last [`Self::take_effects`]. That of consensus names its term.
    pub fn encode_peer_frame(&self, message: &PeerMessage, frame: &mut Vec<u8>) {
        if self.terms.index > 0 && matches!(message, PeerMessage::Consensus(_)) {
            frame.extend(encode_term_prefix(self.terms.index));
        }
        encode_into(message, frame);
    }

    /// Returns `None` for a frame that does not decode, or that is for the consensus of another term.
    ///
    /// A member of only the next committee may help with a state sync, but has no vote in this one.
    pub fn decode_peer_frame(&mut self, from: ValidatorId, frame: &[u8], now: Micros) -> Option<PeerMessage> {
        let (term_index, bytes) = split_term_prefix(frame);
        let message =
            decode(bytes).inspect_err(|error| tracing::debug!(%from, %error, "dropped a frame")).ok()?;
        if term_index != self.terms.index && matches!(message, PeerMessage::Consensus(_)) {
            self.terms.gossip.start_exchange(from, now);
            return None;
        }
        let needs_membership = !matches!(
            message,
            PeerMessage::Sync(_) | PeerMessage::Certificate(_) | PeerMessage::Handovers(_)
        );
        (!needs_membership || !self.terms.is_successor_peer(&self.config, from)).then_some(message)
    }

    /// Records the handover in a block that is about to be published. A shell stores it before it runs the block's flush.
    pub(super) fn observe_handover(&mut self, certificate: &Certificate, events: &[ShardEvent], now: Micros) {
        let Some(handover) = Handover::from_block(certificate, events) else { return };
        if let Err(error) = self.config.network.add_handover(&handover) {
            tracing::error!(height = %certificate.header.height, %error, "the own handover is invalid");
        }
        self.terms.gossip.announce_handovers(&self.config.network, &mut self.outbox, now);
    }

    pub(super) fn handle_snapshot_chosen(&mut self, height: Height, position: Vec<u8>, now: Micros) {
        self.terms.chosen_snapshot = Some((height, position));
        self.install_chosen_position(now);
    }

    /// The consensus of the chosen snapshot's term continues from that snapshot, whichever of the two came first. From an
    /// earlier position, it would deliver commits that the snapshot has executed.
    fn install_chosen_position(&mut self, now: Micros) {
        if let Some((height, position)) = &self.terms.chosen_snapshot
            && self.is_in_term(*height)
        {
            self.consensus.install_position(position, &mut *self.log, now);
        }
    }

    /// Returns whether the position of the snapshot at `height` is one of the running consensus.
    fn is_in_term(&self, height: Height) -> bool {
        let term = self.get_term();
        get_term_start(term) <= Some(height)
            && term.get_successor().is_none_or(|next| height + 1 < next.first_height)
    }

    /// Runs before consensus, so that the effects of a turn belong to one term.
    pub(super) fn poll_terms(&mut self, now: Micros) {
        let config = self.config.clone();
        if let Some(term) = self.find_next_term(&config)
            && let Some(coin_secret) = self.terms.find_coin_secret(term, config.id).cloned()
        {
            allow_blocking_reads(|| self.start_term(term, &coin_secret, now));
        }
        self.reach_last_block(&config, now);
        self.rotate_peers(&config, now);
        self.forget_former_peers(&config);
        self.order_handovers(&config, now);
        self.terms.gossip.poll(&config.network, &mut self.outbox, now);
    }

    fn start_term(&mut self, term: &Term, coin_secret: &CoinSecret, now: Micros) {
        tracing::info!(term = term.index, first_height = %term.first_height, "joining the next committee");
        // A recovery that ended before the last commit of the old term also precedes every vote of the new one.
        let may_have_signed = self.consensus.get_recovery_round() > self.terms.decided_round;
        self.log.set_term(term.index);
        let is_lost = may_have_signed && !self.log.has_records();
        let mut consensus = Consensus::open(
            create_consensus_config(&self.config, term, coin_secret, self.terms.rng.random()),
            find_position(self.pipeline.executor(), term),
            if is_lost { DiskCondition::Lost } else { DiskCondition::Intact },
            &mut *self.log,
            now,
        );
        consensus.take_measurements(&mut self.consensus);
        consensus.set_protocol_version(self.pipeline.executor().get_system_config().protocol_version);
        self.terms.previous_consensus = Some(std::mem::replace(&mut self.consensus, consensus));
        (self.terms.index, self.terms.decided_round) = (term.index, Round(0));
        if self.sync.has_chosen_snapshot() {
            self.install_chosen_position(now);
        }
        self.terms.peer_rotation = None;
        self.terms.gossip.restart_exchanges(&self.config.network, now);
        self.outbox.discard_consensus_messages();
        self.peer_queue = PeerQueue::new();
        self.readiness.can_report_height &= !is_lost;
        // The commits after the last block are void.
        let Self { mempool, pipeline, .. } = self;
        let items =
            mempool.admission.restore_proposals(|digest| pipeline.verification.find_verified_items(digest));
        mempool.protocol_queue.restore_items(items.into());
        pipeline.start_term(get_term_start(term), now);
        self.has_more_work = true;
    }

    /// Gets the state after the last block of an ended committee: by its certificate if it is executed, or else by a sync.
    fn reach_last_block(&mut self, config: &Config, now: Micros) {
        let (term, height) = (self.terms.get_term(config), self.pipeline.get_decided_height());
        if let Some(start) = get_term_start(term).filter(|start| height + 1 < *start) {
            return self.sync.start_state_sync(start - 2, now);
        }
        let Some(next) = term.get_successor() else { return };
        if height + 1 == next.first_height
            && self.pipeline.chain.get_height() < height
            && let Some(handover) = next.get_handover()
        {
            self.pipeline.certification.apply_certificate(
                handover.certificate.clone(),
                &mut self.outbox,
                now,
            );
        }
        self.terms.stall.take_if(|(stalled_height, _)| *stalled_height != height);
        let (_, stalled_at) = *self.terms.stall.get_or_insert((height, now));
        let delay = config.tuning.certificate_timeout.saturating_mul(SYNC_DELAY_FACTOR);
        // Peers that have moved on no longer serve the old consensus.
        if self.pipeline.chain.get_height() + 1 < next.first_height
            && !self.is_retired()
            && self.outbox.poll_timer(stalled_at.saturating_add(delay), now)
        {
            self.sync.start_state_sync(height.max(next.first_height - 2), now);
        }
    }

    /// Alternates the peers between an ended committee and the next, while the last block of the former is missing.
    ///
    /// Either may be the only one with f+1 members that have that block: a new member needs the state first, and a former
    /// one may have stopped.
    fn rotate_peers(&mut self, config: &Config, now: Micros) {
        let height = self.pipeline.get_decided_height();
        let next = self.terms.get_term(config).get_successor();
        if self.is_retired() || next.is_none_or(|next| height + 1 >= next.first_height) {
            self.terms.peer_rotation = None;
            return;
        }
        let rotation =
            self.terms.peer_rotation.get_or_insert(PeerRotation { height, started_at: now, switch_count: 0 });
        if std::mem::replace(&mut rotation.height, height) != height {
            rotation.started_at = now;
        }
        let doubling_count = (rotation.switch_count / 2).min(MAX_ROTATION_DOUBLING_COUNT);
        let interval = config.tuning.stall_timeout.saturating_mul(1 << doubling_count);
        if self.outbox.poll_timer(rotation.started_at.saturating_add(interval), now) {
            (rotation.started_at, rotation.switch_count) = (now, rotation.switch_count + 1);
            self.outbox.schedule_poll(Some(now));
            let term = self.terms.get_peer_term(config).index;
            tracing::info!(term, "the last block of a committee is missing; asking the members of this term");
        }
    }

    /// A claim needs f+1 members of one committee, so it drops what an index has sent under another key.
    fn forget_former_peers(&mut self, config: &Config) {
        let network = &config.network;
        for shard in network.shards() {
            let is_own = shard == config.id.shard;
            let term = if is_own { self.terms.get_peer_term(config) } else { network.get_newest_term(shard) };
            let Some(index) = self.terms.peer_term_indexes.get_mut(shard.index()) else {
                self.terms.peer_term_indexes.push(term.index);
                continue;
            };
            let previous_index = std::mem::replace(index, term.index);
            if previous_index == term.index {
                continue;
            }
            let previous =
                network.get_first_term(shard).iter_terms().find(|term| term.index == previous_index);
            let members = term.committee.to_members();
            for index in
                previous.iter().flat_map(|term| term.committee.list_replaced_indexes(&members).iter())
            {
                self.sync.forget_peer(ValidatorId { shard, index });
            }
            if is_own {
                self.peer_queue = PeerQueue::new();
            }
        }
    }

    /// Proposes the next handover of each shard whose newest known record the executed state lacks.
    fn order_handovers(&mut self, config: &Config, now: Micros) {
        let (network, executor) = (&config.network, self.pipeline.executor());
        let mut items = Vec::new();
        self.terms.gossip.lacks_handover = false;
        for shard in network.shards().filter(|shard| !executor.get_network().is_retired(*shard)) {
            let start = find_first_height(executor, shard);
            let term = network.get_term(shard, start.unwrap_or_default());
            let is_own = shard == config.id.shard;
            self.terms.gossip.lacks_handover |=
                get_term_start(term) != start && !(is_own && executor.has_ended_term());
            if let Some(handover) = term.get_successor().and_then(Term::get_handover).filter(|_| !is_own) {
                items.push((term.get_carried_record(), handover));
            }
        }
        if items.is_empty() {
            self.terms.next_order_at = 0;
        } else if self.readiness.is_ready
            && executor.get_protocol().has_checkpoints
            && !self.mempool.protocol_queue.has_handover()
            && self.outbox.poll_timer(self.terms.next_order_at, now)
        {
            let items = items.into_iter().map(|(signers, handover)| {
                Item::Handover(Box::new(OrderedHandover {
                    signers: signers.cloned(),
                    handover: handover.clone(),
                }))
            });
            let results = config.get_item_verifier().verify_each(items.collect(), &mut self.terms.rng);
            self.mempool.protocol_queue.restore_items(results.flatten().collect());
            self.terms.next_order_at = now.saturating_add(self.commit_time.get_execution_timeout().max(1));
            self.outbox.schedule_poll(Some(self.terms.next_order_at));
        }
    }
}
