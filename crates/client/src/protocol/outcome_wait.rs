//! Decides whether the outcome of a saved request, whose id the counterparty has pruned, still returns to the sender.

use std::collections::{BTreeMap, VecDeque};

use mojave_types::{
    AccountId, Answer, BucketId, ControlView, Epoch, Micros, MovePhase, Query, Refusal, RequestKey,
    SegmentCounts, ShardId,
};

use super::context::Context;
use super::procedures::{Continuation, POLL_INTERVAL, finish, read_record};
use super::reads::Target;
use super::submissions::Submission;
use crate::{CallId, ClientError, ClientEvent, ReadResult, RequestRecord};

#[derive(Clone, Copy)]
enum WaitStep {
    /// Waits until the shard has executed every segment that the previous steps found queued for it, and all
    /// receipts of a restore.
    AwaitSegments(ShardId),
    /// Ends the call if the sender's record is final, or if no step follows.
    ReadRecord,
    /// Waits until no message is parked for either bucket, and adds the steps for the current epoch.
    ReadControl,
    /// Restarts the wait if the shard is in another epoch.
    CheckHeader(ShardId, Epoch),
}

use WaitStep::{AwaitSegments, CheckHeader, ReadControl, ReadRecord};

pub struct OutcomeWait {
    key: RequestKey,
    /// Those of the sender and the counterparty.
    buckets: [BucketId; 2],
    /// False for a look-up.
    needs_proof: bool,
    /// The first is in progress.
    steps: VecDeque<WaitStep>,
    /// The newest answer of each shard.
    segment_counts: BTreeMap<ShardId, Vec<SegmentCounts>>,
}

impl OutcomeWait {
    /// The direct channels come first, so that an outcome on them needs no other shard.
    pub fn new(key: RequestKey, counterparty: AccountId, needs_proof: bool, context: &Context) -> Self {
        let buckets = [key.account.bucket(), counterparty.bucket()];
        let [sender, counterparty] = buckets.map(|bucket| AwaitSegments(context.routes.get_owner(bucket)));
        let steps = [sender, counterparty, sender, ReadRecord, ReadControl].into();
        Self { key, buckets, needs_proof, steps, segment_counts: BTreeMap::new() }
    }

    pub fn start_read(&self, delay: Micros) -> Continuation {
        let (query, target) = match self.steps.front() {
            Some(AwaitSegments(shard)) => (Query::SEGMENT_COUNTS, Target::Shard(*shard)),
            Some(CheckHeader(shard, _)) => (Query::Header, Target::Shard(*shard)),
            Some(ReadControl) => (Query::Control, Target::Owner),
            Some(ReadRecord) | None => return read_record(self.key, self.key.account, delay),
        };
        Continuation::Read { query, target, delay }
    }

    fn restart_steps(&mut self) -> Continuation {
        self.steps = [ReadRecord, ReadControl].into();
        self.start_read(POLL_INTERVAL)
    }

    /// Any shard may be a former owner that must forward the receipt or the outcome.
    ///
    /// The first pass starts at the control shard, so each shard reports its counts in the epoch of `view`. After the second
    /// pass no message of an earlier epoch is in transit, so each is addressed to the owner in `view`. The last shard has
    /// then also executed the marker of any later epoch that another shard has used.
    fn handle_control_view(&mut self, view: &ControlView, context: &Context) -> Continuation {
        let mut switched_moves = view.moves.iter().filter(|status| status.phase == MovePhase::Switched);
        if switched_moves.any(|status| self.buckets.contains(&status.route.bucket)) {
            return self.restart_steps();
        }
        // The routing table has adopted the ownership of `view`, or a later one that `CheckHeader` detects.
        let [sender, counterparty] = self.buckets.map(|bucket| context.routes.get_owner(bucket));
        let (network, epoch) = (&context.network, view.ownership.epoch);
        // A restore resets the counts.
        self.segment_counts.clear();
        self.steps = network.live_shards().chain(network.live_shards()).map(AwaitSegments).collect();
        self.steps.extend([CheckHeader(counterparty, epoch), AwaitSegments(counterparty)]);
        self.steps.extend([AwaitSegments(sender), CheckHeader(sender, epoch), ReadRecord]);
        self.start_read(0)
    }

    pub fn handle_read(
        &mut self,
        call: CallId,
        started_at: Micros,
        result: Result<ReadResult, ClientError>,
        context: &mut Context,
    ) -> Continuation {
        let error = match (self.steps.pop_front(), result.map(|read| (read.shard, read.answer))) {
            (_, Ok((shard, Answer::SegmentCounts(counts)))) => {
                self.segment_counts.remove(&shard);
                let is_behind = self.segment_counts.iter().any(|(source, source_counts)| {
                    let get_counts = |counts: &[_], peer: ShardId| -> mojave_types::SegmentCounts {
                        counts.get(peer.index()).copied().unwrap_or_default()
                    };
                    get_counts(&counts, *source).executed_count
                        < get_counts(source_counts, shard).queued_count
                });
                if is_behind || counts[shard.index()].queued_count > 0 {
                    self.steps.push_front(AwaitSegments(shard));
                    return self.start_read(POLL_INTERVAL);
                }
                self.segment_counts.insert(shard, counts);
                return self.start_read(0);
            }
            // A protocol without the query returns no outcomes.
            (Some(AwaitSegments(_)), Err(ClientError::Refused(Refusal::Malformed))) => {
                self.steps = [ReadRecord].into();
                return self.start_read(0);
            }
            (_, Ok((_, Answer::Control(view)))) => return self.handle_control_view(&view, context),
            (Some(CheckHeader(_, epoch)), Ok((_, Answer::Header(header)))) => {
                return if header.epoch == epoch { self.start_read(0) } else { self.restart_steps() };
            }
            (_, Ok((shard, Answer::Record(Some(record))))) if record.status.is_final() => {
                return if self.needs_proof {
                    let submission =
                        Submission::watch(call, self.key, record.digest, None, started_at, context);
                    Continuation::Watch(Box::new(submission))
                } else {
                    let found = RequestRecord { account: self.key.account, shard, record };
                    finish(ClientEvent::LookedUp { call, result: Ok(Some(found)) })
                };
            }
            // A restore has discarded the request, so a resend executes it.
            (_, Ok((_, Answer::Record(None)))) => match self.needs_proof {
                true => ClientError::Timeout { last_refusal: None },
                false => return finish(ClientEvent::LookedUp { call, result: Ok(None) }),
            },
            (_, Ok(_)) if !self.steps.is_empty() => return self.start_read(0),
            (_, Ok(_)) => ClientError::Refused(Refusal::OutcomeUnknown),
            (_, Err(error)) => error,
        };
        finish(match self.needs_proof {
            true => ClientEvent::Finished { call, result: Err(error) },
            false => ClientEvent::LookedUp { call, result: Err(error) },
        })
    }
}
