//! Records the result of each call in the history and in its sample.

use mojave_checker::RequestTag;
use mojave_client::{ClientError, ClientEvent, Outcome, ReadResult};
use mojave_types::{Micros, Query, Status};

use super::{Call, Generator};
use crate::load::sample::{INFINITE_LATENCY_US, Resolution, Sample};
use crate::load::traffic::TicketEffect;

fn measure_latency(scheduled_at: Micros, now: Micros) -> u32 {
    (now - scheduled_at).try_into().unwrap_or(INFINITE_LATENCY_US)
}

impl Generator<'_> {
    pub(super) fn handle_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Saved { call, outcome } => {
                let tag = match self.calls.get_mut(call) {
                    Some(Call::Write { sample, scheduled_at, tag, .. }) => {
                        sample.saved_us = measure_latency(*scheduled_at, self.now);
                        *tag
                    }
                    Some(Call::Duplicate { tag } | Call::Bot { tag }) => *tag,
                    Some(Call::Read { .. }) | None => return,
                };
                self.output.history.record_outcome(
                    self.now,
                    tag,
                    outcome.header(),
                    outcome.entry_index(),
                    outcome.entry(),
                );
            }
            ClientEvent::Finished { call, result } => match self.calls.remove(call) {
                Some(Call::Write { sample, scheduled_at, tag, effect }) => {
                    self.record_result(tag, &result);
                    self.finish_write(sample, scheduled_at, effect, result);
                }
                Some(Call::Duplicate { tag }) => {
                    self.result.counters.unresolved_duplicates +=
                        u64::from(!self.record_result(tag, &result));
                }
                Some(Call::Bot { tag }) => drop(self.record_result(tag, &result)),
                Some(Call::Read { .. }) | None => {}
            },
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
                        Err(error) => self.count_failure(sample, &error),
                    }
                }
            }
            _ => {}
        }
    }

    /// Returns whether `result` is a certified outcome.
    fn record_result(&mut self, tag: RequestTag, result: &Result<Outcome, ClientError>) -> bool {
        match result {
            Ok(outcome) => self.output.history.record_outcome(
                self.now,
                tag,
                outcome.header(),
                outcome.entry_index(),
                outcome.entry(),
            ),
            Err(ClientError::IdConflict(outcome)) => {
                self.output.history.record_conflict(
                    self.now,
                    tag,
                    outcome.header(),
                    outcome.entry_index(),
                    outcome.entry(),
                );
            }
            Err(_) => return false,
        }
        true
    }

    fn finish_write(
        &mut self,
        sample: Sample,
        scheduled_at: Micros,
        effect: TicketEffect,
        result: Result<Outcome, ClientError>,
    ) {
        match result.map(|outcome| outcome.status()) {
            Ok(Status::Rejected(code)) => *self.rejection_counts.entry(code).or_default() += 1,
            Err(ClientError::IdConflict(_)) => self.result.counters.id_conflicts += 1,
            Ok(_) => {
                self.traffic.apply_effect(effect);
                self.live.settled += 1;
                return self.resolve_sample(sample, scheduled_at, Resolution::Settled);
            }
            Err(error) => return self.count_failure(sample, &error),
        }
        self.live.rejected += 1;
        self.resolve_sample(sample, scheduled_at, Resolution::Rejected);
    }

    fn resolve_sample(&mut self, mut sample: Sample, scheduled_at: Micros, resolution: Resolution) {
        let latency_us = measure_latency(scheduled_at, self.now);
        (sample.resolution, sample.final_us) = (resolution, latency_us);
        sample.saved_us = sample.saved_us.min(latency_us);
        if sample.is_write() {
            self.live.latencies_us.push(latency_us);
        }
        self.output.samples.push(sample);
    }

    fn count_failure(&mut self, sample: Sample, error: &ClientError) {
        let reason = match error {
            // The text of these varies with the retry hint.
            ClientError::Timeout { last_refusal: Some(_) } => "timeout after a refusal".to_owned(),
            _ => error.to_string(),
        };
        *self.result.reasons.entry(format!("unresolved: {reason}")).or_default() += 1;
        self.live.unresolved += 1;
        self.output.samples.push(sample);
    }
}
