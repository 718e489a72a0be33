//! All submissions in flight, and the dispatch of certified entries and refusals to them.

mod allocation;
mod deferred;
mod leg;
mod replies;
mod submission;

use std::sync::Arc;

use deferred::{DeferredCall, DeferredCalls};
use foldhash::HashMap;
use mojave_crypto::{MultiProof, Signature};
use mojave_types::{
    AccountId, Certificate, Entry, MAX_CERTIFICATE_DESCENDANTS, Micros, OverloadCause, Refusal, RequestKey,
    ShardId, SignedRequest, ValidatorId,
};
pub use submission::Submission;
use submission::get_test_token;

use super::certificates::verify_certificates;
use super::context::Context;
use super::outcome_wait::OutcomeWait;
use super::procedures::Procedure;
use crate::outcome::VerifiedEntries;
use crate::{CallId, CallTable, ClientError, ClientEvent, Outcome};

/// The most bytes of `Entries` messages that wait for the next poll to verify their certificates together.
const MAX_UNVERIFIED_BYTES: usize = 4 << 20;
/// Rerouting visits every submission, so it runs at most once per this interval.
const MIN_REROUTE_INTERVAL: Micros = 4000;

/// Each reply is matched against all calls that are sent under its key, so further ones are deferred.
const MAX_SUBMISSIONS_PER_KEY: usize = 16;

/// An unverified `Entries` message.
pub struct Reply {
    pub from: ValidatorId,
    pub certificate: Certificate,
    pub entries: Vec<Entry>,
    pub proof: MultiProof,
}

#[derive(Default)]
pub struct Submissions {
    /// Start times ascend with the id.
    calls: CallTable<Box<Submission>>,
    /// The newest call of each key. It is never iterated.
    by_key: HashMap<RequestKey, CallId>,
    deferred: DeferredCalls,
    unverified_replies: Vec<Reply>,
    unverified_bytes: usize,
    have_routes_changed: bool,
    next_reroute_at: Micros,
}

impl Submissions {
    pub fn len(&self) -> usize {
        self.calls.len() + self.deferred.len()
    }

    pub fn submit(&mut self, call: CallId, request: SignedRequest, context: &mut Context) {
        let newest = self.by_key.get(&request.request.key).copied();
        let mut calls = std::iter::successors(newest, |call| self.calls.get(*call)?.next_with_key);
        if calls.nth(MAX_SUBMISSIONS_PER_KEY - 1).is_some() {
            self.deferred.insert(DeferredCall { call, request, started_at: context.now });
        } else {
            let submission = Submission::submit(call, request, context.now, context);
            let is_refused = submission.is_in_full_queue(context);
            self.insert(submission);
            if is_refused {
                self.refuse_call(call, context);
            }
        }
    }

    pub fn await_allocation(&mut self, call: CallId, context: &mut Context) {
        if let Some(submission) = self.calls.get_mut(call) {
            submission.awaits_allocation = true;
            submission.watch_seller(context);
        }
    }

    pub fn set_queue_deadline(&mut self, call: CallId, deadline: Micros, context: &mut Context) {
        if let Some(submission) = self.calls.get_mut(call) {
            submission.set_queue_deadline(deadline, context);
        }
    }

    /// Ends `call`, and sends a deferred call of its key instead.
    pub fn cancel(&mut self, call: CallId, context: &mut Context) {
        let Some(submission) = self.calls.get(call) else {
            self.deferred.remove(call);
            return;
        };
        let key = submission.key;
        submission.leave_send_queue(context);
        self.remove(call);
        if let Some(next) = self.deferred.pop_with_key(key) {
            self.insert(Submission::submit(next.call, next.request, next.started_at, context));
        }
    }

    pub fn insert(&mut self, mut submission: Submission) {
        submission.next_with_key = self.by_key.insert(submission.key, submission.call);
        self.calls.insert(submission.call, Box::new(submission));
    }

    fn remove(&mut self, call: CallId) {
        let Some(removed) = self.calls.remove(call) else { return };
        let Some(newest) = self.by_key.remove(&removed.key) else { return };
        let mut cursor = Some(newest);
        while let Some(newer) = cursor.and_then(|newer| self.calls.get_mut(newer)) {
            cursor = newer.next_with_key;
            if cursor == Some(call) {
                newer.next_with_key = removed.next_with_key;
            }
        }
        if let Some(newest) = if newest == call { removed.next_with_key } else { Some(newest) } {
            self.by_key.insert(removed.key, newest);
        }
    }

    fn finish(&mut self, call: CallId, result: Result<Outcome, ClientError>, context: &mut Context) {
        self.cancel(call, context);
        context.events.push_back(ClientEvent::Finished { call, result });
    }

    /// Ends a `call` that has sent nothing, so that its caller need not find out the outcome.
    fn refuse_call(&mut self, call: CallId, context: &mut Context) {
        self.finish(call, Err(ClientError::Refused(OverloadCause::PendingRequests.into())), context);
    }

    /// Returns the validator to which the newest call of `key` last sent it.
    pub fn find_validator(&self, key: &RequestKey) -> Option<ValidatorId> {
        Some(self.calls.get(*self.by_key.get(key)?)?.get_sender_validator())
    }

    /// Returns the shard from which `call` needs its next entry.
    pub fn get_awaited_shard(&self, call: CallId, context: &Context) -> Option<ShardId> {
        let submission = self.calls.get(call)?;
        Some(match submission.has_recipient {
            true => submission.get_awaited_shard(context),
            false => submission.get_sender_validator().shard,
        })
    }

    pub fn redirect_submit(&mut self, call: CallId, former_owner: ShardId, context: &mut Context) -> bool {
        self.calls.get_mut(call).is_some_and(|submission| submission.redirect_submit(former_owner, context))
    }

    pub fn handle_entries(&mut self, reply: Reply, frame_bytes: usize, context: &mut Context) {
        let from = reply.from;
        if reply.certificate.header.shard != from.shard
            || reply.certificate.descendants.len() > MAX_CERTIFICATE_DESCENDANTS
        {
            return context.report_invalid_reply(from);
        }
        let tokens = reply.entries.iter().map(|entry| get_test_token(&entry.key));
        context.shards[from.shard.index()].write_health.finish_test(from.index, tokens, context.now);
        if reply.entries.iter().any(|entry| self.by_key.contains_key(&entry.key)) {
            self.unverified_replies.push(reply);
            self.unverified_bytes += frame_bytes;
        }
        if self.unverified_bytes >= MAX_UNVERIFIED_BYTES {
            self.verify_replies(context);
        }
    }

    pub fn verify_replies(&mut self, context: &mut Context) {
        if self.unverified_replies.is_empty() {
            return;
        }
        self.unverified_bytes = 0;
        let replies = std::mem::take(&mut self.unverified_replies);
        let certificates: Vec<_> = replies.iter().map(|reply| &reply.certificate).collect();
        let certificates = verify_certificates(&certificates, context);
        for (reply, certificate) in replies.into_iter().zip(certificates) {
            match certificate {
                Some(certificate) => self.apply_reply(reply, certificate, context),
                None => {
                    context.record_unverified_certificate(reply.from, &reply.certificate);
                    context.report_invalid_reply(reply.from);
                }
            }
        }
    }

    /// Short loops of independent reads overlap their cache misses, which cost more than handling the calls does.
    pub fn load_into_cache(&self, calls: impl Iterator<Item = CallId>) {
        let submissions: Vec<_> = calls.filter_map(|call| self.calls.get(call)).collect();
        submissions.into_iter().for_each(|submission| submission.load_into_cache());
    }

    /// `certificate` is the verified one for the header of `reply`.
    fn apply_reply(&mut self, reply: Reply, certificate: Arc<Certificate>, context: &mut Context) {
        let Reply { from, entries, proof, .. } = reply;
        // Restored validators prove every record again, in a block of their own.
        if context.network.verify_kept(&certificate.header, None).is_err() {
            return context.report_invalid_reply(from);
        }
        // Retired keys can sign an old height, so only the current committee proves an outcome.
        if context.network.is_superseded(certificate.header.shard, certificate.header.height) {
            for call in entries.iter().filter_map(|entry| self.by_key.get(&entry.key)) {
                self.calls
                    .get_mut(*call)
                    .into_iter()
                    .for_each(|call| call.reroute(|validator| validator == from, context));
            }
            return;
        }
        context.observe_header(&certificate.header);
        let Some(verified) = VerifiedEntries::verify(certificate, entries, proof) else {
            return context.report_invalid_reply(from);
        };
        let calls: Vec<_> = verified.entries.iter().filter_map(|entry| self.by_key.get(&entry.key)).collect();
        self.load_into_cache(calls.into_iter().copied());
        let mut saved_calls = Vec::with_capacity(verified.entries.len());
        // A request's later entry comes first, so a final one ends the call without a `Saved` event.
        for (offset, entry) in verified.entries.iter().enumerate().rev() {
            while entry.status.is_final()
                && let Some(DeferredCall { call, request, .. }) = self.deferred.pop_with_key(entry.key)
            {
                let outcome = verified.create_outcome(offset);
                let is_same_body = request.request.compute_digest() == entry.digest;
                let result =
                    if is_same_body { Ok(outcome) } else { Err(ClientError::IdConflict(Box::new(outcome))) };
                context.events.push_back(ClientEvent::Finished { call, result });
            }
            let mut next = self.by_key.get(&entry.key).copied();
            while let Some(submission) = next.and_then(|call| self.calls.get_mut(call)) {
                let (call, outcome) = (submission.call, verified.create_outcome(offset));
                next = submission.next_with_key;
                submission.record_answer(from, &outcome, context);
                if entry.digest != submission.digest {
                    self.finish(call, Err(ClientError::IdConflict(Box::new(outcome))), context);
                } else if entry.status.is_final() {
                    self.finish(call, Ok(outcome), context);
                } else {
                    saved_calls.push(call);
                    let allocation = submission.take_allocation(&outcome);
                    if submission.handle_saved(entry, context) {
                        context.events.push_back(ClientEvent::Saved { call, outcome });
                    }
                    context.events.extend(allocation.map(|outcome| ClientEvent::Allocated { call, outcome }));
                }
            }
        }
        for call in saved_calls {
            if let Some(submission) = self.calls.get_mut(call) {
                submission.resume_watching(context);
            }
        }
    }

    pub fn handle_refusal(
        &mut self,
        from: ValidatorId,
        key: RequestKey,
        account: AccountId,
        signature: Option<Signature>,
        refusal: Refusal,
        context: &mut Context,
    ) {
        let mut next = self.by_key.get(&key).copied();
        while let Some(submission) = next.and_then(|call| self.calls.get_mut(call)) {
            let call = submission.call;
            next = submission.next_with_key;
            let is_other_body = (submission.request.as_ref().zip(signature))
                .is_some_and(|(request, signature)| request.signature != signature);
            if !is_other_body && let Err(error) = submission.handle_refusal(from, account, refusal, context) {
                for call in submission.request.iter().flat_map(|request| self.deferred.remove_copies(request))
                {
                    context.events.push_back(ClientEvent::Finished { call, result: Err(error.clone()) });
                }
                self.finish(call, Err(error), context);
            }
        }
    }

    /// At its outcome deadline, removes `call` and returns the procedure that continues it, with its start time.
    pub fn handle_timer(&mut self, call: CallId, context: &mut Context) -> Option<(Procedure, Micros)> {
        let submission = self.calls.get_mut(call)?;
        if submission.has_missed_queue_deadline(context.now) {
            let last_refusal = submission.last_refusal;
            match submission.was_sent {
                true => self.finish(call, Err(ClientError::Timeout { last_refusal }), context),
                false => self.refuse_call(call, context),
            }
            return None;
        }
        if submission.outcome_deadline > context.now {
            submission.handle_timer(context);
            return None;
        }
        let (key, started_at) = (submission.key, submission.started_at);
        let counterparty = submission.legs[leg::Role::Recipient as usize].account;
        self.cancel(call, context);
        Some((Procedure::AwaitOutcome(OutcomeWait::new(key, counterparty, true, context)), started_at))
    }

    pub fn handle_new_routes(&mut self) {
        self.have_routes_changed = true;
    }

    fn get_reroute_deadline(&self, context: &Context) -> Option<Micros> {
        (self.have_routes_changed || !context.failed_validators.is_empty()).then_some(self.next_reroute_at)
    }

    /// Fails the calls that have reached their deadline, releases queued ones, and reroutes after failures and moves.
    pub fn poll(&mut self, context: &mut Context) {
        let max_expired_start = context.now.checked_sub(context.get_timeout());
        let is_expired = |started_at| Some(started_at) <= max_expired_start;
        while let Some(oldest) = self.deferred.get_oldest().filter(|oldest| is_expired(oldest.started_at)) {
            self.finish(oldest.call, Err(ClientError::Timeout { last_refusal: None }), context);
        }
        while let Some(oldest) = self.calls.get_first().filter(|oldest| is_expired(oldest.started_at)) {
            let error = context.build_timeout_error(oldest.get_awaited_shard(context), oldest.last_refusal);
            self.finish(oldest.call, Err(error), context);
        }
        let timeout = context.get_timeout();
        for shard_index in 0..context.shards.len() {
            while let Some(call) =
                context.shards[shard_index].send_queues.pop_expiring_call(timeout, context.now)
            {
                if self.calls.get(call).is_some_and(|submission| !submission.was_sent)
                    && context.shards[shard_index].send_queues.policy.can_refuse()
                {
                    self.refuse_call(call, context);
                }
            }
            for call in context.shards[shard_index].send_queues.release_calls(timeout, context.now) {
                self.calls.get_mut(call).into_iter().for_each(|submission| submission.release(context));
            }
        }
        if self.get_reroute_deadline(context).is_some_and(|deadline| deadline <= context.now) {
            self.have_routes_changed = false;
            let call_counts: Vec<_> =
                context.shards.iter().map(|shard| shard.send_queues.count_calls()).collect();
            self.next_reroute_at = context.add_to_now(MIN_REROUTE_INTERVAL.max(self.calls.len() as u64 / 2));
            let failed_validators = std::mem::take(&mut context.failed_validators);
            for submission in self.calls.values_mut() {
                submission.reroute(|validator| failed_validators.contains(&validator), context);
            }
            for (shard, earlier_count) in context.shards.iter_mut().zip(call_counts) {
                let queues = &mut shard.send_queues;
                if queues.count_calls() < earlier_count {
                    queues.policy.scale_demand(queues.count_calls() as f64 / earlier_count as f64);
                }
            }
        }
    }

    pub fn next_deadline(&self, context: &Context) -> Option<Micros> {
        let verify_at = (!self.unverified_replies.is_empty()).then_some(0);
        let start_times = [
            self.calls.get_first().map(|oldest| oldest.started_at),
            self.deferred.get_oldest().map(|oldest| oldest.started_at),
        ];
        let expire_at =
            start_times.into_iter().flatten().min().map(|started_at| context.get_deadline(started_at));
        let release_at =
            context.shards.iter().filter_map(|shard| shard.send_queues.next_deadline(context.now)).min();
        [verify_at, expire_at, release_at, self.get_reroute_deadline(context)].into_iter().flatten().min()
    }
}
