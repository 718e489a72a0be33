//! Records the result of each call in the history and in its sample.

use mojave_checker::RequestTag;
use mojave_client::{CallId, ClientError, ClientEvent, Outcome, ReadResult};
use mojave_types::{BlockHeader, Entry, Micros, OutcomeProof, Query, RejectCode, Status};

use super::{Call, Generator, LATE_THRESHOLD};
use crate::load::CheckoutReport;
use crate::load::gateway::Completion;
use crate::load::sample::{INFINITE_LATENCY_US, Resolution, Sample};
use crate::load::traffic::TicketEffect;

/// An entry that a client accepted as the answer to a request.
#[derive(Clone, Copy)]
struct Accepted<'a> {
    header: &'a BlockHeader,
    index: u32,
    entry: &'a Entry,
    is_conflict: bool,
}

impl<'a> Accepted<'a> {
    fn from_outcome(outcome: &'a Outcome, is_conflict: bool) -> Self {
        Self { header: outcome.header(), index: outcome.entry_index(), entry: outcome.entry(), is_conflict }
    }

    fn from_proof(OutcomeProof { certificate, proven }: &'a OutcomeProof, tag: RequestTag) -> Self {
        let is_conflict = proven.entry.digest != tag.digest;
        Self { header: &certificate.header, index: proven.path.index, entry: &proven.entry, is_conflict }
    }
}

impl Call {
    fn get_tag(&self) -> Option<RequestTag> {
        match self {
            Self::Write { tag, .. } | Self::Duplicate { tag } | Self::Bot { tag } => Some(*tag),
            Self::Read { .. } => None,
        }
    }
}

fn describe_error(error: &ClientError) -> String {
    match error {
        // The text of these varies with the retry hint.
        ClientError::Timeout { last_refusal: Some(_) } => "timeout after a refusal".to_owned(),
        _ => error.to_string(),
    }
}

fn measure_latency(scheduled_at: Micros, now: Micros) -> u32 {
    (now - scheduled_at).try_into().unwrap_or(INFINITE_LATENCY_US)
}

impl Generator<'_> {
    pub(super) fn handle_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Saved { call, outcome } => {
                self.record_stage(call, &outcome, |sample| &mut sample.saved_us)
            }
            ClientEvent::Allocated { call, outcome } => {
                self.record_stage(call, &outcome, |sample| &mut sample.decided_us)
            }
            ClientEvent::Finished { call, result } => {
                let Some(call) = self.calls.remove(call) else { return };
                let result = match &result {
                    Ok(outcome) => Ok(Accepted::from_outcome(outcome, false)),
                    Err(ClientError::IdConflict(outcome)) => Ok(Accepted::from_outcome(outcome, true)),
                    Err(error) => Err(describe_error(error)),
                };
                self.finish_call(call, result);
            }
            ClientEvent::Read { call, result } => {
                if let Some(Call::Read { sample, scheduled_at, started_at, account }) =
                    self.calls.remove(call)
                {
                    match result {
                        Ok(ReadResult { shard, height, answer }) => {
                            let query = Query::Account(account);
                            self.output
                                .history
                                .record_read(started_at, self.now, shard, height, query, answer);
                            self.resolve_sample(sample, scheduled_at, Resolution::Completed);
                        }
                        Err(error) => self.count_failure(sample, &describe_error(&error)),
                    }
                }
            }
            _ => {}
        }
    }

    /// Records an `outcome` that is not final. `get_latency` selects its field in the sample.
    fn record_stage(&mut self, call: CallId, outcome: &Outcome, get_latency: fn(&mut Sample) -> &mut u32) {
        let Some(call) = self.calls.get_mut(call) else { return };
        if let Call::Write { sample, scheduled_at, .. } = call {
            *get_latency(sample) = measure_latency(*scheduled_at, self.now);
        }
        if let Some(tag) = call.get_tag() {
            self.record_answer(tag, Accepted::from_outcome(outcome, false));
        }
    }

    /// Handles the end of a call through a gateway.
    pub(super) fn handle_completion(
        &mut self,
        Completion { mut payload, queue_time, result }: Completion<Call>,
    ) {
        let Some(tag) = payload.get_tag() else { return };
        if let Call::Write { sample, .. } = &mut payload
            && queue_time > LATE_THRESHOLD
        {
            self.result.counters.sent_late += u64::from(!std::mem::replace(&mut sample.is_late, true));
        }
        self.finish_call(
            payload,
            result.as_ref().map(|proof| Accepted::from_proof(proof, tag)).map_err(String::clone),
        );
    }

    fn record_answer(&mut self, tag: RequestTag, Accepted { header, index, entry, is_conflict }: Accepted) {
        match is_conflict {
            true => self.output.history.record_conflict(self.now, tag, header, index, entry),
            false => self.output.history.record_outcome(self.now, tag, header, index, entry),
        }
    }

    /// An error is the reason why the request is unresolved.
    fn finish_call(&mut self, call: Call, result: Result<Accepted, String>) {
        if let (Some(tag), Ok(accepted)) = (call.get_tag(), &result) {
            self.record_answer(tag, *accepted);
        }
        match (call, result) {
            (Call::Write { sample, scheduled_at, effect, .. }, Ok(accepted)) => {
                let resolution = self.count_outcome(accepted, effect);
                let sample = self.resolve_sample(sample, scheduled_at, resolution);
                let is_lost = accepted.entry.status == Status::Rejected(RejectCode::HoldNotFound);
                let CheckoutReport { confirmations, releases } = &mut self.result.checkouts;
                match effect {
                    TicketEffect::Confirm(_, remaining) => {
                        confirmations.record_request(remaining, &sample, is_lost)
                    }
                    TicketEffect::Release(remaining) => releases.record_request(remaining, &sample, is_lost),
                    _ => {}
                }
            }
            (Call::Write { sample, .. }, Err(reason)) => self.count_failure(sample, &reason),
            (Call::Duplicate { .. }, result) => {
                self.result.counters.unresolved_duplicates += u64::from(result.is_err())
            }
            (Call::Bot { .. } | Call::Read { .. }, _) => {}
        }
    }

    fn count_outcome(&mut self, accepted: Accepted, effect: TicketEffect) -> Resolution {
        match accepted.entry.status {
            _ if accepted.is_conflict => self.result.counters.id_conflicts += 1,
            Status::Rejected(code) => *self.rejection_counts.entry(code).or_default() += 1,
            Status::Saved | Status::Settled => {
                // The block of a replay is later than the hold, so a late confirmation may then count as a timely one.
                let age_ms = (self.core_now / 1000) as i64 - accepted.header.ledger_time_ms as i64;
                if let TicketEffect::Checkout(holding) = effect
                    && let Some((delay, write)) =
                        self.traffic.draw_checkout_end(holding, &accepted.entry.seats, age_ms)
                {
                    self.checkout_count += 1;
                    self.checkout_ends.insert((self.now + delay, self.checkout_count), write);
                }
                self.result.counters.confirmed_checkouts +=
                    u64::from(matches!(effect, TicketEffect::Confirm(..)));
                self.traffic.apply_effect(effect);
                self.live.settled += 1;
                return Resolution::Settled;
            }
        }
        self.live.rejected += 1;
        Resolution::Rejected
    }

    fn resolve_sample(&mut self, mut sample: Sample, scheduled_at: Micros, resolution: Resolution) -> Sample {
        let latency_us = measure_latency(scheduled_at, self.now);
        (sample.resolution, sample.final_us) = (resolution, latency_us);
        sample.saved_us = sample.saved_us.min(latency_us);
        sample.decided_us = sample.decided_us.min(latency_us);
        if sample.is_write() {
            self.live.latencies_us.push(latency_us);
        }
        self.output.samples.push(sample);
        sample
    }

    fn count_failure(&mut self, sample: Sample, reason: &str) {
        *self.result.reasons.entry(format!("unresolved: {reason}")).or_default() += 1;
        self.live.unresolved += 1;
        self.output.samples.push(sample);
    }
}
