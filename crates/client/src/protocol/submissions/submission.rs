//! One request, and when and where it is sent. `replies` handles what comes back.

use mojave_crypto::Digest;
use mojave_flow::compute_backoff;
use mojave_types::{
    AccountId, ClientMessage, Micros, Operation, Refusal, RequestKey, ShardId, SignedRequest, ValidatorId,
    ValidatorSet,
};

use super::leg::{Leg, LegState, ROLES, Role, increment};
use crate::CallId;
use crate::protocol::context::Context;
use crate::protocol::latency::{LatencyEstimate, MAX_RETRY_TIMEOUT};
use crate::protocol::send_queues::SendClass;
use crate::protocol::timers::Timer;

/// From a `Submit` to its first entry, and from there to the last entry of any operation.
const SAVE_ROUND_TRIP_COUNT: u64 = 4;
const COMPLETION_ROUND_TRIP_COUNT: u64 = 7;
/// How often a leg that waits because of a long round trip checks whether it is still long.
const ESTIMATE_POLL_INTERVAL: Micros = 2_000_000;
const MIN_RECONNECT_DELAY: Micros = 5000;
const MAX_RECONNECT_DELAY: Micros = 2_000_000;

pub struct Submission {
    pub call: CallId,
    pub key: RequestKey,
    pub digest: Digest,
    pub started_at: Micros,
    /// The next older call with the same key.
    pub next_with_key: Option<CallId>,
    pub last_refusal: Option<Refusal>,
    /// `None` once the request is saved, from when on the legs only watch.
    pub(super) request: Option<SignedRequest>,
    pub(super) saved_at: Micros,
    pub(super) has_recipient: bool,
    pub(super) is_round_trip: bool,
    pub(super) class: SendClass,
    /// Whether any validator may have the request from this call.
    pub(super) was_sent: bool,
    /// Whether it watches its recipient only once it is saved. Most holds for a hot issuer end on their own shard.
    pub(super) defers_watch: bool,
    /// Whether the caller expects an `Allocated` event.
    pub(super) awaits_allocation: bool,
    /// Indexed by role. The recipient's leg is used only if `has_recipient`.
    pub(super) legs: [Leg; 2],
    /// The distinct permanent refusals so far.
    pub(super) permanent_refusals: Vec<(ValidatorId, Refusal)>,
    /// Whether the request had executed before this call, as far as the call can tell.
    pub(super) is_replay: bool,
    /// When the call becomes an `OutcomeWait`, because the recipient has pruned the id and the sender's record is not final.
    pub(super) outcome_deadline: Micros,
    /// From this time on, the call ends instead of waiting in a send queue.
    queue_deadline: Micros,
    /// The time of the earliest timer that has not fired.
    timer_at: Micros,
}

/// Returns the token by which a suspect's answer to a duplicate of `key` is recognized.
pub fn get_test_token(key: &RequestKey) -> u64 {
    (u128::from_be_bytes(key.id.0) ^ u128::from_be_bytes(key.account.0)) as u64
}

impl Submission {
    fn new(call: CallId, key: RequestKey, digest: Digest, counterparty: Option<AccountId>) -> Self {
        let counterparty = counterparty.unwrap_or(key.account);
        Self {
            call,
            key,
            digest,
            started_at: 0,
            next_with_key: None,
            last_refusal: None,
            request: None,
            saved_at: 0,
            has_recipient: counterparty != key.account,
            is_round_trip: false,
            class: SendClass::default(),
            was_sent: false,
            defers_watch: false,
            awaits_allocation: false,
            legs: [Leg::new(key.account), Leg::new(counterparty)],
            permanent_refusals: Vec::new(),
            is_replay: false,
            outcome_deadline: Micros::MAX,
            queue_deadline: Micros::MAX,
            timer_at: Micros::MAX,
        }
    }

    /// Submits `request`. A one-way operation also watches its recipient at once, if another shard owns it.
    pub fn submit(call: CallId, request: SignedRequest, started_at: Micros, context: &mut Context) -> Self {
        let body = &request.request;
        let mut submission =
            Self::new(call, body.key, body.compute_digest(), body.operation.get_counterparty());
        submission.started_at = started_at;
        submission.is_round_trip = body.operation.is_round_trip();
        submission.has_recipient &= !submission.is_round_trip;
        let shard = context.routes.get_owner(body.key.account.bucket());
        let queues = &mut context.shards[shard.index()].send_queues;
        let is_hot = body
            .operation
            .get_counterparty()
            .is_some_and(|account| queues.hot_accounts.record_request(account));
        let rank = context.sender_ranks.record_request((), (), &request);
        submission.class = SendClass::new(rank, submission.is_round_trip, is_hot);
        submission.defers_watch = is_hot && body.operation.get_primary_order().is_some();
        submission.request = Some(request);
        submission.class = submission.compute_class(context);
        if submission.claims_hold()
            || context.shards[shard.index()].send_queues.try_bypass(submission.class, context.now)
        {
            submission.send_submit(context);
        } else {
            submission.enqueue(shard, context);
        }
        submission
    }

    /// Returns its class with the shards that now own its counterparty and its legs.
    fn compute_class(&self, context: &Context) -> SendClass {
        let legs = self.request.iter().flat_map(|signed| signed.request.operation.get_legs());
        let leg_shards = legs.map(|leg| context.routes.get_owner(leg.get_account().bucket()));
        self.class.with_destinations(self.get_counterparty_shard(context), leg_shards)
    }

    /// Returns whether it confirms or releases a seat hold. Only validators can tell a real one, which their windows never
    /// refuse, from a forged one.
    pub(super) fn claims_hold(&self) -> bool {
        self.request.as_ref().is_some_and(|SignedRequest { request, .. }| {
            matches!(request.operation, Operation::ReleaseSeats { .. })
                || request.operation.get_primary_order().is_some_and(|order| order.get_held_seats().is_some())
        })
    }

    /// Sends the `Submit`, and the watch that must reach another shard before the receipt does.
    fn send_submit(&mut self, context: &mut Context) {
        self.send(Role::Sender, context);
        if !self.defers_watch {
            self.watch_recipient(context);
        }
    }

    pub(super) fn watch_recipient(&mut self, context: &mut Context) {
        if self.has_recipient && self.get_counterparty_shard(context) != self.get_sender_validator().shard {
            self.send(Role::Recipient, context);
        }
    }

    /// Watches both ends of a request that is known to be executed.
    pub fn watch(
        call: CallId,
        key: RequestKey,
        digest: Digest,
        counterparty: Option<AccountId>,
        started_at: Micros,
        context: &mut Context,
    ) -> Self {
        let mut submission = Self::new(call, key, digest, counterparty);
        (submission.started_at, submission.saved_at) = (started_at, context.now);
        submission.is_replay = true;
        submission.watch_idle_legs(context);
        submission
    }

    /// Reads the fields that an answer needs, which span several cache lines.
    pub fn load_into_cache(&self) {
        let [sender, recipient] =
            self.legs.each_ref().map(|leg| (leg.due_at, leg.state, leg.previous.is_some()));
        std::hint::black_box((
            sender,
            recipient,
            self.digest.0[0],
            self.is_saved(),
            self.next_with_key,
            self.timer_at,
        ));
    }

    pub fn get_sender_validator(&self) -> ValidatorId {
        self.legs[Role::Sender as usize].current.validator
    }

    /// Returns the shard whose answer is missing.
    pub fn get_awaited_shard(&self, context: &Context) -> ShardId {
        if self.is_saved() { self.get_counterparty_shard(context) } else { self.get_sender_validator().shard }
    }

    pub(super) fn get_counterparty_shard(&self, context: &Context) -> ShardId {
        context.routes.get_owner(self.legs[Role::Recipient as usize].account.bucket())
    }

    pub(super) fn is_saved(&self) -> bool {
        self.request.is_none()
    }

    pub(super) fn is_submit(&self, role: Role) -> bool {
        role == Role::Sender && !self.is_saved()
    }

    pub(super) fn get_completion_latency<'a>(&self, context: &'a mut Context) -> &'a mut LatencyEstimate {
        let shard = self.get_counterparty_shard(context);
        &mut context.shards[shard.index()].completion_latencies[usize::from(self.is_round_trip)]
    }

    fn set_due_time(&mut self, role: Role, due_at: Micros, context: &mut Context) {
        self.legs[role as usize].due_at = due_at;
        if due_at < self.timer_at {
            self.timer_at = due_at;
            context.timers.schedule(due_at, Timer::Submission(self.call));
        }
    }

    /// Makes the `Submit` wait for its turn at the overloaded `shard`.
    pub(super) fn enqueue(&mut self, shard: ShardId, context: &mut Context) {
        let leg = &mut self.legs[Role::Sender as usize];
        (leg.state, leg.current.validator.shard) = (LegState::Queued, shard);
        self.set_due_time(Role::Sender, self.queue_deadline, context);
        // The watch may expire meanwhile, and one beside each refused attempt would burden the recipient's shard.
        self.legs[Role::Recipient as usize].stop();
        self.defers_watch = true;
        let queues = &mut context.shards[shard.index()].send_queues;
        queues.push(self.class, self.call, self.started_at, context.now);
    }

    pub(super) fn set_queue_deadline(&mut self, deadline: Micros, context: &mut Context) {
        self.queue_deadline = deadline;
        if self.legs[Role::Sender as usize].state == LegState::Queued {
            self.set_due_time(Role::Sender, deadline, context);
        }
    }

    pub(super) fn has_missed_queue_deadline(&self, now: Micros) -> bool {
        self.legs[Role::Sender as usize].state == LegState::Queued && self.queue_deadline <= now
    }

    pub(super) fn is_in_full_queue(&self, context: &Context) -> bool {
        let queues = &context.shards[self.get_sender_validator().shard.index()].send_queues;
        self.legs[Role::Sender as usize].state == LegState::Queued
            && queues.is_full(self.class, context.get_timeout(), context.now)
    }

    /// Removes a queued `Submit` from its queue, where its release would cost credit that no answer repays.
    pub(super) fn leave_send_queue(&self, context: &mut Context) {
        if self.legs[Role::Sender as usize].state == LegState::Queued {
            let shard = self.get_sender_validator().shard;
            context.shards[shard.index()].send_queues.remove_call(self.class, self.call);
        }
    }

    /// Sends the `Submit` if it is still queued.
    pub fn release(&mut self, context: &mut Context) {
        if self.legs[Role::Sender as usize].state == LegState::Queued {
            self.send_submit(context);
        }
    }

    fn send(&mut self, role: Role, context: &mut Context) {
        let leg = &mut self.legs[role as usize];
        let shard = leg.hint.unwrap_or_else(|| context.routes.get_owner(leg.account.bucket()));
        let validator = if leg.is_waiting() && leg.current.validator.shard == shard {
            context.choose_replacement(leg.current.validator, &mut leg.tried)
        } else {
            context.choose_writer(shard, &mut leg.tried)
        };
        leg.start_attempt(validator, context.now);
        let Some(request) = self.request.as_ref().filter(|_| role == Role::Sender) else {
            context
                .send_subscription(validator, &ClientMessage::Watch { key: self.key, account: leg.account });
            return self.start_watch_timer(role, context);
        };
        let message = ClientMessage::Submit(request.clone());
        self.was_sent = true;
        context.send_subscription(validator, &message);
        let state = &mut context.shards[shard.index()];
        let expected = state.save_latency.get_expected(&context.config);
        let excluded = ValidatorSet::from_iter([validator.index]);
        if let Some(index) = state.write_health.start_test(get_test_token(&self.key), excluded, context.now) {
            context.send(ValidatorId { shard, index }, &message);
        }
        let delay = compute_backoff(expected, leg.timeout_count, MAX_RETRY_TIMEOUT);
        self.set_due_time(role, context.add_to_now(delay), context);
    }

    pub(super) fn send_after(&mut self, role: Role, delay: Micros, context: &mut Context) {
        if delay == 0 {
            return self.send(role, context);
        }
        self.legs[role as usize].state = LegState::Delayed;
        self.set_due_time(role, context.add_to_now(delay), context);
    }

    /// No answer to a watch is due before the request is saved.
    pub(super) fn start_watch_timer(&mut self, role: Role, context: &mut Context) {
        let due_at = if self.is_saved() {
            let latency = *self.get_completion_latency(context);
            let leg = &self.legs[role as usize];
            let remaining = leg.current.sent_at.saturating_add(MAX_RETRY_TIMEOUT).saturating_sub(context.now);
            let timeout = latency.get_timeout(&context.config, leg.timeout_count).min(remaining);
            context.add_to_now(timeout)
        } else {
            Micros::MAX
        };
        self.set_due_time(role, due_at, context);
    }

    fn watch_idle_legs(&mut self, context: &mut Context) {
        for role in ROLES {
            if self.legs[role as usize].state == LegState::Idle
                && (role == Role::Sender || self.has_recipient)
            {
                self.send(role, context);
            }
        }
    }

    pub fn handle_timer(&mut self, context: &mut Context) {
        if self.timer_at > context.now {
            return;
        }
        self.timer_at = Micros::MAX;
        for role in ROLES {
            let leg = &self.legs[role as usize];
            let shard = leg.current.validator.shard;
            let round_trip_count =
                if self.is_submit(role) { SAVE_ROUND_TRIP_COUNT } else { COMPLETION_ROUND_TRIP_COUNT };
            let late_at =
                leg.current.sent_at.saturating_add(context.compute_min_timeout(shard, round_trip_count));
            match leg.state {
                _ if leg.due_at > context.now => self.set_due_time(role, leg.due_at, context),
                LegState::Idle | LegState::Queued => {}
                LegState::Delayed => self.send(role, context),
                // Overload inflates the round trip only for a while, so the wait follows each new estimate.
                LegState::Sent if late_at > context.now => {
                    context.measure_round_trip(shard);
                    self.set_due_time(role, late_at.min(context.add_to_now(ESTIMATE_POLL_INTERVAL)), context);
                }
                LegState::Sent if self.is_submit(role) => self.check_late_submit(context),
                LegState::Sent => self.check_late_watch(role, context),
                LegState::Overtaken => {
                    self.blame_silent_validator(context);
                    self.resend_after_timeout(role, context);
                }
            }
        }
    }

    /// A late `Submit` counts as lost once the shard has answered a later one. Otherwise the whole shard is
    /// slow, and resends, which would only add to its load, are rate-limited.
    fn check_late_submit(&mut self, context: &mut Context) {
        let leg = &mut self.legs[Role::Sender as usize];
        let state = &mut context.shards[leg.current.validator.shard.index()];
        let margin = state.get_save_margin(&context.config, context.now);
        if !state.write_health.list_answered_since(leg.current.sent_at).is_empty() {
            leg.state = LegState::Overtaken;
            return self.set_due_time(Role::Sender, context.add_to_now(margin), context);
        }
        let age = context.now.saturating_sub(leg.current.sent_at);
        let timeout = state.save_latency.get_timeout(&context.config, leg.timeout_count);
        if age >= timeout + state.queueing_delay.get_extra_timeout(context.now)
            && state.stalled_resends.try_spend(1, context.now)
        {
            // The account may have left this shard, which then cannot say so.
            context.refresh_routes(Some(leg.current.validator.shard));
            self.resend_after_timeout(Role::Sender, context);
        } else {
            self.set_due_time(Role::Sender, context.add_to_now(margin.max(age) / 4), context);
        }
    }

    /// Channels keep their order, so a late watch counts as lost once a later request on its route has finished. Otherwise
    /// the route is slow, and repeated watches share the rate limit of resends.
    fn check_late_watch(&mut self, role: Role, context: &mut Context) {
        let Leg { current: attempt, timeout_count, .. } = self.legs[role as usize];
        let shard = self.get_counterparty_shard(context);
        let extra_timeout = context.shards[shard.index()].queueing_delay.get_extra_timeout(context.now);
        let latency = *self.get_completion_latency(context);
        let timeout = latency.get_timeout(&context.config, timeout_count) + extra_timeout;
        let late_at = (attempt.sent_at.max(self.saved_at) + timeout).min(attempt.sent_at + MAX_RETRY_TIMEOUT);
        if extra_timeout > 0 && late_at > context.now {
            return self.set_due_time(role, late_at, context);
        }
        let queues = &context.shards[self.get_sender_validator().shard.index()].send_queues;
        if self.is_replay
            || queues.is_overtaken(self.class, self.saved_at)
            || context.shards[attempt.validator.shard.index()].stalled_resends.try_spend(1, context.now)
        {
            return self.resend_after_timeout(role, context);
        }
        let age = context.now.saturating_sub(attempt.sent_at);
        self.set_due_time(role, context.add_to_now((age / 4).min(MAX_RETRY_TIMEOUT)), context);
    }

    fn blame_silent_validator(&self, context: &mut Context) {
        let attempt = self.legs[Role::Sender as usize].current;
        let index = attempt.validator.index;
        let state = &mut context.shards[attempt.validator.shard.index()];
        let margin = state.get_save_margin(&context.config, context.now);
        let health = &mut state.write_health;
        if health.list_answered_since(attempt.sent_at.saturating_add(1)).contains(index) {
            return health.record_miss(index, context.now);
        }
        // A slow commit can hold back the vertices of several honest validators, so silence counts only once
        // 2f validators have answered later submissions.
        let answered_count = health.list_answered_since(attempt.sent_at).len();
        if answered_count < 2 * context.network.committee_size.max_faulty() {
            return health.record_miss(index, context.now);
        }
        // An honest validator whose vertex missed a commit usually answers with the next one.
        health.suspect(index, context.now);
        if health.try_abandon(index, margin, context.now) {
            context.failed_validators.insert(attempt.validator);
        }
    }

    fn resend_after_timeout(&mut self, role: Role, context: &mut Context) {
        let leg = &mut self.legs[role as usize];
        let is_repeated = increment(&mut leg.timeout_count) > 0;
        leg.hint = None;
        context.counters.resends += 1;
        self.send(role, context);
        if is_repeated {
            let shard = self.legs[role as usize].current.validator.shard;
            context.refresh_routes(Some(shard));
            context.measure_round_trip(shard);
            if self.is_saved() {
                // After a move, the last hop may have been applied at once, and recorded on the other end.
                self.watch_idle_legs(context);
            }
        }
    }

    /// Moves a queued `Submit` to the queue that a new one like it would join. Only the answers to that one pace it.
    pub(super) fn follow_move(&mut self, context: &mut Context) {
        let class = self.compute_class(context);
        let leg = &mut self.legs[Role::Sender as usize];
        let shard = leg.hint.unwrap_or_else(|| context.routes.get_owner(leg.account.bucket()));
        if leg.state == LegState::Queued && (shard, class) != (leg.current.validator.shard, self.class) {
            self.leave_send_queue(context);
            self.class = class;
            self.enqueue(shard, context);
            context.shards[shard.index()].send_queues.record_moved_call(class);
        }
    }

    /// Returns whether the request is unsaved and its sender has left `former_owner`, and if so sends it to the new one.
    pub fn redirect_submit(&mut self, former_owner: ShardId, context: &mut Context) -> bool {
        if self.is_saved() || context.routes.get_owner(self.key.account.bucket()) == former_owner {
            return false;
        }
        let leg = &mut self.legs[Role::Sender as usize];
        leg.hint = None;
        if leg.is_waiting() {
            self.send(Role::Sender, context);
        }
        self.follow_move(context);
        true
    }

    /// Resends what waits for a failed validator, and the watches and overdue submits on a shard that no longer owns
    /// their account.
    pub fn reroute(&mut self, is_failed: impl Fn(ValidatorId) -> bool, context: &mut Context) {
        self.follow_move(context);
        for role in ROLES {
            let is_watch = !self.is_submit(role);
            let leg = &mut self.legs[role as usize];
            if !leg.is_waiting() {
                continue;
            }
            let validator = leg.current.validator;
            if is_failed(validator) {
                let failure_count = increment(&mut leg.failure_count);
                let backoff = compute_backoff(MIN_RECONNECT_DELAY, failure_count, MAX_RECONNECT_DELAY);
                if usize::from(failure_count) >= context.network.committee_size.max_faulty() {
                    leg.hint = None;
                    context.refresh_routes(Some(validator.shard));
                }
                context.counters.resends += 1;
                self.send_after(role, if failure_count == 0 { 0 } else { backoff }, context);
            } else if (is_watch || leg.timeout_count > 0)
                && leg.hint.is_none()
                && context.routes.get_owner(leg.account.bucket()) != validator.shard
            {
                self.send(role, context);
            }
        }
    }

    /// Watches both ends if nothing is awaited any more. It runs after all entries of one message.
    pub fn resume_watching(&mut self, context: &mut Context) {
        if self.legs.iter().all(|leg| leg.state == LegState::Idle) {
            self.watch_idle_legs(context);
        }
    }
}
