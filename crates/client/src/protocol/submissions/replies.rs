//! How a submission reacts to refusals and verified entries.

use mojave_types::{AccountId, Entry, Micros, ProtocolVersion, Refusal, Step, ValidatorId};

use super::Submission;
use super::leg::{LegState, ROLES, Role, increment};
use crate::protocol::backup_watches::BackupWatch;
use crate::protocol::context::Context;
use crate::protocol::timers::Timer;
use crate::{ClientError, Outcome};

/// A validator that lags refuses a real confirmation too, and its hold could end while it waits behind a backlog of orders.
const MAX_UNQUEUED_CONFIRMATION_REFUSALS: u8 = 20;
const MAX_CONFIRMATION_RETRY_DELAY: Micros = 200_000;

/// Returns whether `refusal` ends a submission once f+1 validators have sent it.
fn is_permanent(refusal: Refusal) -> bool {
    matches!(refusal, Refusal::UnknownKey | Refusal::IdInFuture | Refusal::OutcomeUnknown | Refusal::Expired)
}

impl Submission {
    /// Returns an error if the refusal ends the call.
    pub fn handle_refusal(
        &mut self,
        from: ValidatorId,
        account: AccountId,
        refusal: Refusal,
        context: &mut Context,
    ) -> Result<(), ClientError> {
        let is_refused = |role: &Role| {
            let leg = &self.legs[*role as usize];
            leg.account == account && leg.is_waiting_for(from)
        };
        let Some(role) = ROLES.into_iter().find(is_refused) else {
            // Execution refuses only after a commit, by which time the call may have been sent to another validator.
            let is_confirmed = account == self.key.account
                && !self.is_saved()
                && is_permanent(refusal)
                && self.add_permanent_refusal(from, refusal, context);
            return if is_confirmed { Err(ClientError::Refused(refusal)) } else { Ok(()) };
        };
        context.counters.refusals += 1;
        if self.is_refusal_confirmed(role, from, refusal, context) {
            if role == Role::Recipient && context.is_id_current(self.key.id) {
                // The recipient's ledger time is ahead, so its shard returns the outcome to the sender's record.
                if self.has_recipient {
                    // The last hop of a first execution may be late, but it too may have preceded the pruning.
                    self.outcome_deadline = if self.is_replay {
                        context.compute_outcome_deadline(self.key.id, from.shard)
                    } else {
                        context.compute_id_expiry(self.key.id)
                    };
                    context.timers.schedule(self.outcome_deadline, Timer::Submission(self.call));
                }
                self.stop_recipient_leg();
                self.resume_watching(context);
                return Ok(());
            }
            return Err(ClientError::Refused(refusal));
        }
        if role == Role::Sender {
            if refusal == Refusal::Malformed
                && let Some(required) = self.request.as_ref().map(|signed| signed.request.get_min_version())
                && required > ProtocolVersion::V1
                && self.add_permanent_refusal(from, refusal, context)
            {
                return Err(ClientError::InactiveOperation { required });
            }
            self.last_refusal = Some(refusal);
        }
        let leg = &mut self.legs[role as usize];
        leg.current.was_refused = true;
        if matches!(
            refusal,
            Refusal::Migrating { .. } | Refusal::WrongShard { .. } | Refusal::Overloaded { .. }
        ) {
            context.restart_rotation(from, &mut leg.tried);
        }
        if let Refusal::WrongShard { owner } = refusal {
            leg.hint = context.network.get_committee(owner).map(|_| owner);
            match leg.hint {
                Some(_) => context.routes.request_refresh(from.shard),
                None => context.routes.request_governance(from.shard),
            }
        }
        let earlier_count = increment(&mut leg.refusal_count);
        let queues = &mut context.shards[from.shard.index()].send_queues;
        let is_urgent = earlier_count < MAX_UNQUEUED_CONFIRMATION_REFUSALS && self.claims_hold();
        if matches!(refusal, Refusal::Overloaded { .. })
            && self.is_submit(role)
            && !is_urgent
            && queues.record_refusal(self.class, from.index, context.network.committee_size, context.now)
        {
            self.enqueue(from.shard, context);
            // A bucket may have moved since the call was sent.
            self.follow_move(context);
        } else {
            let delay = context.compute_refusal_delay(refusal, earlier_count);
            let max_delay = if is_urgent { MAX_CONFIRMATION_RETRY_DELAY } else { Micros::MAX };
            self.send_after(role, delay.min(max_delay), context);
        }
        Ok(())
    }

    fn is_refusal_confirmed(
        &mut self,
        role: Role,
        from: ValidatorId,
        refusal: Refusal,
        context: &Context,
    ) -> bool {
        let request = self.request.as_ref().filter(|_| role == Role::Sender);
        match (refusal, request) {
            (Refusal::BadSignature, Some(request)) => !request.verify(&context.network),
            (Refusal::Malformed, Some(request)) => !request.request.operation.is_well_formed(),
            (_, Some(_)) if is_permanent(refusal) => self.add_permanent_refusal(from, refusal, context),
            (Refusal::OutcomeUnknown, None) if self.is_saved() => {
                self.add_permanent_refusal(from, refusal, context)
            }
            _ => false,
        }
    }

    /// Returns whether f+1 validators of one committee have now sent `refusal`.
    fn add_permanent_refusal(&mut self, from: ValidatorId, refusal: Refusal, context: &Context) -> bool {
        if !self.permanent_refusals.contains(&(from, refusal)) {
            self.permanent_refusals.push((from, refusal));
        }
        let is_match =
            |(validator, other): &&(ValidatorId, Refusal)| validator.shard == from.shard && *other == refusal;
        self.permanent_refusals.iter().filter(is_match).count()
            >= context.network.committee_size.weak_quorum()
    }

    /// Updates the latency estimates and the health of validators with a verified entry of this key.
    pub fn record_answer(&self, from: ValidatorId, outcome: &Outcome, context: &mut Context) {
        if !self.is_replay && outcome.entry().status.is_final() {
            let queues = &mut context.shards[self.get_sender_validator().shard.index()].send_queues;
            queues.policy.pace.record_outcome(self.legs[Role::Sender as usize].current.sent_at, context.now);
            if self.is_saved() {
                queues.record_outcome(self.class, self.saved_at);
            }
        }
        let Some(role) = ROLES.into_iter().find(|role| self.legs[*role as usize].was_sent_to(from)) else {
            return;
        };
        let (leg, entry, now) = (&self.legs[role as usize], outcome.entry(), context.now);
        let state = &mut context.shards[from.shard.index()];
        // An answer this soon after the newest attempt was not ordered because of it.
        let age = now.saturating_sub(leg.current.sent_at);
        let is_prompt = state.save_latency.get_mean().is_none_or(|mean| age < mean * 3 / 4);
        let is_replay = entry.step == Step::Replay;
        let is_current = leg.current.validator == from;
        match leg.previous {
            previous if self.is_submit(role) && is_current => {
                // A client with one request at a time has no other evidence of silence than a successful resend.
                if let Some(previous) = previous.filter(|previous| previous.validator.shard == from.shard)
                    && !(previous.was_refused || is_prompt)
                    && state.write_health.list_answered_since(previous.sent_at).is_empty()
                {
                    state.write_health.suspect_tentatively(previous.validator.index, now);
                }
                state.save_latency.record(age);
                state.queueing_delay.record_answer(from.index, age, now);
                state.write_health.record_answer(from.index, leg.current.sent_at, now);
            }
            Some(previous) if self.is_submit(role) && is_prompt => {
                state.save_latency.record(now.saturating_sub(previous.sent_at));
                state.write_health.record_late_answer(from.index, now);
            }
            _ => {}
        }
        if self.is_submit(role) {
            state.send_queues.record_answer(self.class, self.started_at, leg.current.sent_at, now);
        }
        // The previous validator refused what this one served, or had the watched entry and kept it.
        let is_old = is_replay || outcome.header().height.saturating_add(2) <= state.newest_height;
        let is_watch_missed = !self.is_submit(role) && is_old;
        if let Some(previous) =
            leg.previous.filter(|previous| is_current && previous.validator.shard == from.shard)
            && (previous.was_refused || is_watch_missed)
        {
            state.write_health.record_miss(previous.validator.index, now);
        } else if self.is_saved() && entry.status.is_final() && !is_replay {
            self.get_completion_latency(context).record(now.saturating_sub(self.saved_at));
        }
    }

    fn queue_backup_watch(&self, role: Role, context: &mut Context) {
        let leg = &self.legs[role as usize];
        let ValidatorId { shard, index: primary } = leg.current.validator;
        let sender_state = &context.shards[self.get_sender_validator().shard.index()];
        let expires_at = context.add_to_now(sender_state.estimate_block_interval(&context.config));
        let state = &mut context.shards[shard.index()];
        if context.config.sends_backup_watches && !state.send_queues.has_backlog(self.class) {
            let watch = BackupWatch { key: self.key, account: leg.account, primary, expires_at };
            state.backup_watches.push(watch, context.now);
        }
    }

    /// Follows the route after a verified entry that is not final. Returns whether it is the first entry.
    pub fn handle_saved(&mut self, entry: &Entry, context: &mut Context) -> bool {
        let is_first = self.request.take().is_some();
        if is_first {
            (self.saved_at, self.last_refusal) = (context.now, None);
            self.is_replay = entry.step == Step::Replay;
            self.watch_seller(context);
            self.leave_send_queue(context);
            if self.defers_watch && entry.account == self.key.account {
                self.watch_recipient(context);
            }
            let [sender, recipient] = &mut self.legs;
            if self.has_recipient || !sender.is_waiting() {
                sender.stop();
            } else {
                (sender.state, sender.timeout_count, sender.previous) = (LegState::Sent, 0, None);
            }
            let waiting = [sender.is_waiting(), recipient.is_waiting()];
            for role in ROLES.into_iter().filter(|role| waiting[*role as usize]) {
                self.start_watch_timer(role, context);
                if role == Role::Recipient || self.is_round_trip {
                    self.queue_backup_watch(role, context);
                }
            }
        }
        if self.has_recipient && entry.account == self.legs[Role::Recipient as usize].account {
            // The recipient returned the value, so the sender's account has the last hop.
            self.stop_recipient_leg();
        }
        is_first
    }

    fn stop_recipient_leg(&mut self) {
        self.has_recipient = false;
        self.legs[Role::Recipient as usize].stop();
    }
}
