//! The pulls that this validator sends to the validators of one other shard.
//!
//! A busy shard asks for segments only after some rounds without a new one. If its rounds are slow, the segments are
//! probably waiting on a full link or in a vertex, and copies would slow it further. See
//! `journal/decisions/congestion.md`.
//!
//! Whatever a validator of the other shard can change is kept per validator, so that f of them cannot use it up.

use mojave_execution::ChannelProgress;
use mojave_types::{CommitteeSize, Micros, Round, ShardId, ValidatorId, ValidatorIndex, ValidatorSet};

use crate::commit_time::CommitTime;
use crate::message::{ChannelPull, PeerMessage};
use crate::outbox::Outbox;

/// The rounds without a new segment after which the first validator in turn may ask for segments.
const MIN_STALLED_ROUNDS: u64 = 4;
/// The most replies that one validator may have outstanding.
const MAX_EXPECTED_REPLIES: u8 = 4;
/// As `ChannelPull::first_sequence`, it asks for an acknowledgement alone.
const NO_SEGMENTS: u64 = u64::MAX;

/// A counter that should advance, and the pull that is due if it does not.
#[derive(Clone, Copy)]
struct Stall {
    count: u64,
    pull_at: Micros,
}

#[derive(Clone, Default)]
struct Source {
    expected_reply_count: u8,
    /// The first of its further segments, to pull once the window has room.
    continuation: Option<u64>,
}

pub(super) struct Pulls {
    peer: ShardId,
    size: CommitteeSize,
    unacknowledged: Option<Stall>,
    gap: Option<Stall>,
    /// The pulls since either counter last advanced.
    attempt_count: usize,
    next_missing: u64,
    /// The first of n rounds in which this validator may ask f+1 validators for `next_missing`, and those it has asked.
    allowance: (Round, ValidatorSet),
    /// Indexed by the validators of `peer`.
    sources: Vec<Source>,
}

impl Pulls {
    pub fn new(peer: ShardId, size: CommitteeSize) -> Self {
        Self {
            peer,
            size,
            unacknowledged: None,
            gap: None,
            attempt_count: 0,
            next_missing: 0,
            allowance: Default::default(),
            sources: vec![Source::default(); size.0],
        }
    }

    /// Returns whether a pull may ask `source` for segments. `active_round` is `None` while consensus is idle.
    fn claim_request(&mut self, source: ValidatorIndex, active_round: Option<Round>) -> bool {
        let Some(round) = active_round else { return true };
        if round >= self.allowance.0 + self.size.0 as u64 {
            self.allowance = (round, ValidatorSet::default());
        }
        let (first_round, asked) = &mut self.allowance;
        round >= *first_round && asked.len() < self.size.weak_quorum() && asked.insert(source)
    }

    /// Returns whether `source` owes a reply to a pull, and counts that reply as received.
    pub fn claim_reply(&mut self, source: ValidatorIndex) -> bool {
        let count = &mut self.sources[source.index()].expected_reply_count;
        std::mem::replace(count, count.saturating_sub(1)) > 0
    }

    fn send_pull(
        &mut self,
        index: ValidatorIndex,
        (first_sequence, is_reply): (u64, bool),
        progress: &ChannelProgress,
        outbox: &mut Outbox,
    ) {
        let count = &mut self.sources[index.index()].expected_reply_count;
        *count = MAX_EXPECTED_REPLIES.min(*count + 1);
        let ChannelProgress { sent_count, acknowledged_count, .. } = *progress;
        let pull = ChannelPull { first_sequence, sent_count, acknowledged_count, is_reply };
        outbox.send(ValidatorId { shard: self.peer, index }, PeerMessage::ChannelPull(pull));
    }

    /// Asks `source` for the missing segments, which it claims to have.
    pub fn request_offered(
        &mut self,
        source: ValidatorIndex,
        progress: &ChannelProgress,
        active_round: Option<Round>,
        outbox: &mut Outbox,
    ) {
        if self.claim_request(source, active_round) {
            self.send_pull(source, (progress.next_missing, true), progress, outbox);
        }
    }

    /// Asks `source` for its segments from `sequence`, as soon as the window has room for them.
    pub fn continue_from(
        &mut self,
        source: ValidatorIndex,
        sequence: u64,
        progress: &ChannelProgress,
        outbox: &mut Outbox,
    ) {
        self.sources[source.index()].continuation = Some(sequence);
        self.send_continuations(progress, outbox);
    }

    pub fn send_continuations(&mut self, progress: &ChannelProgress, outbox: &mut Outbox) {
        for index in self.size.members().iter() {
            let continuation = &mut self.sources[index.index()].continuation;
            if let Some(sequence) = continuation.take_if(|sequence| *sequence < progress.window_end) {
                self.send_pull(index, (sequence.max(progress.next_missing), true), progress, outbox);
            }
        }
    }

    /// Restarts or cancels the timers after execution. `rank` validators have their turn before this one.
    pub fn update_timers(
        &mut self,
        progress: &ChannelProgress,
        rank: u64,
        commit_time: CommitTime,
        active_round: Option<Round>,
        now: Micros,
    ) {
        if std::mem::replace(&mut self.next_missing, progress.next_missing) != progress.next_missing {
            let first_round = active_round.map_or(Round(0), |round| round + MIN_STALLED_ROUNDS + rank);
            self.allowance = (first_round, ValidatorSet::default());
        }
        let turn_delay = commit_time.get_turn_delay().saturating_mul(rank);
        let timers = [
            (
                &mut self.unacknowledged,
                progress.acknowledged_count < progress.sent_count,
                progress.acknowledged_count,
                commit_time.get_acknowledgement_timeout(),
            ),
            (&mut self.gap, progress.has_gap, progress.next_missing, commit_time.get_execution_timeout()),
        ];
        for (stall, is_waiting, count, timeout) in timers {
            if stall.is_some_and(|stall| stall.count != count || !is_waiting) {
                *stall = None;
                self.attempt_count = 0;
            }
            if is_waiting && stall.is_none() {
                *stall =
                    Some(Stall { count, pull_at: now.saturating_add(timeout).saturating_add(turn_delay) });
            }
        }
    }

    /// If a timer is due, restarts it for `retry_at` and pulls from the next validator after `own_index` in turn.
    pub fn poll(
        &mut self,
        own_index: ValidatorIndex,
        get_progress: impl FnOnce() -> ChannelProgress,
        active_round: Option<Round>,
        outbox: &mut Outbox,
        (now, retry_at): (Micros, Micros),
    ) {
        let stalls = [&mut self.unacknowledged, &mut self.gap].into_iter().flatten();
        if stalls.filter(|stall| stall.pull_at <= now).map(|stall| stall.pull_at = retry_at).count() == 0 {
            return;
        }
        let index = ValidatorIndex(((own_index.index() + self.attempt_count) % self.size.0) as u8);
        self.attempt_count += 1;
        let progress = get_progress();
        let first_sequence =
            if self.claim_request(index, active_round) { progress.next_missing } else { NO_SEGMENTS };
        self.send_pull(index, (first_sequence, false), &progress, outbox);
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        [self.unacknowledged, self.gap].into_iter().flatten().map(|stall| stall.pull_at).min()
    }
}
