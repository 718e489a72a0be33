//! One `Read` message: many queries at one height, asked of as few validators as can yield f+1 matches.

use mojave_types::{
    Answer, ClientMessage, Height, Micros, Network, Query, ShardId, ValidatorId, ValidatorIndex, ValidatorSet,
};

use super::series::AnswerSeries;
use crate::CallId;
use crate::protocol::context::Context;
use crate::protocol::timers::Timer;

pub struct Batch {
    pub id: u64,
    pub shard: ShardId,
    pub height: Height,
    /// The probe that found `height`, unless the caller chose it.
    pub probe: Option<u64>,
    pub reads: Vec<CallId>,
    pub queries: Vec<Query>,
    pub preferred: ValidatorSet,
    pub progress: Progress,
    /// If it is set, the message is a `ReadFrom`, and all validators are asked at once.
    pub series: Option<AnswerSeries>,
}

#[derive(Default)]
pub struct Progress {
    pub due_at: Micros,
    has_timed_out: bool,
    /// The validators that no longer have the height.
    pub unavailable: ValidatorSet,
    sent_at: Micros,
    pub asked: ValidatorSet,
    /// The validators that were asked and have neither replied nor failed.
    awaited: ValidatorSet,
    /// Each distinct list of answers, with the validators that sent it.
    votes: Vec<(Vec<Answer>, ValidatorSet)>,
}

impl Batch {
    pub fn start(&mut self, timeout_count: u8, context: &mut Context) {
        self.progress.sent_at = context.now;
        if self.series.is_some() {
            let members = context.network.committee_size.members();
            (self.progress.asked, self.progress.awaited) = (members, members);
            self.send(members, context);
            return self.start_timer(timeout_count, context);
        }
        self.ask_enough(context);
        let health = &mut context.shards[self.shard.index()].read_health;
        if let Some(suspect) = health.start_test(self.id, self.progress.asked, context.now) {
            self.send(ValidatorSet::from_iter([suspect]), context);
        }
        self.start_timer(timeout_count, context);
    }

    fn start_timer(&mut self, timeout_count: u8, context: &mut Context) {
        let timeout =
            context.shards[self.shard.index()].read_latency.get_timeout(&context.config, timeout_count);
        self.progress.due_at = context.compute_resend_time(self.shard, timeout, 1);
        context.timers.schedule(self.progress.due_at, Timer::ReadBatch(self.id));
    }

    pub fn send(&self, validators: ValidatorSet, context: &mut Context) {
        if validators.is_empty() {
            return;
        }
        let (id, height, queries) = (self.id, self.height, self.queries.clone());
        let message = match self.series {
            Some(AnswerSeries { height_count, .. }) => {
                ClientMessage::ReadFrom { id, min_height: height, height_count, queries }
            }
            None => ClientMessage::Read { id, height, queries },
        };
        context.send_to_members(self.shard, validators, &message);
    }

    /// Asks further validators until those awaited can complete f+1 matches. Returns whether they can.
    pub fn ask_enough(&mut self, context: &mut Context) -> bool {
        let progress = &mut self.progress;
        let match_count = progress.votes.iter().map(|(_, voters)| voters.len()).max().unwrap_or(0);
        let missing_count = context.network.committee_size.weak_quorum().saturating_sub(match_count);
        let health = &mut context.shards[self.shard.index()].read_health;
        let mut added = ValidatorSet::default();
        while progress.awaited.len() < missing_count {
            let Some(validator) = health.choose(self.preferred, progress.asked) else { break };
            progress.asked.insert(validator);
            progress.awaited.insert(validator);
            added.insert(validator);
        }
        self.send(added, context);
        self.progress.awaited.len() >= missing_count
    }

    /// Asks all remaining validators, and from the second timeout on the silent ones again. Those become suspects if
    /// another has answered. Returns false if only faulty validators may be left to answer.
    pub fn handle_timeout(&mut self, timeout_count: u8, context: &mut Context) -> bool {
        if let Some(series) = &mut self.series {
            series.handle_timeout(context.network.committee_size);
            self.start(timeout_count, context);
            return true;
        }
        if self.progress.has_timed_out {
            if self.progress.awaited.len() <= context.network.committee_size.max_faulty() {
                return false;
            }
            self.send(self.progress.awaited, context);
        }
        let progress = &mut self.progress;
        if !progress.votes.is_empty() {
            for validator in progress.awaited.iter() {
                context.shards[self.shard.index()].read_health.suspect(validator, context.now);
            }
        }
        let added = ValidatorSet(context.network.committee_size.members().0 & !progress.asked.0);
        progress.asked.0 |= added.0;
        progress.awaited.0 |= added.0;
        progress.has_timed_out = true;
        self.send(added, context);
        self.start_timer(timeout_count, context);
        true
    }

    /// Returns whether `answers` are about the queries, as far as their contents show. A discarded header is no answer.
    pub fn is_answered_by(&self, answers: &[Answer], network: &Network) -> bool {
        let is_match = |(query, answer): (&Query, &Answer)| match (query, answer) {
            (&Query::INHERITED_TIMES, Answer::InheritedTimes { .. }) => true,
            (&Query::GOVERNANCE, _) => matches!(answer, Answer::Governance(_)),
            (&Query::SEGMENT_COUNTS, Answer::SegmentCounts(counts)) => {
                counts.len() >= network.genesis.committees.len()
            }
            (&Query::BOOKS, Answer::Books(books)) => {
                books.channels.len() >= network.genesis.committees.len()
                    && books.header.shard == self.shard
                    && !network.is_discarded(&books.header)
            }
            (&Query::BUCKET_TOTALS, Answer::BucketTotals { .. }) => true,
            (Query::Ticket { ticket, .. }, Answer::Ticket(found)) => {
                found.is_none_or(|found| found.id == *ticket)
            }
            (Query::Accounts { bucket, .. }, Answer::Accounts { accounts, .. }) => {
                accounts.iter().all(|(id, _)| id.bucket() == *bucket)
            }
            (Query::Header, Answer::Header(header)) => {
                header.shard == self.shard && !network.is_discarded(header)
            }
            (_, Answer::Refused(_)) => true,
            (Query::Account(_), _) => matches!(answer, Answer::Account(_)),
            (Query::Record { .. }, _) => matches!(answer, Answer::Record(_)),
            (Query::Tickets { .. }, _) => matches!(answer, Answer::Tickets(_)),
            (Query::Event(_), _) => matches!(answer, Answer::Event(_)),
            (Query::UnsoldSeats { .. }, _) => matches!(answer, Answer::UnsoldSeats(_)),
            (Query::PayoutBatch { .. }, _) => matches!(answer, Answer::PayoutBatch { .. }),
            (Query::Sale(_), _) => matches!(answer, Answer::Sale(_)),
            (Query::ReferenceClaim { .. }, _) => matches!(answer, Answer::ReferenceClaim(_)),
            (Query::ClaimedOperation { .. }, _) => matches!(answer, Answer::ClaimedOperation(_)),
            (Query::Draw { .. }, _) => matches!(answer, Answer::Draw { .. }),
            (Query::AccountControls(_), _) => matches!(answer, Answer::AccountControls(_)),
            (Query::OrderLimits(_), _) => matches!(answer, Answer::OrderLimits(_)),
            (Query::Buyer { .. }, _) => matches!(answer, Answer::Buyer(_)),
            (Query::SeatMap { .. }, _) => matches!(answer, Answer::SeatMap(_)),
            (Query::Availability { .. }, _) => matches!(answer, Answer::Availability(_)),
            (Query::Reserves(_), _) => matches!(answer, Answer::Reserves(_)),
            (Query::SegmentValue { .. }, _) => matches!(answer, Answer::SegmentValue { .. }),
            (Query::Demand { .. }, _) => matches!(answer, Answer::Demand(_)),
            (Query::NextEvent(_), _) => matches!(answer, Answer::NextEvent(_)),
            (Query::Ownership, _) => matches!(answer, Answer::Ownership(_)),
            (Query::Control, _) => matches!(answer, Answer::Control(_)),
            (Query::Ticket { .. } | Query::Accounts { .. } | Query::Header, _) => false,
        };
        answers.len() == self.queries.len() && self.queries.iter().zip(answers).all(is_match)
    }

    /// Stops waiting for `validator`. Returns whether it was awaited.
    pub fn stop_waiting(&mut self, validator: ValidatorIndex) -> bool {
        let was_awaited = self.progress.awaited.contains(validator);
        self.progress.awaited.remove(validator);
        was_awaited
    }

    /// Adds the answers of a validator that was awaited. Returns them once f+1 validators agree.
    pub fn add_answers(
        &mut self,
        validator: ValidatorIndex,
        answers: Vec<Answer>,
        context: &mut Context,
    ) -> Option<Vec<Answer>> {
        let Progress { votes, sent_at, has_timed_out, .. } = &mut self.progress;
        let index = votes.iter().position(|(other, _)| *other == answers).unwrap_or_else(|| {
            votes.push((answers, ValidatorSet::default()));
            votes.len() - 1
        });
        votes[index].1.insert(validator);
        if votes[index].1.len() < context.network.committee_size.weak_quorum() {
            return None;
        }
        let (answers, voters) = votes.swap_remove(index);
        let state = &mut context.shards[self.shard.index()];
        if !*has_timed_out || state.read_health.list_answered_since(*sent_at).is_empty() {
            state.read_latency.record_bounded(context.now.saturating_sub(*sent_at), &context.config);
        }
        for voter in voters.iter() {
            state.read_health.record_answer(voter, *sent_at, context.now);
        }
        for index in votes.iter().flat_map(|(_, dissenters)| dissenters.iter()) {
            context.report_invalid_reply(ValidatorId { shard: self.shard, index });
        }
        Some(answers)
    }
}
