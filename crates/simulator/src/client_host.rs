//! One simulated client process: the production client, and the record of what it sent and received.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_checker::{BlockLog, History, RequestTag};
use mojave_client::{CallId, ClientCore, ClientError, ClientEvent, Outcome, ReadResult};
use mojave_types::{
    Answer, ControlView, Height, Micros, Network, Query, Refusal, RequestKey, ShardId, SignedPlan,
    SignedRequest,
};

use crate::agenda::{Agenda, Event, PollTimer};
use crate::scenario::Scenario;
use crate::summary::{Counter, RunSummary};
use crate::traffic::{Traffic, may_have_unknown_key};

const TURN_DURATION: Micros = 1000;

enum Call {
    Submit(RequestTag, Box<SignedRequest>),
    Read { started_at: Micros, query: Query },
    Follow { last_height: Height },
}

#[derive(Default)]
pub struct Records {
    pub history: History,
    pub blocks: BlockLog,
    /// The newest result of each request.
    pub results: BTreeMap<RequestKey, Result<Outcome, ClientError>>,
    /// When each request was first reported as saved, and when it last ended.
    pub saved_times: BTreeMap<RequestKey, Micros>,
    pub end_times: BTreeMap<RequestKey, Micros>,
    pub summary: RunSummary,
}

pub struct ClientHost {
    index: usize,
    network: Arc<Network>,
    max_clock_skew: Micros,
    has_short_retention: bool,
    pub core: ClientCore,
    calls: BTreeMap<CallId, Call>,
    /// The read that a script waits for, and its result.
    pub awaited_read: Option<(CallId, Option<ReadResult>)>,
    /// The plan in flight. Nothing waits for its verdict.
    plan_call: Option<CallId>,
    poll_timer: PollTimer,
}

impl ClientHost {
    pub fn new(index: usize, network: Arc<Network>, scenario: &Scenario, seed: [u8; 32]) -> Self {
        let core = ClientCore::new(network.clone(), scenario.build_client_config(), seed);
        Self {
            index,
            network,
            max_clock_skew: scenario.max_clock_skew,
            has_short_retention: scenario.has_short_retention,
            core,
            calls: BTreeMap::new(),
            awaited_read: None,
            plan_call: None,
            poll_timer: PollTimer::default(),
        }
    }

    /// Restarts the client with the genesis of a restore. It repeats its open requests and reads.
    pub fn replace_network(
        &mut self,
        network: Arc<Network>,
        scenario: &Scenario,
        seed: [u8; 32],
        agenda: &mut Agenda,
    ) {
        self.core = ClientCore::new(network.clone(), scenario.build_client_config(), seed);
        (self.network, self.plan_call) = (network, None);
        for call in std::mem::take(&mut self.calls).into_values() {
            let id = match &call {
                Call::Submit(_, request) => self.core.submit(SignedRequest::clone(request), agenda.now),
                Call::Read { query, .. } => self.core.read(query.clone(), agenda.now),
                Call::Follow { .. } => continue,
            };
            self.track(id, call, agenda);
        }
    }

    pub fn wake(&mut self, agenda: &mut Agenda) {
        self.poll_timer.request(agenda.now + TURN_DURATION, Event::PollClient(self.index), agenda);
    }

    fn track(&mut self, id: Result<CallId, ClientError>, call: Call, agenda: &mut Agenda) -> CallId {
        let id = id.expect("a simulated client stays far below its limits");
        self.calls.insert(id, call);
        self.wake(agenda);
        id
    }

    pub fn submit(&mut self, request: SignedRequest, records: &mut Records, agenda: &mut Agenda) {
        let tag = records.history.record_request(agenda.now, &request);
        let id = self.core.submit(request.clone(), agenda.now);
        self.track(id, Call::Submit(tag, Box::new(request)), agenda);
    }

    pub fn read(&mut self, query: Query, agenda: &mut Agenda) -> CallId {
        let id = self.core.read(query.clone(), agenda.now);
        self.track(id, Call::Read { started_at: agenda.now, query }, agenda)
    }

    pub fn cancel_plan(&mut self) {
        self.plan_call.take().into_iter().for_each(|call| self.core.cancel(call));
    }

    pub fn submit_plan(&mut self, plan: SignedPlan, agenda: &mut Agenda) {
        self.cancel_plan();
        self.plan_call = self.core.submit_plan(plan, agenda.now).ok();
        self.wake(agenda);
    }

    pub fn fetch_blocks(&mut self, shard: ShardId, last_height: Height, agenda: &mut Agenda) {
        let id = self.core.follow_blocks(shard, Height(1), agenda.now);
        self.track(id, Call::Follow { last_height }, agenda);
    }

    pub fn count_calls(&self) -> usize {
        self.calls.len()
    }

    /// Returns the counter of `refusal` if a correct network may end the request `signed` with it at `now`.
    fn justify_refusal(&self, signed: &SignedRequest, refusal: Refusal, now: Micros) -> Option<Counter> {
        let newest_ledger_time_ms = (now + self.max_clock_skew) / 1000;
        let retained_until_ms =
            signed.request.key.id.timestamp_ms() + self.network.genesis.parameters.record_retention_ms;
        match refusal {
            Refusal::BadSignature if !signed.verify(&self.network) => Some(Counter::BadSignatures),
            Refusal::UnknownKey if may_have_unknown_key(signed) => Some(Counter::UnknownKeys),
            Refusal::Expired
                if signed
                    .request
                    .expires_at_ms
                    .is_some_and(|expires_at_ms| expires_at_ms < newest_ledger_time_ms) =>
            {
                [Refusal::UnknownKey, Refusal::IdInFuture]
                    .into_iter()
                    .find_map(|cause| self.justify_refusal(signed, cause, now))
            }
            Refusal::OutcomeUnknown if retained_until_ms < newest_ledger_time_ms => Some(Counter::PrunedIds),
            // Under faults, ledger time may trail even an undated id by more than a short lead.
            Refusal::IdInFuture if self.has_short_retention => Some(Counter::FutureIds),
            _ => None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn describe_calls(&self) -> Vec<String> {
        let describe = |call: &Call| match call {
            Call::Submit(_, signed) => {
                format!("{:?} in bucket {}", signed.request, signed.request.key.account.bucket())
            }
            Call::Read { query, .. } => format!("{query:?}"),
            Call::Follow { last_height } => format!("blocks up to {last_height}"),
        };
        self.calls.values().take(3).map(describe).collect()
    }

    /// Runs one turn. Returns the control state if a read of it has finished.
    pub fn poll(
        &mut self,
        traffic: &mut Traffic,
        records: &mut Records,
        agenda: &mut Agenda,
    ) -> Result<Option<Box<ControlView>>, String> {
        if !self.poll_timer.fire(agenda.now) {
            return Ok(None);
        }
        self.core.poll(agenda.now);
        let mut view = None;
        while let Some(event) = self.core.next_event() {
            view = self.record_event(event, traffic, records, agenda.now)?.or(view);
        }
        Ok(view)
    }

    pub fn schedule_deadline(&mut self, agenda: &mut Agenda) {
        if let Some(deadline) = self.core.next_deadline() {
            self.poll_timer.request(
                deadline.max(agenda.now + TURN_DURATION),
                Event::PollClient(self.index),
                agenda,
            );
        }
    }

    fn record_event(
        &mut self,
        event: ClientEvent,
        traffic: &mut Traffic,
        records: &mut Records,
        now: Micros,
    ) -> Result<Option<Box<ControlView>>, String> {
        let history = &mut records.history;
        match event {
            ClientEvent::Saved { call, outcome } | ClientEvent::Allocated { call, outcome } => {
                if let Some(Call::Submit(tag, signed)) = self.calls.get(&call) {
                    records.saved_times.entry(signed.request.key).or_insert(now);
                    history.record_outcome(
                        now,
                        *tag,
                        outcome.header(),
                        outcome.entry_index(),
                        outcome.entry(),
                    );
                }
            }
            ClientEvent::Finished { call, result } => {
                let Some(Call::Submit(tag, signed)) = self.calls.remove(&call) else {
                    return Err("a call finished twice".to_owned());
                };
                records.results.insert(signed.request.key, result.clone());
                records.end_times.insert(signed.request.key, now);
                match result {
                    Ok(outcome) => {
                        history.record_outcome(
                            now,
                            tag,
                            outcome.header(),
                            outcome.entry_index(),
                            outcome.entry(),
                        );
                        traffic.observe_outcome(&signed.request, outcome.entry());
                    }
                    Err(ClientError::IdConflict(outcome)) => history.record_conflict(
                        now,
                        tag,
                        outcome.header(),
                        outcome.entry_index(),
                        outcome.entry(),
                    ),
                    Err(ClientError::Refused(refusal))
                        if let Some(counter) = self.justify_refusal(&signed, refusal, now) =>
                    {
                        records.summary.add(counter, 1)
                    }
                    Err(error) => return Err(format!("{:?} failed: {error}", signed.request)),
                }
            }
            ClientEvent::Read { call, result } => {
                let Some(Call::Read { started_at, query }) = self.calls.remove(&call) else {
                    return Err("a read finished twice".to_owned());
                };
                let read = result.map_err(|error| format!("{query:?} failed: {error}"))?;
                if let Some((_, result)) = self.awaited_read.as_mut().filter(|awaited| awaited.0 == call) {
                    *result = Some(read.clone());
                }
                if let Answer::Control(view) = read.answer {
                    return Ok(Some(view));
                }
                history.record_read(started_at, now, read.shard, read.height, query, read.answer);
            }
            ClientEvent::Blocks { call, result } => {
                for block in result.map_err(|error| format!("following blocks failed: {error}"))? {
                    records.blocks.push(&block);
                    if matches!(self.calls.get(&call), Some(Call::Follow { last_height }) if *last_height == block.certificate.header.height)
                    {
                        self.calls.remove(&call);
                        self.core.cancel(call);
                    }
                }
            }
            ClientEvent::LookedUp { .. }
            | ClientEvent::PlanDecided { .. }
            | ClientEvent::HeaderPath { .. }
            | ClientEvent::AdditionSignatures { .. }
            | ClientEvent::ValidatorStatus { .. } => {}
        }
        Ok(None)
    }
}
