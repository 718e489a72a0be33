//! One thread of the open-loop load generator: it sends each arrival on schedule and records what returns.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use hashbrown::HashMap;
use mojave_checker::{History, RequestTag};
use mojave_client::{CallId, ClientError, ClientEvent, Driver, Outcome, ReadResult};
use mojave_types::{
    AccountId, ClientMessage, EventId, Micros, Operation, Query, RejectCode, Request, RequestId, RequestKey,
    SeatChoice, SignedRequest, Status, encode,
};
use rand::RngExt;

use super::sample::{INFINITE_LATENCY_US, LoadResult, RequestKind, Resolution, Sample};
use super::sampling::{Arrival, ArrivalProcess};
use super::traffic::{Action, Actor, TicketEffect, Traffic, Write};
use super::{CLIENT_TIMEOUT, LiveCounts, SharedLoad};
use crate::background_file::BackgroundFile;

/// A thread that is behind handles replies after this many arrivals per millisecond of its turn interval.
const MAX_ARRIVALS_PER_MS: Micros = 128;
/// Above this many calls in one thread, arrivals wait. Their latency still runs from the schedule.
const MAX_CALLS_IN_FLIGHT: usize = 400_000;
const LATE_THRESHOLD: Micros = 50_000;
const MIN_DUPLICATE_DELAY: Micros = 1_000_000;
const MAX_DUPLICATE_DELAY: Micros = 20_000_000;
const HISTORY_WRITE_INTERVAL: Micros = 100_000;
const MAX_REPORTED_HOLDERS: usize = 1000;

enum Call {
    Write { sample_index: usize, scheduled_at: Micros, tag: RequestTag, effect: TicketEffect },
    Read { sample_index: usize, scheduled_at: Micros, started_at: Micros, account: AccountId },
    Duplicate { tag: RequestTag },
}

/// What becomes of a request once it is signed.
enum Purpose {
    Submit(TicketEffect),
    Invalid(Defect),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Defect {
    AlteredAfterSigning,
    NoSeats,
    Truncated,
}

pub(super) struct Generator<'a> {
    shared: &'a SharedLoad,
    driver: Driver,
    traffic: Traffic<'a>,
    history: History,
    history_file: &'a mut BackgroundFile,
    started_at: Micros,
    /// The time of the current step on the clock that all threads share.
    now: Micros,
    /// The time of the current step on the driver's clock.
    core_now: Micros,
    calls: HashMap<CallId, Call>,
    /// This turn's requests, which are signed together, and the scheduled time and the purpose of each.
    unsigned: Vec<(Actor, Request)>,
    purposes: Vec<(Micros, Purpose)>,
    /// Keyed by the time to send and a unique number.
    delayed_duplicates: BTreeMap<(Micros, u64), (SignedRequest, RequestTag)>,
    /// Duplicates drawn for arrivals that were not writes. The next writes take them.
    deferred_duplicate_count: u64,
    rejection_counts: BTreeMap<RejectCode, u64>,
    live: LiveCounts,
    result: LoadResult,
}

impl<'a> Generator<'a> {
    pub fn new(
        shared: &'a SharedLoad,
        driver: Driver,
        history_file: &'a mut BackgroundFile,
        seed: u64,
        started_at: Micros,
    ) -> Self {
        Self {
            shared,
            driver,
            traffic: Traffic::new(&shared.model, seed),
            history: History::default(),
            history_file,
            started_at,
            now: 0,
            core_now: 0,
            calls: HashMap::new(),
            unsigned: Vec::new(),
            purposes: Vec::new(),
            delayed_duplicates: BTreeMap::new(),
            deferred_duplicate_count: 0,
            rejection_counts: BTreeMap::new(),
            live: LiveCounts::default(),
            result: LoadResult { thread_count: 1, ..LoadResult::default() },
        }
    }

    /// Generates `share` of the workload's traffic, and returns when every call has ended.
    pub fn run(mut self, share: f64) -> Result<LoadResult> {
        let mut arrivals = ArrivalProcess::new(&self.shared.model.workload.phases, share);
        let mut next_arrival = arrivals.draw_arrival(&mut self.traffic.rng);
        let mut history_written_at = 0;
        let max_arrival_count = MAX_ARRIVALS_PER_MS * self.shared.turn_interval.div_ceil(1000);
        // Growing the vector would stall the thread for as long as copying it takes.
        let expected_count = self.shared.model.workload.estimate_request_count() * share;
        self.result.samples.reserve((expected_count * 1.05) as usize);
        while next_arrival.is_some() || !self.calls.is_empty() || !self.delayed_duplicates.is_empty() {
            self.shared.require_active()?;
            self.read_clocks();
            let turn_started_at = self.now;
            let mut arrival_count = 0;
            while let Some(arrival) = next_arrival.filter(|arrival| self.is_due(*arrival))
                && arrival_count < max_arrival_count
            {
                self.handle_arrival(arrival)?;
                next_arrival = arrivals.draw_arrival(&mut self.traffic.rng);
                arrival_count += 1;
            }
            self.sign_and_send()?;
            self.send_delayed_duplicates()?;
            self.driver.run_once(Duration::ZERO)?;
            self.read_clocks();
            while let Some(event) = self.driver.core.next_event() {
                self.handle_event(event);
            }
            self.shared.add_live_counts(&mut self.live);
            if self.now - history_written_at > HISTORY_WRITE_INTERVAL {
                self.write_history()?;
                history_written_at = self.now;
            }
            if arrival_count < max_arrival_count {
                let remaining =
                    (turn_started_at + self.shared.turn_interval).saturating_sub(self.shared.clock.now());
                std::thread::sleep(Duration::from_micros(remaining));
            }
        }
        self.finish()
    }

    fn read_clocks(&mut self) {
        (self.now, self.core_now) = (self.shared.clock.now(), self.driver.now());
    }

    /// Returns a time that is not after the present on any generator's clock.
    fn get_call_start(&self) -> Micros {
        self.now.saturating_sub(self.shared.clock_error)
    }

    fn write_history(&mut self) -> Result<()> {
        self.history.drain_to(self.history_file).context("cannot write the history")
    }

    fn finish(mut self) -> Result<LoadResult> {
        self.write_history()?;
        let client = self.driver.core.get_counters();
        let mut result = self.result;
        result.counters.substitutions = self.traffic.substitution_count;
        result.counters.client_resends = client.resends;
        result.counters.client_refusals = client.refusals;
        result.counters.client_invalid_replies = client.invalid_replies;
        result.ticket_holders = self.traffic.list_holders().take(MAX_REPORTED_HOLDERS).collect();
        for (code, count) in self.rejection_counts {
            result.reasons.insert(crate::report::get_variant_name(code), count);
        }
        Ok(result)
    }

    fn get_scheduled_time(&self, arrival: Arrival) -> Micros {
        self.started_at + (arrival.time_s * 1e6) as Micros
    }

    fn is_due(&self, arrival: Arrival) -> bool {
        let scheduled_at = self.get_scheduled_time(arrival);
        let has_room = self.calls.len() < MAX_CALLS_IN_FLIGHT;
        scheduled_at <= self.now && (has_room || self.now - scheduled_at > CLIENT_TIMEOUT)
    }

    fn handle_arrival(&mut self, arrival: Arrival) -> Result<()> {
        let phase = &self.shared.model.workload.phases[arrival.phase_index];
        let scheduled_at = self.get_scheduled_time(arrival);
        if self.now - scheduled_at > CLIENT_TIMEOUT {
            self.result.counters.never_sent += 1;
            let account = self.shared.model.get_account(self.traffic.draw_transfer().sender);
            self.add_sample(scheduled_at, RequestKind::Transfer, account, None);
            self.live.unresolved += 1;
            return Ok(());
        }
        self.deferred_duplicate_count += u64::from(self.traffic.rng.random_bool(phase.duplicate_fraction));
        if self.traffic.rng.random_bool(phase.double_spend_fraction) {
            self.result.counters.conflicting_pairs += 1;
            let shared_id = self.traffic.rng.random_bool(0.5).then(|| self.create_request_id());
            for write in self.traffic.draw_conflicting_pair() {
                let id = shared_id.unwrap_or_else(|| self.create_request_id());
                self.queue_write(scheduled_at, write, id, None);
            }
        }
        if self.traffic.rng.random_bool(phase.invalid_fraction) {
            self.queue_invalid(scheduled_at);
            return Ok(());
        }
        match self.traffic.draw_action(arrival) {
            Action::Write(write) => {
                let id = self.create_request_id();
                self.queue_write(scheduled_at, write, id, None);
                Ok(())
            }
            Action::Read(account) => {
                let sample_index = self.add_sample(scheduled_at, RequestKind::Read, account, None);
                let call = self.driver.core.read(Query::Account(account), self.core_now)?;
                // The history needs the real start: a read that was sent late must reflect more.
                self.calls.insert(
                    call,
                    Call::Read { sample_index, scheduled_at, started_at: self.get_call_start(), account },
                );
                Ok(())
            }
        }
    }

    fn create_request_id(&mut self) -> RequestId {
        self.driver.core.create_request_id(self.core_now)
    }

    fn add_sample(
        &mut self,
        scheduled_at: Micros,
        kind: RequestKind,
        sender: AccountId,
        counterparty: Option<AccountId>,
    ) -> usize {
        self.result.counters.sent_late += u64::from(self.now - scheduled_at > LATE_THRESHOLD);
        self.live.offered += 1;
        self.result.samples.push(Sample {
            scheduled_ms: ((scheduled_at - self.started_at) / 1000) as u32,
            saved_us: INFINITE_LATENCY_US,
            final_us: INFINITE_LATENCY_US,
            buckets: [sender.bucket(), counterparty.unwrap_or(sender).bucket()],
            kind,
            resolution: if kind == RequestKind::Invalid {
                Resolution::Completed
            } else {
                Resolution::Unresolved
            },
        });
        self.result.samples.len() - 1
    }

    fn queue_write(&mut self, scheduled_at: Micros, write: Write, id: RequestId, defect: Option<Defect>) {
        let key = RequestKey { account: self.shared.model.get_account(write.sender), id };
        self.unsigned.push((write.sender, Request { key, expires_at_ms: None, operation: write.operation }));
        self.purposes.push((scheduled_at, defect.map_or(Purpose::Submit(write.effect), Purpose::Invalid)));
    }

    fn sign_and_send(&mut self) -> Result<()> {
        let SharedLoad { wallets, model, network, .. } = self.shared;
        let requests = wallets.sign_requests(model, network, std::mem::take(&mut self.unsigned));
        self.read_clocks();
        for (request, (scheduled_at, purpose)) in requests.into_iter().zip(std::mem::take(&mut self.purposes))
        {
            match purpose {
                Purpose::Submit(effect) => self.send_write(scheduled_at, request, effect)?,
                Purpose::Invalid(defect) => self.send_invalid(scheduled_at, request, defect),
            }
        }
        Ok(())
    }

    fn send_write(
        &mut self,
        scheduled_at: Micros,
        request: SignedRequest,
        effect: TicketEffect,
    ) -> Result<()> {
        let kind = match request.request.operation {
            Operation::Transfer { .. } => RequestKind::Transfer,
            Operation::Purchase { .. } => RequestKind::Purchase,
            _ => RequestKind::TicketOperation,
        };
        let counterparty = request.request.operation.get_counterparty();
        let sample_index = self.add_sample(scheduled_at, kind, request.request.key.account, counterparty);
        let tag = self.history.record_request(self.get_call_start(), &request);
        let duplicate = (self.deferred_duplicate_count > 0).then(|| request.clone());
        let call = self.driver.core.submit(request, self.core_now)?;
        self.calls.insert(call, Call::Write { sample_index, scheduled_at, tag, effect });
        if let Some(request) = duplicate {
            self.send_duplicate(request, tag);
        }
        Ok(())
    }

    fn send_duplicate(&mut self, request: SignedRequest, tag: RequestTag) {
        self.deferred_duplicate_count -= 1;
        self.result.counters.duplicates += 1;
        if self.traffic.rng.random_bool(0.5) {
            self.driver.core.send_duplicate(&request, self.core_now);
            return;
        }
        // The delay shrinks towards the end, so that duplicates prolong the run by the minimum delay only.
        let ends_at = self.started_at + (self.shared.model.workload.get_duration_s() * 1e6) as Micros;
        let max_delay = (ends_at.saturating_sub(self.now) + MIN_DUPLICATE_DELAY).min(MAX_DUPLICATE_DELAY);
        let due_at = self.now + self.traffic.rng.random_range(MIN_DUPLICATE_DELAY..=max_delay);
        self.delayed_duplicates.insert((due_at, self.result.counters.duplicates), (request, tag));
    }

    fn send_delayed_duplicates(&mut self) -> Result<()> {
        while let Some(entry) =
            self.delayed_duplicates.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            let (request, tag) = entry.remove();
            let call = self.driver.core.submit(request, self.core_now)?;
            self.calls.insert(call, Call::Duplicate { tag });
        }
        Ok(())
    }

    fn queue_invalid(&mut self, scheduled_at: Micros) {
        let defects =
            [Defect::AlteredAfterSigning, Defect::AlteredAfterSigning, Defect::NoSeats, Defect::Truncated];
        let defect = defects[self.traffic.rng.random_range(0..defects.len())];
        let mut write = self.traffic.draw_transfer();
        if defect == Defect::NoSeats {
            let seller = self.shared.model.get_account(write.sender);
            let (event, seats) = (EventId { issuer: seller, number: 0 }, SeatChoice::Named(Vec::new()));
            write.operation = Operation::Purchase { seller, event, seats, max_total: 1 };
        }
        let id = self.create_request_id();
        self.queue_write(scheduled_at, write, id, Some(defect));
    }

    fn send_invalid(&mut self, scheduled_at: Micros, mut request: SignedRequest, defect: Defect) {
        let account = request.request.key.account;
        if defect == Defect::AlteredAfterSigning {
            request.request.expires_at_ms = Some(u64::MAX);
        }
        if defect != Defect::Truncated {
            self.history.record_request(self.get_call_start(), &request);
        }
        let mut frame = encode(&ClientMessage::Submit(request));
        if defect == Defect::Truncated {
            frame.truncate(frame.len() / 2);
        }
        self.add_sample(scheduled_at, RequestKind::Invalid, account, None);
        let validator = self.driver.core.choose_validator(account, self.core_now);
        self.driver.core.send_raw(validator, &frame);
    }

    fn measure_latency(&self, scheduled_at: Micros) -> u32 {
        (self.now - scheduled_at).try_into().unwrap_or(INFINITE_LATENCY_US)
    }

    fn handle_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Saved { call, outcome } => match self.calls.get(&call) {
                Some(&Call::Write { sample_index, scheduled_at, tag, .. }) => {
                    self.result.samples[sample_index].saved_us = self.measure_latency(scheduled_at);
                    self.history.record_outcome(self.now, tag, outcome.header(), &outcome.proven);
                }
                Some(&Call::Duplicate { tag }) => {
                    self.history.record_outcome(self.now, tag, outcome.header(), &outcome.proven);
                }
                Some(Call::Read { .. }) | None => {}
            },
            ClientEvent::Finished { call, result } => match self.calls.remove(&call) {
                Some(Call::Write { sample_index, scheduled_at, tag, effect }) => {
                    self.record_result(tag, &result);
                    self.finish_write(sample_index, scheduled_at, effect, result);
                }
                Some(Call::Duplicate { tag }) => {
                    self.result.counters.unresolved_duplicates +=
                        u64::from(!self.record_result(tag, &result));
                }
                Some(Call::Read { .. }) | None => {}
            },
            ClientEvent::Read { call, result } => {
                if let Some(Call::Read { sample_index, scheduled_at, started_at, account }) =
                    self.calls.remove(&call)
                {
                    match result {
                        Ok(ReadResult { shard, height, answer }) => {
                            let query = Query::Account(account);
                            self.history.record_read(started_at, self.now, shard, height, query, answer);
                            self.resolve_sample(sample_index, scheduled_at, Resolution::Completed);
                        }
                        Err(error) => self.count_failure(&error),
                    }
                }
            }
            _ => {}
        }
    }

    /// Returns whether `result` is a certified outcome.
    fn record_result(&mut self, tag: RequestTag, result: &Result<Outcome, ClientError>) -> bool {
        match result {
            Ok(outcome) => self.history.record_outcome(self.now, tag, outcome.header(), &outcome.proven),
            Err(ClientError::IdConflict(outcome)) => {
                self.history.record_conflict(self.now, tag, outcome.header(), &outcome.proven);
            }
            Err(_) => return false,
        }
        true
    }

    fn finish_write(
        &mut self,
        sample_index: usize,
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
                return self.resolve_sample(sample_index, scheduled_at, Resolution::Settled);
            }
            Err(error) => return self.count_failure(&error),
        }
        self.live.rejected += 1;
        self.resolve_sample(sample_index, scheduled_at, Resolution::Rejected);
    }

    fn resolve_sample(&mut self, sample_index: usize, scheduled_at: Micros, resolution: Resolution) {
        let latency_us = self.measure_latency(scheduled_at);
        let sample = &mut self.result.samples[sample_index];
        (sample.resolution, sample.final_us) = (resolution, latency_us);
        sample.saved_us = sample.saved_us.min(latency_us);
        if sample.is_write() {
            self.live.latencies_us.push(latency_us);
        }
    }

    fn count_failure(&mut self, error: &ClientError) {
        let reason = match error {
            // The text of these varies with the retry hint.
            ClientError::Timeout { last_refusal: Some(_) } => "timeout after a refusal".to_owned(),
            _ => error.to_string(),
        };
        *self.result.reasons.entry(format!("unresolved: {reason}")).or_default() += 1;
        self.live.unresolved += 1;
    }
}
