//! The client protocol, without I/O: calls, frames and time go in; frames and events come out.

#![deny(clippy::disallowed_methods)]

mod backup_watches;
mod calls;
mod certificates;
mod context;
mod follower;
mod handovers;
mod header_paths;
mod health;
mod latency;
mod liveness;
mod outcome_wait;
mod procedures;
mod queueing_delay;
mod reads;
mod reply;
mod round_trips;
mod routing;
mod send_queue;
mod send_queues;
mod submissions;
mod tentative_replies;
mod timers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use certificates::CertificateCache;
use context::Context;
use follower::Follower;
use header_paths::HeaderPathCall;
use liveness::PING_ID;
use mojave_types::archive::ArchiveReply;
use mojave_types::{
    Answer, BucketId, Height, Micros, Network, Query, Refusal, RequestId, ServerMessage, ShardId, ValidatorId,
};
use procedures::{Continuation, Procedure};
use reads::{Reads, Target};
use reply::decode_reply;
use round_trips::is_echo_id;
use submissions::{Reply, Submissions};
use tentative_replies::TentativeReplies;
use timers::Timer;

use crate::{CallId, ClientConfig, ClientCounters, ClientError, ClientEvent, IdClock, ReadResult};

/// The submissions of this many timers fit in the first-level cache.
const TIMER_BATCH_SIZE: usize = 32;
/// The timeout of a call for one validator's status, which may have to connect first.
const MIN_STATUS_TIMEOUT: Micros = 2_000_000;
const STATUS_ROUND_TRIP_COUNT: u64 = 5;
/// After a longer interval between a shard's refusals of the credential, calls await a route refresh again.
const MAX_REFUSAL_INTERVAL: Micros = 10_000_000;

/// A client of all shards. It is deterministic, given its seed.
///
/// One turn of its caller's loop is: `handle_frame` and `handle_disconnect` for each input, new calls, `poll`,
/// `next_event` until it returns `None`, `drain_frames`, and a wait until `next_deadline`.
pub struct ClientCore {
    context: Context,
    call_count: u64,
    submissions: Submissions,
    tentative_replies: TentativeReplies,
    reads: Reads,
    /// Each has one read in `reads`, under its own id, and a start time.
    procedures: BTreeMap<CallId, (Procedure, Micros)>,
    followers: BTreeMap<CallId, Follower>,
    header_path_calls: BTreeMap<CallId, HeaderPathCall>,
    /// The validator and the start time of each call. Start times ascend with the id.
    status_calls: BTreeMap<CallId, (ValidatorId, Micros)>,
    /// The validator that each call has asked for its signatures.
    addition_calls: BTreeMap<CallId, ValidatorId>,
    /// The internal read of a header for the id clock.
    ledger_time_reads: Vec<CallId>,
    /// For each shard, the deadline that `start_rerouting` has set, and the time of its last call.
    rerouting_deadlines: BTreeMap<ShardId, (Micros, Micros)>,
    /// The shards that have refused the credential at any time.
    refusing_shards: BTreeSet<ShardId>,
    /// The term of each shard on which it has acted, unless that is the first.
    term_indexes: BTreeMap<ShardId, u32>,
    /// The counts in the last request for a further page of handovers to each validator.
    handover_requests: BTreeMap<ValidatorId, Vec<u32>>,
}

impl ClientCore {
    /// `seed` must be unpredictable outside of simulations: it yields request ids and verifies signatures.
    pub fn new(network: Arc<Network>, config: ClientConfig, seed: [u8; 32]) -> Self {
        Self {
            term_indexes: network.shards().zip(network.count_handovers()).collect(),
            handover_requests: BTreeMap::new(),
            context: Context::new(network, config, seed),
            call_count: 0,
            submissions: Submissions::default(),
            tentative_replies: TentativeReplies::default(),
            reads: Reads::default(),
            procedures: BTreeMap::new(),
            followers: BTreeMap::new(),
            header_path_calls: BTreeMap::new(),
            status_calls: BTreeMap::new(),
            addition_calls: BTreeMap::new(),
            ledger_time_reads: Vec::new(),
            rerouting_deadlines: BTreeMap::new(),
            refusing_shards: BTreeSet::new(),
        }
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.context.network
    }

    /// Returns the owner of `bucket` in the routing table, which may be out of date.
    pub fn get_owner(&self, bucket: BucketId) -> ShardId {
        self.context.routes.get_owner(bucket)
    }

    pub fn id_clock(&self) -> &IdClock {
        &self.context.routes.id_clock
    }

    pub fn count_in_flight(&self) -> usize {
        let internal_count = self.context.routes.get_refreshes().len() + self.ledger_time_reads.len();
        self.submissions.len()
            + self.reads.calls.len()
            + self.followers.len()
            + self.status_calls.len()
            + self.addition_calls.len()
            + self.header_path_calls.len()
            - internal_count
    }

    /// Returns the last height for which each validator has answered the follower `call` with `BlocksUnavailable`.
    pub fn get_unavailable_heights(&self, call: CallId) -> Option<&BTreeMap<ValidatorId, Height>> {
        self.followers.get(&call).map(|follower| &follower.unavailable_heights)
    }

    /// Returns a generation beyond genesis, once f+1 validators of `shard` have sent certificates of such that do not verify.
    pub fn find_unknown_generation(&self, shard: ShardId) -> Option<usize> {
        self.context.find_unknown_generation(shard)
    }

    /// Tells a page of blocks that is arriving from a lost one. `get_read_time` returns when bytes of a validator's
    /// incomplete frame last arrived.
    pub fn observe_partial_frames(&mut self, get_read_time: impl Fn(ValidatorId) -> Option<Micros>) {
        self.followers.values_mut().for_each(|follower| follower.observe_partial_frames(&get_read_time));
    }

    /// Returns whether `call` needs an answer of `shard` next.
    pub(crate) fn is_waiting_for(&self, call: CallId, shard: ShardId) -> bool {
        self.submissions.get_awaited_shard(call, &self.context) == Some(shard)
            || self.reads.calls.get_shard(call) == Some(shard)
            || self.followers.get(&call).is_some_and(|follower| follower.shard == shard)
            || self.header_path_calls.get(&call).is_some_and(|call| call.shard == shard)
            || self.status_calls.get(&call).is_some_and(|(validator, _)| validator.shard == shard)
    }

    /// Returns whether a newer routing table could send `call` to another shard.
    pub(crate) fn is_routed(&self, call: CallId) -> bool {
        self.context.network.shard_count() > 1
            && (self.submissions.get_awaited_shard(call, &self.context).is_some()
                || self.reads.calls.is_routed(call))
    }

    /// Requests the routing table from any shard but `refusing_shard`, and sets the deadline for calls to follow it.
    ///
    /// Each refusal refreshes the table, so those in close succession share the deadline of the first.
    pub(crate) fn start_rerouting(&mut self, refusing_shard: ShardId) {
        self.context.refresh_routes(Some(refusing_shard));
        let now = self.context.now;
        let deadline = match self.rerouting_deadlines.get(&refusing_shard) {
            Some(&(deadline, refused_at))
                if now < deadline.max(refused_at).saturating_add(MAX_REFUSAL_INTERVAL) =>
            {
                deadline
            }
            _ => self.context.add_to_now(self.get_timeout() / 2),
        };
        self.rerouting_deadlines.insert(refusing_shard, (deadline, now));
    }

    pub(crate) fn get_rerouting_deadline(&self, refusing_shard: ShardId) -> Micros {
        self.rerouting_deadlines.get(&refusing_shard).map_or(0, |(deadline, _)| *deadline)
    }

    /// Once two shards have refused the credential, a routing table may never arrive.
    pub(crate) fn record_credential_refusal(&mut self, shard: ShardId) {
        self.refusing_shards.insert(shard);
        if self.refusing_shards.len() > 1 {
            self.shorten_rerouting_deadlines();
        }
    }

    fn shorten_rerouting_deadlines(&mut self) {
        let max_deadline = self.context.add_to_now(self.get_status_timeout());
        self.rerouting_deadlines
            .values_mut()
            .for_each(|(deadline, _)| *deadline = max_deadline.min(*deadline));
    }

    /// Resends `call` if it is an unsaved submission whose sender has left `refusing_shard`. Returns whether it is.
    pub(crate) fn redirect_submission(&mut self, call: CallId, refusing_shard: ShardId) -> bool {
        self.submissions.redirect_submit(call, refusing_shard, &mut self.context)
    }

    pub fn get_counters(&self) -> ClientCounters {
        self.context.counters
    }

    /// Returns how many replies of each validator did not verify or contradicted a quorum.
    pub fn get_invalid_reply_counts(&self) -> &BTreeMap<ValidatorId, u64> {
        &self.context.invalid_reply_counts
    }

    /// Returns the current timeout of a call, which follows the measured round trip.
    pub fn get_timeout(&self) -> Micros {
        self.context.get_timeout()
    }

    pub(crate) fn get_max_round_trip(&self) -> Micros {
        self.context.max_round_trip
    }

    fn get_status_timeout(&self) -> Micros {
        MIN_STATUS_TIMEOUT
            .max(self.context.max_round_trip.saturating_mul(STATUS_ROUND_TRIP_COUNT))
            .min(self.context.get_timeout())
    }

    fn get_status_deadline(&self) -> Option<Micros> {
        let timeout = self.get_status_timeout();
        self.status_calls.values().next().map(|(_, started_at)| started_at.saturating_add(timeout))
    }

    fn set_time(&mut self, now: Micros) {
        self.context.now = self.context.now.max(now);
    }

    /// Handles an encoded `ServerMessage`.
    pub fn handle_frame(&mut self, from: ValidatorId, frame: &[u8], now: Micros) {
        self.set_time(now);
        let context = &mut self.context;
        if context.network.get_validator(from).is_none() {
            return;
        }
        let shard = &mut context.shards[from.shard.index()];
        shard.last_heard_at = Some(context.now);
        shard.liveness.record_frame(from.index, context.now);
        let Some(message) = decode_reply(frame) else { return context.report_invalid_reply(from) };
        match message {
            ServerMessage::Entries { certificate, entries, proof } => {
                self.tentative_replies.observe_reply(from, entries.len(), context);
                let reply = Reply { from, certificate, entries, proof };
                self.submissions.handle_entries(reply, frame.len(), context);
            }
            ServerMessage::TentativeEntries(reply) => {
                for reply in self.tentative_replies.insert(from, reply, frame.len(), context) {
                    self.submissions.handle_entries(reply, frame.len(), context);
                }
            }
            ServerMessage::Refused { key, account, signature, refusal } => {
                self.submissions.handle_refusal(from, key, account, signature, refusal, context);
                if refusal == Refusal::OutcomeUnknown {
                    self.check_ledger_time(from.shard, key.id);
                }
            }
            ServerMessage::Height { id: PING_ID, .. } => {
                if context.shards[from.shard.index()].liveness.record_ping_reply(from.index, context.now) {
                    context.send_ping(from);
                }
            }
            ServerMessage::Height { id, .. } if is_echo_id(id) => context.handle_echo(from, id),
            ServerMessage::Height { id, executed } => self.reads.handle_height(from, id, executed, context),
            ServerMessage::Answers { id, answers } => {
                self.reads.handle_answers(from, id, Some(answers), context)
            }
            ServerMessage::AnswersAt { id, answers, height } => {
                self.reads.handle_answers_at(from, id, height, answers, context)
            }
            ServerMessage::ReadUnavailable { id } => self.reads.handle_answers(from, id, None, context),
            ServerMessage::Blocks { id, blocks } => {
                let follower = self.followers.get_mut(&CallId(id));
                if let Some(blocks) =
                    follower.and_then(|follower| follower.handle_blocks(from, blocks, context))
                {
                    context.events.push_back(ClientEvent::Blocks { call: CallId(id), result: Ok(blocks) });
                }
            }
            ServerMessage::BlocksUnavailable { id, next_height } => {
                if let Some(follower) = self.followers.get_mut(&CallId(id)) {
                    follower.handle_unavailable(from, next_height, context);
                }
            }
            ServerMessage::Status { id, status } => {
                let call = CallId(id);
                if self.status_calls.get(&call).is_some_and(|(validator, _)| *validator == from) {
                    self.status_calls.remove(&call);
                    context.events.push_back(ClientEvent::ValidatorStatus { call, result: Ok(status) });
                }
            }
            ServerMessage::AdditionSignatures { id, signatures } => {
                let call = CallId(id);
                if self.addition_calls.get(&call) == Some(&from) {
                    self.addition_calls.remove(&call);
                    context
                        .events
                        .push_back(ClientEvent::AdditionSignatures { call, result: Ok(signatures) });
                }
            }
            ServerMessage::ReadDropped { id } => self.reads.handle_dropped(from, id),
            ServerMessage::Archive(ArchiveReply::HeaderPath { id, path }) => {
                let call = CallId(id);
                if let Some(state) = self.header_path_calls.get_mut(&call)
                    && let Some(result) = state.handle_reply(from, path, context)
                {
                    self.header_path_calls.remove(&call);
                    context.events.push_back(ClientEvent::HeaderPath { call, result });
                }
            }
            ServerMessage::Handovers(handovers) => self.handle_handovers(from, &handovers, now),
            ServerMessage::Malformed | ServerMessage::Archive(_) => {}
        }
    }

    /// Reads the ledger time of `shard`, which has refused `id` as too old, unless it is that old by the local clock too.
    fn check_ledger_time(&mut self, shard: ShardId, id: RequestId) {
        if self.context.is_id_current(id) && self.ledger_time_reads.is_empty() {
            let calls = [Query::Header, Query::INHERITED_TIMES]
                .map(|query| self.read_shard(shard, query, self.context.now));
            self.ledger_time_reads.extend(calls.into_iter().flatten());
        }
    }

    /// Handles a closed connection or a failed dial, after which `validator` has forgotten this client.
    pub fn handle_disconnect(&mut self, validator: ValidatorId, now: Micros) {
        self.set_time(now);
        let context = &mut self.context;
        if context.network.get_validator(validator).is_none() {
            return;
        }
        context.report_failure(validator);
        self.tentative_replies.handle_disconnect(validator);
        self.reads.handle_disconnect(validator, context);
        for follower in self.followers.values_mut() {
            follower.handle_failure(validator, context);
        }
        for (call, _) in self.addition_calls.extract_if(.., |_, asked| *asked == validator) {
            let result = Err(ClientError::Unreachable { shard: validator.shard });
            context.events.push_back(ClientEvent::AdditionSignatures { call, result });
        }
        for (call, _) in self.status_calls.extract_if(.., |_, (asked, _)| *asked == validator) {
            let result = Err(ClientError::Unreachable { shard: validator.shard });
            context.events.push_back(ClientEvent::ValidatorStatus { call, result });
        }
    }

    /// Verifies the certificates received since the last poll, runs the timers and sends the reads.
    pub fn poll(&mut self, now: Micros) {
        self.set_time(now);
        self.adopt_handovers(now);
        self.submissions.verify_replies(&mut self.context);
        for timers in self.context.timers.take_due(self.context.now).chunks(TIMER_BATCH_SIZE) {
            self.submissions.load_into_cache(timers.iter().filter_map(Timer::get_submission));
            timers.iter().for_each(|timer| self.handle_timer(*timer));
        }
        self.reads.calls.expire(&self.context);
        for (call, result) in std::mem::take(&mut self.reads.calls.finished) {
            self.handle_read(call, result);
        }
        self.submissions.poll(&mut self.context);
        while self.get_status_deadline().is_some_and(|deadline| deadline <= self.context.now)
            && let Some((call, (validator, _))) = self.status_calls.pop_first()
        {
            let result = Err(ClientError::Timeout { last_refusal: None });
            self.context.events.push_back(ClientEvent::ValidatorStatus { call, result });
            self.context.measure_round_trip(validator.shard);
        }
        let context = &mut self.context;
        if let Some((call, shard)) = context.routes.start_refresh(context.now) {
            let query = if std::mem::take(&mut context.routes.lacks_shard) {
                Query::GOVERNANCE
            } else {
                Query::Ownership
            };
            self.reads.calls.start(call, query, Target::Shard(shard), 0, Micros::MAX, context);
        }
        self.reads.send_due(context);
    }

    fn handle_timer(&mut self, timer: Timer) {
        let context = &mut self.context;
        match timer {
            Timer::Submission(call) => {
                if let Some((mut procedure, started_at)) = self.submissions.handle_timer(call, context) {
                    let continuation = procedure.start(context);
                    self.continue_procedure(call, procedure, started_at, continuation);
                }
            }
            Timer::DelayedRead(call) => self.reads.calls.enqueue(call),
            Timer::Ping(validator) => context.check_ping(validator),
            Timer::Probe(id) => self.reads.handle_probe_timer(id, context),
            Timer::ReadBatch(id) => self.reads.handle_batch_timer(id, context),
            Timer::HeaderPath(call) => {
                self.header_path_calls.get_mut(&call).into_iter().for_each(|call| call.handle_timer(context))
            }
            Timer::Follower(call) => {
                if let Some(Err(error)) =
                    self.followers.get_mut(&call).map(|follower| follower.handle_timer(context))
                {
                    self.followers.remove(&call);
                    context.events.push_back(ClientEvent::Blocks { call, result: Err(error) });
                }
            }
        }
    }

    fn handle_read(&mut self, call: CallId, result: Result<ReadResult, ClientError>) {
        if let Ok(read) = &result {
            self.context.observe_shards(read);
        }
        let routes = &mut self.context.routes;
        let have_routes_changed = match result.as_ref().map(|read| &read.answer) {
            Ok(Answer::Ownership(ownership)) => routes.adopt_ownership(ownership),
            Ok(Answer::Control(view)) => routes.adopt_ownership(&view.ownership),
            Ok(Answer::InheritedTimes { times_ms, certificate }) => {
                certificate
                    .iter()
                    .for_each(|certificate| routes.id_clock.observe_header(&certificate.header));
                routes.id_clock.observe_inherited_times(times_ms);
                false
            }
            Ok(Answer::Header(header)) => {
                routes.id_clock.observe_header(header);
                false
            }
            _ => false,
        };
        if have_routes_changed {
            self.submissions.handle_new_routes();
            self.reads.handle_new_routes(&mut self.context);
        }
        let is_refresh = call.0 >= self.call_count;
        if is_refresh && result.is_ok() {
            self.shorten_rerouting_deadlines();
        }
        if is_refresh && !have_routes_changed {
            self.context.routes.finish_refresh(call);
        } else if is_refresh {
            self.context.routes.get_refreshes().keys().for_each(|refresh| self.reads.calls.remove(*refresh));
            self.context.routes.finish_refreshes();
        } else if self.ledger_time_reads.contains(&call) {
            self.ledger_time_reads.retain(|other| *other != call);
        } else if let Some((mut procedure, started_at)) = self.procedures.remove(&call) {
            let continuation = procedure.handle_read(call, started_at, result, &mut self.context);
            self.continue_procedure(call, procedure, started_at, continuation);
        } else {
            self.context.events.push_back(ClientEvent::Read { call, result });
        }
    }

    fn continue_procedure(
        &mut self,
        call: CallId,
        procedure: Procedure,
        started_at: Micros,
        next: Continuation,
    ) {
        match next {
            Continuation::Read { query, target, delay } => {
                self.reads.calls.start(call, query, target, delay, started_at, &mut self.context);
                self.procedures.insert(call, (procedure, started_at));
            }
            Continuation::Watch(submission) => self.submissions.insert(*submission),
            Continuation::Finish(event) => self.context.events.push_back(*event),
        }
    }

    /// Passes each encoded `ClientMessage` to `send`.
    pub fn drain_frames(&mut self, send: impl FnMut(ValidatorId, &[u8])) {
        self.context.drain_frames(send);
    }

    pub fn next_event(&mut self) -> Option<ClientEvent> {
        let event = self.context.events.pop_front()?;
        if let ClientEvent::Blocks { call, result: Ok(_) } = &event
            && let Some(follower) = self.followers.get_mut(call)
        {
            // The caller may cancel on this page, so the request waits for the next poll.
            follower.resume(&mut self.context);
        }
        Some(event)
    }

    pub fn has_events(&self) -> bool {
        !self.context.events.is_empty()
    }

    /// Returns when `poll` next has work. The time may be in the past.
    pub fn next_deadline(&self) -> Option<Micros> {
        let deadlines = [
            self.context.timers.next_deadline(),
            self.context.routes.next_deadline(),
            self.submissions.next_deadline(&self.context),
            self.reads.next_deadline(&self.context),
            self.get_status_deadline(),
        ];
        deadlines.into_iter().flatten().min().filter(|deadline| *deadline != Micros::MAX)
    }
}
