//! One thread of the open-loop load generator: its state, and the loop that keeps the schedule of arrivals.

mod bots;
mod decision_sampler;
mod old_requests;
mod outcomes;
mod requests;
mod transport;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use mojave_checker::RequestTag;
use mojave_client::{CallTable, Driver};
use mojave_types::{AccountId, Micros, RejectCode, Request, SignedRequest};

use self::decision_sampler::DecisionSampler;
use self::old_requests::RequestReservoir;
use self::requests::Purpose;
use super::gateway::GatewayClient;
use super::output::ThreadOutput;
use super::sample::{LoadResult, Sample, get_variant_name};
use super::sampling::{Arrival, ArrivalProcess};
use super::traffic::{Actor, TicketEffect, Traffic, Write};
use super::{CLIENT_TIMEOUT, LiveCounts, SharedLoad};
use crate::workload::CallerKind;

/// A thread that is behind handles replies after this many arrivals per millisecond of its turn interval.
const MAX_ARRIVALS_PER_MS: Micros = 128;
/// Above this many calls in one thread, arrivals wait. Their latency still runs from the schedule.
pub const MAX_CALLS_IN_FLIGHT: usize = 400_000;
pub(super) const LATE_THRESHOLD: Micros = 50_000;
pub(super) const FLUSH_INTERVAL: Micros = 100_000;
const MAX_REPORTED_HOLDERS: usize = 1000;

pub(super) enum Call {
    Write { sample: Sample, scheduled_at: Micros, tag: RequestTag, effect: TicketEffect },
    Read { sample: Sample, scheduled_at: Micros, started_at: Micros, account: AccountId },
    Duplicate { tag: RequestTag },
    Bot { tag: RequestTag },
}

pub(super) struct Generator<'a> {
    shared: &'a SharedLoad,
    driver: Driver,
    gateway: Option<GatewayClient<Call>>,
    traffic: Traffic<'a>,
    output: &'a mut ThreadOutput,
    started_at: Micros,
    /// The time of the current step on the clock that all threads share.
    now: Micros,
    /// The time of the current step on the driver's clock.
    core_now: Micros,
    calls: CallTable<Call>,
    /// The last time at which an arrival was due while `MAX_CALLS_IN_FLIGHT` calls were in flight.
    held_back_at: Micros,
    /// This turn's requests, which are signed together, and the scheduled time and the purpose of each.
    unsigned: Vec<(Actor, Request)>,
    purposes: Vec<(Micros, Purpose)>,
    /// Keyed by the time to send and a unique number.
    delayed_duplicates: BTreeMap<(Micros, u64), (SignedRequest, RequestTag)>,
    /// Confirmations and releases, keyed by the time to send and a unique number.
    checkout_ends: BTreeMap<(Micros, u64), Write>,
    checkout_count: u64,
    /// Duplicates drawn for arrivals that were not writes. The next writes take them.
    deferred_duplicate_count: u64,
    /// Present if a phase has old requests.
    sent_requests: Option<RequestReservoir>,
    decision_sampler: DecisionSampler,
    last_bot_request: Option<SignedRequest>,
    rejection_counts: BTreeMap<RejectCode, u64>,
    live: LiveCounts,
    result: LoadResult,
}

impl<'a> Generator<'a> {
    pub fn new(
        shared: &'a SharedLoad,
        driver: Driver,
        gateway: Option<GatewayClient<Call>>,
        output: &'a mut ThreadOutput,
        seed: u64,
        started_at: Micros,
    ) -> Self {
        Self {
            shared,
            driver,
            gateway,
            traffic: Traffic::new(&shared.model, seed),
            output,
            started_at,
            now: 0,
            core_now: 0,
            calls: CallTable::default(),
            held_back_at: 0,
            unsigned: Vec::new(),
            purposes: Vec::new(),
            delayed_duplicates: BTreeMap::new(),
            checkout_ends: BTreeMap::new(),
            checkout_count: 0,
            deferred_duplicate_count: 0,
            sent_requests: (shared.model.workload.phases.iter())
                .any(|phase| phase.old_request_fraction > 0.0)
                .then(RequestReservoir::default),
            decision_sampler: DecisionSampler::default(),
            last_bot_request: None,
            rejection_counts: BTreeMap::new(),
            live: LiveCounts::default(),
            result: LoadResult { thread_count: 1, ..LoadResult::default() },
        }
    }

    /// Generates `share` of the traffic of `callers`, and returns when every call has ended.
    pub fn run(mut self, callers: CallerKind, share: f64) -> Result<LoadResult> {
        let mut arrivals = ArrivalProcess::new(&self.shared.model.workload.phases, callers, share);
        let mut next_arrival = arrivals.draw_arrival(&mut self.traffic.rng);
        let mut flushed_at = 0;
        let max_arrival_count = MAX_ARRIVALS_PER_MS * self.shared.turn_interval.div_ceil(1000);
        while next_arrival.is_some() || (callers == CallerKind::Fans && self.has_unfinished_calls()) {
            self.shared.require_active()?;
            self.read_clocks();
            let turn_started_at = self.now;
            if callers == CallerKind::Bots && self.now > self.get_end_time() {
                break;
            }
            let mut arrival_count = 0;
            while let Some(arrival) = next_arrival.filter(|arrival| self.is_due(*arrival))
                && arrival_count < max_arrival_count
            {
                if callers == CallerKind::Bots {
                    self.handle_bot_arrival(arrival);
                } else {
                    self.handle_arrival(arrival)?;
                }
                next_arrival = arrivals.draw_arrival(&mut self.traffic.rng);
                arrival_count += 1;
            }
            self.queue_checkout_ends();
            let is_held_back = arrival_count < max_arrival_count
                && next_arrival.is_some_and(|arrival| self.get_scheduled_time(arrival) <= self.now);
            self.sign_and_send()?;
            if is_held_back {
                self.held_back_at = turn_started_at;
            }
            self.send_delayed_duplicates()?;
            self.driver.run_once(Duration::ZERO)?;
            self.read_clocks();
            while let Some(event) = self.driver.core.next_event() {
                self.handle_event(event);
            }
            self.poll_gateways()?;
            self.shared.add_live_counts(&mut self.live);
            if self.now - flushed_at > FLUSH_INTERVAL {
                self.output.flush()?;
                flushed_at = self.now;
            }
            if arrival_count < max_arrival_count {
                let remaining =
                    (turn_started_at + self.shared.turn_interval).saturating_sub(self.shared.clock.now());
                std::thread::sleep(Duration::from_micros(remaining));
            }
        }
        Ok(self.finish(callers))
    }

    fn has_unfinished_calls(&self) -> bool {
        self.count_calls() > 0 || !self.delayed_duplicates.is_empty() || !self.checkout_ends.is_empty()
    }

    fn read_clocks(&mut self) {
        (self.now, self.core_now) = (self.shared.clock.now(), self.driver.now());
    }

    /// Returns a time that is not after the present on any generator's clock.
    fn get_call_start(&self) -> Micros {
        self.now.saturating_sub(self.shared.clock_error)
    }

    fn finish(self, callers: CallerKind) -> LoadResult {
        let gateway = self.gateway.as_ref();
        let clients = [Some(self.driver.core.get_counters()), gateway.map(|gateway| gateway.counters)];
        let mut result = self.result;
        result.counters.substitutions = self.traffic.substitution_count;
        result.counters.ordering_fans = self.traffic.ordering_fan_count;
        result.counters.ordering_bots = self.traffic.ordering_bot_count;
        result.counters.dropped_untracked = gateway.map_or(0, |gateway| gateway.dropped_count);
        for client in clients.into_iter().flatten().filter(|_| callers == CallerKind::Fans) {
            result.counters.client_resends += client.resends;
            result.counters.client_refusals += client.refusals;
            result.counters.client_invalid_replies += client.invalid_replies;
        }
        result.ticket_holders = self.traffic.list_holders().take(MAX_REPORTED_HOLDERS).collect();
        for (code, count) in self.rejection_counts {
            result.reasons.insert(get_variant_name(code), count);
        }
        result
    }

    /// Returns the end of the last phase.
    fn get_end_time(&self) -> Micros {
        self.started_at + (self.shared.model.workload.get_duration_s() * 1e6) as Micros
    }

    fn get_scheduled_time(&self, arrival: Arrival) -> Micros {
        self.started_at + (arrival.time_s * 1e6) as Micros
    }

    fn is_due(&self, arrival: Arrival) -> bool {
        let scheduled_at = self.get_scheduled_time(arrival);
        let has_room = self.count_calls() < MAX_CALLS_IN_FLIGHT;
        scheduled_at <= self.now && (has_room || self.now - scheduled_at > CLIENT_TIMEOUT)
    }
}
