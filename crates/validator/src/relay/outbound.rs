//! Sends this shard's certified segments to other shards, and repairs channels that have stalled.
//!
//! Two validators push each new segment, each to the validator with its own index on the destination. Pushes only
//! make the common case fast. Liveness comes from pulls: while a channel has a gap or unacknowledged segments,
//! every validator in turn exchanges its progress with every validator of the other shard in turn.

use std::sync::Arc;

use mojave_execution::{ChannelProgress, Executor};
use mojave_types::{Bundle, MAX_BUNDLE_SEGMENT_BYTES, Micros, Round, ShardId, ValidatorId, ValidatorSet};

use super::pulls::Pulls;
use crate::chain::CertifiedTip;
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::cost::{self, Cost};
use crate::message::{BundlePurpose, ChannelPull, PeerMessage};
use crate::outbox::Outbox;

/// The most bundles that one block pushes to one shard. The destination pulls the rest.
const MAX_PUSHED_BUNDLES: usize = 6;
/// A pull for segments that its sender was given before is charged this many times its cost. An honest validator
/// repeats one only after a timeout.
const REPEATED_PULL_FACTOR: Cost = 32;

struct Channel {
    /// The other shard's reliable validators, from its newest executed bundle.
    eligible: ValidatorSet,
    pulls: Pulls,
    /// For each validator of the other shard, the end of the segments that it has pulled.
    served_ends: Vec<u64>,
}

pub(crate) struct OutboundRelay {
    config: Arc<Config>,
    commit_time: CommitTime,
    /// The current round, or `None` while consensus is idle.
    active_round: Option<Round>,
    /// Indexed by shard.
    channels: Vec<Channel>,
}

fn build_bundle(
    tip: &CertifiedTip,
    peer: ShardId,
    first_sequence: u64,
    executor: &mut Executor,
) -> Option<Box<Bundle>> {
    let state = *tip.channel_states.get(peer.index())?;
    let run =
        executor.get_segments(&state, first_sequence.min(state.sent_count), MAX_BUNDLE_SEGMENT_BYTES)?;
    let path = tip.channel_tree.build_path(peer.index());
    Some(Box::new(Bundle { certificate: tip.certificate.clone(), state, path, run }))
}

impl OutboundRelay {
    pub fn new(config: Arc<Config>) -> Self {
        let size = config.network.committee_size;
        let create_channel = |peer| Channel {
            eligible: size.members(),
            pulls: Pulls::new(peer, size),
            served_ends: vec![0; size.0],
        };
        let channels = config.network.shards().map(create_channel).collect();
        Self { commit_time: CommitTime::new(&config.tuning), config, active_round: None, channels }
    }

    pub fn set_commit_time(&mut self, commit_time: CommitTime) {
        self.commit_time = commit_time;
    }

    pub fn set_active_round(&mut self, active_round: Option<Round>) {
        self.active_round = active_round;
    }

    /// Notes the eligible set in a valid bundle.
    pub fn observe_bundle(&mut self, bundle: &Bundle) {
        self.channels[bundle.source().index()].eligible = bundle.certificate.header.eligible;
    }

    /// Returns this validator's turn in work on the channel with `peer`. Those that both shards find reliable come
    /// first, in an order that `rotation` shifts.
    fn get_rank(&self, peer: ShardId, eligible: ValidatorSet, rotation: u64) -> usize {
        let size = self.config.network.committee_size;
        // Only f+1 are eligible after a stall of the whole shard, and relaying everything would keep their links full.
        let widen = |set: ValidatorSet| if set.len() > size.weak_quorum() { set } else { size.members() };
        let common = ValidatorSet(widen(eligible).0 & widen(self.channels[peer.index()].eligible).0);
        let preferred = if common.len() >= 2 { common } else { size.members() };
        let own_index = self.config.id.index;
        match preferred.iter().position(|index| index == own_index) {
            Some(position) => {
                let shift = rotation.wrapping_add(u64::from(peer.0) + 3 * u64::from(self.config.id.shard.0));
                let position = (position + (shift % preferred.len() as u64) as usize) % preferred.len();
                // Neighbors tend to fail together, so turns alternate between the two halves of the committee.
                let half = preferred.len().div_ceil(2);
                2 * (position % half) + position / half
            }
            None => preferred.len() + own_index.index(),
        }
    }

    /// Pushes the segments from `first_sequence` that the block `tip` sent to `peer`, if it is this validator's turn.
    pub fn push_segments(
        &self,
        tip: &CertifiedTip,
        peer: ShardId,
        mut first_sequence: u64,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) {
        let header = &tip.certificate.header;
        let rank = self.get_rank(peer, header.eligible, header.height.0);
        if rank > 1 {
            return;
        }
        for _ in 0..MAX_PUSHED_BUNDLES {
            let bundle = build_bundle(tip, peer, first_sequence, executor);
            let Some(bundle) = bundle.filter(|bundle| !bundle.run.segments.is_empty()) else { return };
            first_sequence = bundle.run.end_sequence();
            let is_last = bundle.run.later_digests.is_empty();
            let to = ValidatorId { shard: peer, index: self.config.id.index };
            let purpose = if rank == 0 { BundlePurpose::Primary } else { BundlePurpose::Backup };
            outbox.send(to, PeerMessage::Bundle { bundle, purpose });
            if is_last {
                return;
            }
        }
    }

    pub fn handle_pull(
        &mut self,
        from: ValidatorId,
        pull: ChannelPull,
        tip: Option<&CertifiedTip>,
        executor: &mut Executor,
        outbox: &mut Outbox,
    ) -> Cost {
        let channel = &mut self.channels[from.shard.index()];
        let (mut work, mut is_repeated) = (cost::MESSAGE, true);
        if let Some(bundle) = tip.and_then(|tip| build_bundle(tip, from.shard, pull.first_sequence, executor))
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

    /// Continues with the sender of `bundle` if it has more segments than it pushes.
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
        let rank = self.get_rank(peer, eligible, progress.received_count) as u64;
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
