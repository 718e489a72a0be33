//! Decides when a request is sent to the ledger, so that busy accounts cannot make others wait.
//!
//! The request of a light sender is sent at once while its route has a free slot. The others share a window per route, in turns by the rank of their
//! sender, caller, counterparty and account. The window holds what the route drains at a nearly normal latency, so the excess waits
//! here, where callers are known, and not in the clients that all callers share
//! (`journal/decisions/gateway-fairness.md`).

mod connection_shares;
mod granted_holds;
mod route_progress;
mod route_slots;
mod slot_queue;
mod sold_out;
mod window;

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use mojave_flow::{SenderRank, SenderRanks};
use mojave_types::{AccountId, Micros, Operation, ShardId, SignedRequest, Status};
use tokio::time::Instant;

use self::connection_shares::{CALL_WEIGHT, ConnectionShares};
use self::granted_holds::{GrantedHolds, HoldKey, find_hold_key};
pub use self::route_progress::ProgressKey;
use self::route_progress::RouteProgress;
pub use self::route_slots::RouteSlot;
use self::route_slots::RouteSlots;
use self::slot_queue::Parties;
use self::sold_out::{PrimaryOrder, SoldOutEvents};
pub use self::window::Completion;
use self::window::{RequestKind, Slot, Window};
use crate::access::CallerId;
use crate::error::{ApiError, Code};

/// A request is late, and frees its slot, after this multiple of its window's target latency.
const LATE_TARGET_FACTOR: u64 = 4;
/// The most by which that may exceed the normal latency limit.
const MAX_LIMIT_FACTOR: u32 = 32;

/// The shards that must work for a hop on an account to execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RouteEnd {
    pub owner: ShardId,
    /// The source of a move of the account's bucket that has switched. `owner` parks the hop until its handoff.
    pub handoff_source: Option<ShardId>,
}

impl RouteEnd {
    pub const fn new(owner: ShardId) -> Self {
        Self { owner, handoff_source: None }
    }
}

/// The ends of a request's sender and of its counterparty. An outage or overload affects only the routes through it.
pub type Route = (RouteEnd, RouteEnd);

type WindowId = (Route, RequestKind);

struct State {
    ranks: SenderRanks,
    connection_shares: ConnectionShares,
    sold_out_events: SoldOutEvents,
    granted_holds: GrantedHolds,
    windows: HashMap<WindowId, Window>,
}

impl State {
    fn create_connection_share_error(&mut self, now: Micros) -> ApiError {
        let message =
            "calls that need a window hold their share of the connections, and this one's have the most";
        let delay = Duration::from_micros(self.connection_shares.record_refusal(now));
        ApiError::new(Code::Overloaded, message).with_cause("connection_share").with_retry_delay(delay)
    }

    fn classify_operation(&self, operation: &Operation) -> RequestKind {
        match PrimaryOrder::from_operation(operation) {
            Some(order) if self.sold_out_events.is_sold_out(order) => RequestKind::SoldOutOrder,
            _ if operation.is_round_trip() => RequestKind::RoundTrip,
            _ if operation.is_seat_hold_or_release() => RequestKind::SeatHold,
            _ => RequestKind::OneWay,
        }
    }
}

fn get_parties(caller: CallerId, signed: &SignedRequest) -> Parties {
    let sender = signed.request.key.account;
    Parties { caller, sender, counterparty: signed.request.operation.get_counterparty().unwrap_or(sender) }
}

fn create_full_queue_error() -> ApiError {
    let message = "the queue for these shards is full, and this account has the most requests in it";
    ApiError::new(Code::Overloaded, message).with_cause("full_queue")
}

pub struct Admission {
    state: Mutex<State>,
    /// One moment, and its time on the wall clock, by which the windows of all gateways probe together.
    clock_origin: (Instant, Duration),
    pub route_slots: RouteSlots,
    pub route_progress: RouteProgress,
}

/// One request's claim. Dropping it ends the claim.
pub struct Permit {
    admission: Arc<Admission>,
    caller: CallerId,
    rank: SenderRank,
    route: Route,
    order: Option<PrimaryOrder>,
    hold: Option<HoldKey>,
    /// Its part of the connection of its call, unless it has a route slot.
    weight: usize,
    /// Set if it needs no window. Whoever sends the request holds it until the request leaves the client.
    pub route_slot: Option<RouteSlot>,
    /// Set if it needs a slot of that window.
    window: Option<WindowId>,
    counterparty: AccountId,
    slot: Slot,
    sent_at: Micros,
    /// That of its window at `sent_at`.
    target_latency: Micros,
    pub completion: Completion,
    pub effect: Option<Effect>,
}

/// What a request has done in the ledger.
#[derive(Clone, Copy)]
pub enum Effect {
    Executed(Status),
    /// It was a replay, or execution has refused it.
    Wasted,
}

impl Admission {
    pub fn new(max_connections: usize) -> Self {
        let state = State {
            ranks: SenderRanks::new(RandomState::new().hash_one(())),
            connection_shares: ConnectionShares::new(max_connections),
            sold_out_events: SoldOutEvents::default(),
            granted_holds: GrantedHolds::default(),
            windows: HashMap::new(),
        };
        Self {
            state: Mutex::new(state),
            clock_origin: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()),
            route_slots: RouteSlots::default(),
            route_progress: RouteProgress::default(),
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn read_clock(&self) -> Micros {
        (self.clock_origin.1 + self.clock_origin.0.elapsed()).as_micros() as Micros
    }

    pub fn count_queued(&self) -> usize {
        self.lock_state().windows.values().map(|window| window.queue.len()).sum()
    }

    /// Fails if the sender of `signed` has used up its share, or if its connection is crowded and it is no confirmation. It
    /// changes no rank or share, so it may precede the verification of the signature.
    pub fn check_capacity(
        &self,
        caller: CallerId,
        signed: &SignedRequest,
        route: Route,
        is_connection_crowded: bool,
    ) -> Result<(), ApiError> {
        let mut state = self.lock_state();
        let rank = state.ranks.get_rank(state.ranks.find_sender_key(caller, caller, signed));
        if rank.is_light() && !is_connection_crowded || state.granted_holds.is_confirmation(&signed.request) {
            return Ok(());
        }
        if is_connection_crowded {
            let message =
                "this HTTP/2 connection has few free streams, which are kept for confirmations; resend it";
            let delay = Duration::from_micros(state.connection_shares.record_refusal(self.read_clock()));
            return Err(ApiError::new(Code::Overloaded, message)
                .with_cause("connection_share")
                .with_retry_delay(delay));
        }
        if !state.connection_shares.has_capacity((rank, caller, route)) {
            return Err(state.create_connection_share_error(self.read_clock()));
        }
        let window = state.windows.get(&(route, state.classify_operation(&signed.request.operation)));
        if window.is_some_and(|window| window.queue.is_full_for(rank, get_parties(caller, signed))) {
            return Err(create_full_queue_error());
        }
        Ok(())
    }

    /// `batch_size` is the number of requests in the call of `signed`.
    pub fn request_permit(
        self: &Arc<Self>,
        caller: CallerId,
        signed: &SignedRequest,
        route: Route,
        batch_size: usize,
    ) -> Result<Permit, ApiError> {
        let (state, operation) = (&mut *self.lock_state(), &signed.request.operation);
        let (rank, order) =
            (state.ranks.record_request(caller, caller, signed), PrimaryOrder::from_operation(operation));
        let is_confirmation = state.granted_holds.take_hold(&signed.request);
        let (kind, parties) = (state.classify_operation(operation), get_parties(caller, signed));
        // The orders for its seller may have all slots of that counterparty.
        let counterparty = operation.get_counterparty().filter(|_| !is_confirmation);
        let route_slot = (rank.is_light() || is_confirmation)
            .then(|| self.route_slots.try_acquire_slot(route, counterparty))
            .flatten();
        let weight =
            if route_slot.is_some() || is_confirmation { 0 } else { CALL_WEIGHT.div_ceil(batch_size) };
        if weight > 0 && !state.connection_shares.try_add((rank, caller, route), weight) {
            return Err(state.create_connection_share_error(self.read_clock()));
        }
        let (window, sent_at) = (route_slot.is_none().then_some((route, kind)), self.read_clock());
        let (slot, target_latency) = window.map_or((Slot::None, 0), |id| {
            let window = state.windows.entry(id).or_insert_with(|| Window::new(kind));
            let slot = window.add_request(
                rank,
                parties,
                state.ranks.find_sender_key(caller, caller, signed),
                sent_at,
            );
            window.grant_slots(&state.ranks, sent_at);
            (slot, window.get_target_latency())
        });
        let (admission, completion) = (self.clone(), Completion::default());
        Ok(Permit {
            admission,
            caller,
            rank,
            route,
            order,
            hold: find_hold_key(&signed.request),
            weight,
            route_slot,
            window,
            counterparty: parties.counterparty,
            slot,
            sent_at,
            target_latency,
            completion,
            effect: None,
        })
    }
}

impl Permit {
    pub fn has_window(&self) -> bool {
        self.window.is_some()
    }

    pub fn is_queued(&self) -> bool {
        matches!(self.slot, Slot::Queued(_))
    }

    pub fn get_latency_limit(&self, normal_limit: Duration) -> Duration {
        let limit = Duration::from_micros(self.target_latency.saturating_mul(LATE_TARGET_FACTOR));
        limit.clamp(normal_limit, normal_limit * MAX_LIMIT_FACTOR)
    }

    /// Returns when the request may be sent.
    pub async fn wait_for_turn(&mut self) -> Result<(), ApiError> {
        let Slot::Queued(grant) = &mut self.slot else { return Ok(()) };
        let result = grant.await;
        self.slot = if result.is_ok() { Slot::Regular } else { Slot::None };
        self.target_latency = result.map_err(|_| create_full_queue_error())?;
        self.sent_at = self.admission.read_clock();
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let state = &mut *self.admission.lock_state();
        if self.weight > 0 {
            state.connection_shares.remove((self.rank, self.caller, self.route), self.weight);
        }
        // The ranks limit all other requests, whatever their effect.
        if let Some(effect) =
            self.effect.filter(|_| self.rank.is_light() || self.rank == SenderRank::WASTEFUL)
        {
            state.ranks.record_result(self.caller, matches!(effect, Effect::Wasted));
        }
        if let (Some(order), Some(Effect::Executed(status))) = (self.order, self.effect) {
            state.sold_out_events.record_status(order, status);
        }
        if let (Some(hold), Some(Effect::Executed(Status::Settled))) = (self.hold, self.effect) {
            state.granted_holds.insert_hold(hold);
        }
        if let Some(window) = self.window.and_then(|id| state.windows.get_mut(&id)) {
            let (slot, now) = (std::mem::take(&mut self.slot), self.admission.read_clock());
            window.remove_request(self.counterparty, slot, self.completion, self.sent_at, now);
            window.grant_slots(&state.ranks, now);
        }
    }
}

#[cfg(test)]
mod tests;
