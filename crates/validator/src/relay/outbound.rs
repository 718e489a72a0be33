//! Sends this shard's certified segments to other shards, and repairs channels that have stalled.
//!
//! Two validators push each new segment, each to the validator with its own index on the destination. Pushes only
//! make the common case fast. Liveness comes from pulls: while a channel has a gap or unacknowledged segments,
//! every validator in turn exchanges its progress with every validator of the other shard in turn.
//!
//! A busy shard asks for segments only after some rounds without a new one. If its rounds are slow, the segments are
//! probably waiting on a full link or in a vertex, and copies would slow it further. See `journal/congestion.md`.

use std::sync::Arc;

use mojave_execution::{ChannelProgress, Executor};
use mojave_types::{
    Bundle, MAX_BUNDLE_SEGMENT_BYTES, Micros, RateLimiters, Round, ShardId, ValidatorId, ValidatorIndex,
    ValidatorSet,
};

use crate::chain::CertifiedTip;
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::message::{BundlePurpose, ChannelPull, PeerMessage};
use crate::outbox::Outbox;

/// The most bundles that one block pushes to one shard. The destination pulls the rest.
const MAX_PUSHED_BUNDLES: usize = 6;
/// The rounds without a new segment after which the first validator in turn may ask for segments.
const MIN_STALLED_ROUNDS: u64 = 4;
/// Per peer.
const MAX_PULLS_PER_S: u64 = 200;
/// As `ChannelPull::first_sequence`, it asks for an acknowledgement alone.
const NO_SEGMENTS: u64 = u64::MAX;

/// A counter that should advance, and the pull that is due if it does not.
#[derive(Clone, Copy)]
struct Stall {
    count: u64,
    pull_at: Micros,
}

#[derive(Clone)]
struct Channel {
    /// The other shard's reliable validators, from its newest executed bundle.
    eligible: ValidatorSet,
    unacknowledged: Option<Stall>,
    gap: Option<Stall>,
    /// The pulls since either counter last advanced.
    attempt_count: usize,
    /// A validator that has more segments, and the first of them, to pull once the window has room.
    continuation: Option<(ValidatorIndex, u64)>,
    /// The first missing segment, and the round from which this validator may ask for it.
    next_request: (u64, Round),
}

impl Channel {
    /// Returns whether a pull may ask for segments now, and then leaves the next rounds to the other validators.
    fn claim_request(&mut self, active_round: Option<Round>, committee_size: usize) -> bool {
        let Some(round) = active_round else { return true };
        let is_allowed = round >= self.next_request.1;
        if is_allowed {
            self.next_request.1 = round + committee_size as u64;
        }
        is_allowed
    }
}

pub(crate) struct OutboundRelay {
    config: Arc<Config>,
    commit_time: CommitTime,
    /// The current round, or `None` while consensus is idle.
    active_round: Option<Round>,
    /// Indexed by shard.
    channels: Vec<Channel>,
    pull_limiters: RateLimiters<ValidatorId>,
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

fn build_pull(progress: &ChannelProgress, first_sequence: u64, is_reply: bool) -> PeerMessage {
    let ChannelProgress { sent_count, acknowledged_count, .. } = *progress;
    PeerMessage::ChannelPull(ChannelPull { first_sequence, sent_count, acknowledged_count, is_reply })
}

impl OutboundRelay {
    pub fn new(config: Arc<Config>) -> Self {
        let eligible = config.network.committee_size.members();
        let channel = Channel {
            eligible,
            unacknowledged: None,
            gap: None,
            attempt_count: 0,
            continuation: None,
            next_request: (0, Round(0)),
        };
        let channels = vec![channel; config.network.shard_count()];
        Self {
            commit_time: CommitTime::new(&config.tuning),
            config,
            active_round: None,
            channels,
            pull_limiters: RateLimiters::new(MAX_PULLS_PER_S, MAX_PULLS_PER_S / 2),
        }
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
        now: Micros,
    ) {
        if !self.pull_limiters.try_spend(from, 1, now) {
            return;
        }
        if let Some(bundle) = tip.and_then(|tip| build_bundle(tip, from.shard, pull.first_sequence, executor))
            && (!bundle.run.segments.is_empty() || bundle.state.received_count > pull.acknowledged_count)
        {
            outbox.send(from, PeerMessage::Bundle { bundle, purpose: BundlePurpose::Repair });
        }
        let progress = executor.get_channel_progress(from.shard);
        if !pull.is_reply
            && pull.sent_count > progress.next_missing
            && self.channels[from.shard.index()]
                .claim_request(self.active_round, self.config.network.committee_size.0)
        {
            outbox.send(from, build_pull(&progress, progress.next_missing, true));
        }
    }

    /// Continues with the sender of `bundle` if it answered a pull and has more segments.
    pub fn continue_pull(
        &mut self,
        from: ValidatorId,
        bundle: &Bundle,
        executor: &Executor,
        outbox: &mut Outbox,
    ) {
        let channel = &mut self.channels[from.shard.index()];
        let has_more = !bundle.run.segments.is_empty() && !bundle.run.later_digests.is_empty();
        if has_more && bundle.run.later_digests.len() > MAX_PUSHED_BUNDLES {
            channel.continuation = Some((from.index, bundle.run.end_sequence()));
            self.send_continuation(from.shard, &executor.get_channel_progress(from.shard), outbox);
        }
    }

    fn send_continuation(&mut self, peer: ShardId, progress: &ChannelProgress, outbox: &mut Outbox) {
        let continuation = &mut self.channels[peer.index()].continuation;
        if let Some((index, sequence)) = continuation.take_if(|(_, sequence)| *sequence < progress.window_end)
        {
            outbox.send(
                ValidatorId { shard: peer, index },
                build_pull(progress, sequence.max(progress.next_missing), true),
            );
        }
    }

    /// Restarts or cancels the pull timers of `peer` after execution changed its progress.
    pub fn update_progress(
        &mut self,
        peer: ShardId,
        progress: &ChannelProgress,
        eligible: ValidatorSet,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        self.send_continuation(peer, progress, outbox);
        let rank = self.get_rank(peer, eligible, progress.received_count) as u64;
        let turn_delay = self.commit_time.get_turn_delay().saturating_mul(rank);
        let channel = &mut self.channels[peer.index()];
        if channel.next_request.0 != progress.next_missing {
            let round = self.active_round.map_or(Round(0), |round| round + MIN_STALLED_ROUNDS + rank);
            channel.next_request = (progress.next_missing, round);
        }
        let timers = [
            (
                &mut channel.unacknowledged,
                progress.acknowledged_count < progress.sent_count,
                progress.acknowledged_count,
                self.commit_time.get_acknowledgement_timeout(),
            ),
            (
                &mut channel.gap,
                progress.has_gap,
                progress.next_missing,
                self.commit_time.get_execution_timeout(),
            ),
        ];
        for (stall, is_waiting, count, timeout) in timers {
            if stall.is_some_and(|stall| stall.count != count || !is_waiting) {
                *stall = None;
                channel.attempt_count = 0;
            }
            if is_waiting && stall.is_none() {
                *stall =
                    Some(Stall { count, pull_at: now.saturating_add(timeout).saturating_add(turn_delay) });
            }
        }
    }

    pub fn poll(&mut self, executor: &Executor, outbox: &mut Outbox, now: Micros) {
        let size = self.config.network.committee_size.0;
        // At least one microsecond, so that a zero timeout cannot repeat without time passing.
        let retry_at =
            now.saturating_add(self.commit_time.get_turn_delay().saturating_mul(size as u64).max(1));
        for (peer, channel) in self.config.network.shards().zip(&mut self.channels) {
            let stalls = [&mut channel.unacknowledged, &mut channel.gap].into_iter().flatten();
            let due_count =
                stalls.filter(|stall| stall.pull_at <= now).map(|stall| stall.pull_at = retry_at).count();
            if due_count > 0 {
                let index =
                    ValidatorIndex(((self.config.id.index.index() + channel.attempt_count) % size) as u8);
                channel.attempt_count += 1;
                let progress = executor.get_channel_progress(peer);
                let may_request = channel.claim_request(self.active_round, size);
                let first_sequence = if may_request { progress.next_missing } else { NO_SEGMENTS };
                outbox.send(ValidatorId { shard: peer, index }, build_pull(&progress, first_sequence, false));
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let stalls = self.channels.iter().flat_map(|channel| [channel.unacknowledged, channel.gap]);
        stalls.flatten().map(|stall| stall.pull_at).min()
    }
}
