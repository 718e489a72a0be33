//! Sends this shard's segments to other shards, and repairs channels that have stalled.
//!
//! Two validators push each new segment, each to the validator with its own index on the destination. Pushes only
//! make the common case fast. Liveness comes from pulls: while a channel has a gap or unacknowledged segments,
//! every validator in turn exchanges its progress with every validator of the other shard in turn.

use std::cmp::Reverse;
use std::sync::Arc;

use mojave_crypto::MerkleTree;
use mojave_execution::{ChannelProgress, ExecutedBlock, Executor};
use mojave_types::storage::allow_blocking_reads;
use mojave_types::{
    Bundle, Certificate, ChannelState, MAX_BUNDLE_SEGMENT_BYTES, Micros, Round, ShardId, ValidatorId,
    ValidatorSet,
};

use super::pulls::Pulls;
use super::routes::{Part, Routes};
use crate::chain::CertifiedTip;
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::cost::{self, Cost};
use crate::message::{BlockSignature, BundlePurpose, ChannelPull, PeerMessage};
use crate::outbox::Outbox;

/// The most bundles that one relayer pushes of one block to one shard. The destination pulls the rest.
const MAX_PUSHED_BUNDLES: usize = 6;
/// A block is relayed before its certificate on at most this many channels, since each costs every validator a message.
const MAX_EARLY_CHANNELS: usize = 16;
/// A pull for segments that its sender was given before is charged this many times its cost. An honest validator
/// repeats one only after a timeout.
const REPEATED_PULL_FACTOR: Cost = 32;

struct Channel {
    pulls: Pulls,
    /// For each validator of the other shard, the end of the segments that it has pulled.
    served_ends: Vec<u64>,
    /// The `received_count` of the newest block for which a bundle was pushed.
    pushed_received_count: u64,
}

pub(crate) struct OutboundRelay {
    config: Arc<Config>,
    commit_time: CommitTime,
    /// The current round, or `None` while consensus is idle.
    active_round: Option<Round>,
    routes: Routes,
    /// Indexed by shard.
    channels: Vec<Channel>,
}

/// What proves the segments of one block.
#[derive(Clone, Copy)]
struct ChannelProof<'a> {
    certificate: &'a Certificate,
    states: &'a [ChannelState],
    tree: &'a MerkleTree,
}

impl<'a> ChannelProof<'a> {
    fn for_tip(tip: &'a CertifiedTip) -> Self {
        Self { certificate: &tip.certificate, states: &tip.channel_states, tree: &tip.channel_tree }
    }

    fn build_bundle(
        self,
        peer: ShardId,
        first_sequence: u64,
        max_bytes: usize,
        executor: &mut Executor,
    ) -> Option<Box<Bundle>> {
        let state = *self.states.get(peer.index())?;
        let max_bytes = max_bytes.min(MAX_BUNDLE_SEGMENT_BYTES);
        let run = executor.get_segments(&state, first_sequence.min(state.sent_count), max_bytes)?;
        let path = self.tree.build_path(peer.index());
        Some(Box::new(Bundle { certificate: self.certificate.clone(), state, path, run }))
    }

    /// Sends the segments of `part` that are not acknowledged.
    fn push_part(
        self,
        to: ValidatorId,
        part: &Part,
        purpose: BundlePurpose,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) {
        let (mut sequence, mut size_bytes) = (part.sequences.start, part.size_bytes);
        for _ in 0..MAX_PUSHED_BUNDLES {
            // Only a segment that has waited outside the chain since before a flush is not in memory.
            let bundle = allow_blocking_reads(|| self.build_bundle(to.shard, sequence, size_bytes, executor));
            let Some(bundle) = bundle.filter(|bundle| part.sequences.contains(&bundle.run.first_sequence))
            else {
                return;
            };
            sequence = bundle.run.end_sequence();
            size_bytes = size_bytes.saturating_sub(bundle.run.segments.iter().map(Vec::len).sum());
            outbox.send(to, PeerMessage::Bundle { bundle, purpose });
            if sequence >= part.sequences.end {
                return;
            }
        }
    }
}

/// Returns the segments that `pull` asks for. It reads the state.
pub(crate) fn build_pull_reply(
    from: ValidatorId,
    pull: ChannelPull,
    tip: Option<&CertifiedTip>,
    executor: &mut Executor,
) -> Option<Box<Bundle>> {
    ChannelProof::for_tip(tip?).build_bundle(from.shard, pull.first_sequence, usize::MAX, executor)
}

impl OutboundRelay {
    pub fn new(config: Arc<Config>) -> Self {
        let size = config.network.committee_size;
        let create_channel = |peer| Channel {
            pulls: Pulls::new(peer, size),
            served_ends: vec![0; size.0],
            pushed_received_count: 0,
        };
        let channels = config.network.shards().map(create_channel).collect();
        let routes = Routes::new(config.id.shard, size, config.network.shard_count());
        Self { commit_time: CommitTime::new(&config.tuning), routes, config, active_round: None, channels }
    }

    pub fn set_commit_time(&mut self, commit_time: CommitTime) {
        self.commit_time = commit_time;
    }

    pub fn set_active_round(&mut self, active_round: Option<Round>) {
        self.active_round = active_round;
    }

    /// Notes the eligible set in a valid bundle.
    pub fn observe_bundle(&mut self, bundle: &Bundle) {
        self.routes.observe_header(&bundle.certificate.header);
    }

    /// Returns the parts of the segments that `block` has sent, each with its destination and whether it is relayed
    /// before the certificate.
    fn plan_parts(&self, block: &ExecutedBlock, executor: &Executor) -> Vec<(ShardId, Part, bool)> {
        let protocol = executor.get_protocol();
        // A tentative block may send to a shard that it adds. The pulls deliver that later.
        let mut sent: Vec<_> =
            block.sent.iter().filter(|(peer, _)| peer.index() < self.channels.len()).collect();
        sent.sort_by_cached_key(|(_, run)| Reverse(run.segments.iter().map(Vec::len).sum::<usize>()));
        let mut parts = Vec::new();
        for (rank, sent) in sent.into_iter().enumerate() {
            for part in self.routes.plan_parts(&block.header, sent, protocol) {
                let is_early = protocol.has_early_relay
                    && rank < MAX_EARLY_CHANNELS
                    && part.size_bytes <= MAX_BUNDLE_SEGMENT_BYTES;
                parts.push((sent.0, part, is_early));
            }
        }
        parts
    }

    /// Sends the own `signature` on `block` to the recipients of its primary relayers, and the segments of which this
    /// validator is the primary.
    pub fn push_signed_block(
        &self,
        block: &ExecutedBlock,
        signature: BlockSignature,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) {
        let certificate = &Certificate {
            header: block.header.clone(),
            descendants: Vec::new(),
            signers: ValidatorSet::default(),
            signatures: Vec::new(),
        };
        let proof = ChannelProof { certificate, states: &block.channel_states, tree: &block.channel_tree };
        for (shard, part, _) in self.plan_parts(block, executor).iter().filter(|(.., is_early)| *is_early) {
            let to = ValidatorId { shard: *shard, index: part.primary };
            outbox.send(to, PeerMessage::BundleSignature(signature));
            if part.primary == self.config.id.index {
                proof.push_part(to, part, BundlePurpose::Uncertified, executor, outbox);
            }
        }
    }

    /// Pushes the segments of `block` for which this validator is a relayer. `is_pushed` tells whether
    /// [`Self::push_signed_block`] has had the block.
    pub fn push_certified_block(
        &mut self,
        (block, certificate): (&ExecutedBlock, &Certificate),
        is_pushed: bool,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) {
        let proof = ChannelProof { certificate, states: &block.channel_states, tree: &block.channel_tree };
        let index = self.config.id.index;
        for (shard, part, is_early) in self.plan_parts(block, executor) {
            let to = ValidatorId { shard, index };
            if part.backup == index {
                proof.push_part(to, &part, BundlePurpose::Backup, executor, outbox);
            } else if part.primary == index && !(is_early && is_pushed) {
                proof.push_part(to, &part, BundlePurpose::Primary, executor, outbox);
            }
        }
        self.push_acknowledgements(block, proof, executor, outbox);
    }

    /// Acknowledges the segments that `block` has executed to the shards that it sends nothing, since their windows wait for
    /// that. The next block repairs a lost acknowledgement, or else a pull.
    fn push_acknowledgements(
        &mut self,
        block: &ExecutedBlock,
        proof: ChannelProof<'_>,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) {
        let index = self.config.id.index;
        for shard in self.config.list_other_shards() {
            let Some(state) = block.channel_states.get(shard.index()) else { continue };
            let pushed_count = &mut self.channels[shard.index()].pushed_received_count;
            if std::mem::replace(pushed_count, state.received_count) < state.received_count
                && block.sent.iter().all(|(destination, _)| *destination != shard)
                && self.routes.choose_acknowledger(&block.header, shard) == Some(index)
                && let Some(bundle) =
                    allow_blocking_reads(|| proof.build_bundle(shard, state.sent_count, 0, executor))
            {
                outbox.send(
                    ValidatorId { shard, index },
                    PeerMessage::Bundle { bundle, purpose: BundlePurpose::Primary },
                );
            }
        }
    }

    /// `bundle` is the result of [`build_pull_reply`].
    pub fn handle_pull(
        &mut self,
        from: ValidatorId,
        pull: ChannelPull,
        bundle: Option<Box<Bundle>>,
        executor: &Executor,
        outbox: &mut Outbox,
    ) -> Cost {
        let channel = &mut self.channels[from.shard.index()];
        let (mut work, mut is_repeated) = (cost::MESSAGE, true);
        if let Some(bundle) = bundle
            && (!bundle.run.segments.is_empty() || bundle.state.received_count > pull.acknowledged_count)
        {
            if !bundle.run.segments.is_empty() {
                let served_end = &mut channel.served_ends[from.index.index()];
                is_repeated = bundle.run.first_sequence < *served_end;
                *served_end = bundle.run.end_sequence().max(*served_end);
            }
            let reply = PeerMessage::Bundle { bundle, purpose: BundlePurpose::Repair };
            work += cost::estimate_message(&reply);
            outbox.send(from, reply);
        }
        let progress = executor.get_channel_progress(from.shard);
        if !pull.is_reply && pull.sent_count > progress.next_missing {
            channel.pulls.request_offered(from.index, &progress, self.active_round, outbox);
        }
        if is_repeated { REPEATED_PULL_FACTOR * work } else { work }
    }

    /// Returns whether `from` owes a reply to a pull, and counts that reply as received.
    pub fn claim_reply(&mut self, from: ValidatorId) -> bool {
        self.channels[from.shard.index()].pulls.claim_reply(from.index)
    }

    /// Continues with the sender of `bundle` if it has many more segments than that reply to a pull.
    pub fn continue_pull(
        &mut self,
        from: ValidatorId,
        bundle: &Bundle,
        executor: &Executor,
        outbox: &mut Outbox,
    ) {
        if !bundle.run.segments.is_empty() && bundle.run.later_digests.len() > MAX_PUSHED_BUNDLES {
            let progress = executor.get_channel_progress(from.shard);
            let pulls = &mut self.channels[from.shard.index()].pulls;
            pulls.continue_from(from.index, bundle.run.end_sequence(), &progress, outbox);
        }
    }

    /// Continues, restarts or cancels the pulls from `peer` after execution changed its progress.
    pub fn update_progress(
        &mut self,
        peer: ShardId,
        progress: &ChannelProgress,
        eligible: ValidatorSet,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        let rank =
            self.routes.compute_rank(self.config.id.index, peer, eligible, progress.received_count) as u64;
        let pulls = &mut self.channels[peer.index()].pulls;
        pulls.send_continuations(progress, outbox);
        pulls.update_timers(progress, rank, self.commit_time, self.active_round, now);
    }

    pub fn poll(&mut self, executor: &Executor, outbox: &mut Outbox, now: Micros) {
        let size = self.config.network.committee_size.0;
        // At least one microsecond, so that a zero timeout cannot repeat without time passing.
        let retry_at =
            now.saturating_add(self.commit_time.get_turn_delay().saturating_mul(size as u64).max(1));
        for (peer, channel) in self.config.network.shards().zip(&mut self.channels) {
            let get_progress = || executor.get_channel_progress(peer);
            channel.pulls.poll(
                self.config.id.index,
                get_progress,
                self.active_round,
                outbox,
                (now, retry_at),
            );
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.channels.iter().filter_map(|channel| channel.pulls.next_deadline()).min()
    }
}
