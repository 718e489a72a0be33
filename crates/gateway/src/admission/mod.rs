//! Decides when a request is sent to the ledger, so that busy accounts cannot make others wait.
//!
//! The request of a light sender is sent at once while its route has a free slot. The others share a window per route, in turns by the rank of their
//! sender, then by caller and then by account. The window shrinks while most of its requests are late, so the excess waits
//! here, where callers are known, and not in the clients that all callers share (`journal/gateway-fairness.md`).

mod connection_shares;
mod hot_sellers;
mod route_progress;
mod route_slots;
mod slot_queue;
mod sold_out;
mod window;

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mojave_types::{AccountId, Operation, SenderRank, SenderRanks, ShardId, SignedRequest, Status};
use tokio::sync::oneshot;

use self::connection_shares::{CALL_WEIGHT, ConnectionShares};
use self::hot_sellers::HotSellers;
pub use self::route_progress::ProgressKey;
use self::route_progress::RouteProgress;
pub use self::route_slots::RouteSlot;
use self::route_slots::RouteSlots;
use self::slot_queue::{MAX_QUEUED_COUNT, SlotQueue};
use self::sold_out::{PrimaryOrder, SoldOutEvents};
pub use self::window::Completion;
use self::window::{INITIAL_ORDER_SIZE, INITIAL_SIZE, MIN_SIZE, WindowSize};
use crate::access::CallerId;
use crate::error::{ApiError, Code};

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

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RequestKind {
    OneWay,
    RoundTrip,
    /// Seat holds and their releases. Those of a hot seller keep their slots while validators refuse them.
    SeatHold,
    /// These are almost certain to be rejected, so their window has the smallest size.
    SoldOutOrder,
}

/// The index is 0 unless [`HotSellers`] selects another.
type WindowId = (Route, RequestKind, u8);

struct Window {
    size: WindowSize,
    used_count: usize,
    queue: SlotQueue,
}

impl Window {
    fn new(kind: RequestKind) -> Self {
        let slot_count = match kind {
            RequestKind::OneWay | RequestKind::SeatHold => INITIAL_SIZE,
            RequestKind::RoundTrip | RequestKind::SoldOutOrder => INITIAL_ORDER_SIZE,
        };
        Self { size: WindowSize::new(slot_count), used_count: 0, queue: SlotQueue::default() }
    }

    fn grant_slots(&mut self, slot_count: usize, ranks: &SenderRanks) {
        while self.used_count < slot_count
            && let Some(grant) = self.queue.pop_request(ranks)
        {
            self.used_count += usize::from(grant.send(self.size.limit_factor).is_ok());
        }
    }
}

struct State {
    ranks: SenderRanks,
    connection_shares: ConnectionShares,
    sold_out_events: SoldOutEvents,
    hot_sellers: HotSellers,
    /// Those with a used slot.
    windows: HashMap<WindowId, Window>,
}

impl State {
    fn classify_operation(&self, operation: &Operation) -> RequestKind {
        match PrimaryOrder::from_operation(operation) {
            Some(order) if self.sold_out_events.is_sold_out(order) => RequestKind::SoldOutOrder,
            _ if operation.is_round_trip() => RequestKind::RoundTrip,
            _ if operation.is_seat_hold_or_release() => RequestKind::SeatHold,
            _ => RequestKind::OneWay,
        }
    }

    /// Returns the window of `operation`, and its seller if validators apply the hot-seller rule to it.
    fn select_window(&self, route: Route, operation: &Operation) -> (WindowId, Option<AccountId>) {
        match (self.classify_operation(operation), operation.get_counterparty()) {
            (kind @ (RequestKind::RoundTrip | RequestKind::SeatHold), Some(seller)) => {
                (self.hot_sellers.select_window(route, kind, seller), Some(seller))
            }
            (kind, _) => ((route, kind, 0), None),
        }
    }
}

fn create_connection_share_error() -> ApiError {
    let message =
        "calls of busy accounts hold three quarters of the connections, and this one's have the most";
    ApiError::new(Code::Overloaded, message)
}

fn create_full_queue_error() -> ApiError {
    let message = format!("{MAX_QUEUED_COUNT} requests wait for these shards, and this account has the most");
    ApiError::new(Code::Overloaded, message)
}

pub struct Admission {
    state: Mutex<State>,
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
    /// Its part of the connection of its call, unless it is light.
    weight: usize,
    /// Set if it needs no window. Whoever sends the request holds it until the request leaves the client.
    pub route_slot: Option<RouteSlot>,
    /// Set if it needs a slot of that window.
    window: Option<WindowId>,
    /// Set if `hot_sellers` counts it.
    seller_window: Option<(WindowId, AccountId)>,
    /// Set while it is queued.
    grant: Option<oneshot::Receiver<u32>>,
    /// Multiplies the request's latency limit.
    pub limit_factor: u32,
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
            hot_sellers: HotSellers::default(),
            windows: HashMap::new(),
        };
        Self {
            state: Mutex::new(state),
            route_slots: RouteSlots::default(),
            route_progress: RouteProgress::default(),
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn count_queued(&self) -> usize {
        self.lock_state().windows.values().map(|window| window.queue.len()).sum()
    }

    /// Fails if the sender of `signed` has used up its share. It changes no state, so it may precede the verification of
    /// the signature.
    pub fn check_capacity(
        &self,
        caller: CallerId,
        signed: &SignedRequest,
        route: Route,
    ) -> Result<(), ApiError> {
        let state = self.lock_state();
        let rank = state.ranks.get_rank(state.ranks.find_sender_key(caller, caller, signed));
        if rank.is_light() {
            return Ok(());
        }
        if !state.connection_shares.has_capacity((rank, caller, route)) {
            return Err(create_connection_share_error());
        }
        let window = state.windows.get(&state.select_window(route, &signed.request.operation).0);
        if window.is_some_and(|window| window.queue.is_full_for(rank, caller, signed.request.key.account)) {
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
        let weight = if rank.is_light() { 0 } else { CALL_WEIGHT.div_ceil(batch_size) };
        if weight > 0 && !state.connection_shares.try_add((rank, caller, route), weight) {
            return Err(create_connection_share_error());
        }
        let (id @ (_, kind, _), seller) = state.select_window(route, operation);
        let route_slot = rank
            .is_light()
            .then(|| self.route_slots.try_acquire_slot(route, operation.get_counterparty()))
            .flatten();
        let (window, mut limit_factor) = (route_slot.is_none().then_some(id), 1);
        let seller_window = window.zip(seller);
        if let Some((id, seller)) = seller_window {
            state.hot_sellers.add_request(id, seller);
        }
        let grant = window.and_then(|id| {
            let window = state.windows.entry(id).or_insert_with(|| Window::new(kind));
            if window.used_count < kind.get_slot_count(&window.size) {
                window.used_count += 1;
                limit_factor = window.size.limit_factor;
                return None;
            }
            let sender_key = state.ranks.find_sender_key(caller, caller, signed);
            Some(window.queue.push_request(rank, caller, signed.request.key.account, sender_key))
        });
        let (admission, completion) = (self.clone(), Completion::default());
        Ok(Permit {
            admission,
            caller,
            rank,
            route,
            order,
            weight,
            route_slot,
            window,
            seller_window,
            grant,
            limit_factor,
            completion,
            effect: None,
        })
    }
}

impl RequestKind {
    fn get_slot_count(self, size: &WindowSize) -> usize {
        if self == Self::SoldOutOrder { MIN_SIZE } else { size.slot_count }
    }
}

impl Permit {
    pub fn has_window(&self) -> bool {
        self.window.is_some()
    }

    pub fn is_queued(&self) -> bool {
        self.grant.is_some()
    }

    /// Returns when the request may be sent.
    pub async fn wait_for_turn(&mut self) -> Result<(), ApiError> {
        let Some(grant) = &mut self.grant else { return Ok(()) };
        let result = grant.await;
        self.grant = None;
        result.map(|limit_factor| self.limit_factor = limit_factor).map_err(|_| {
            self.window = None;
            create_full_queue_error()
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let state = &mut *self.admission.lock_state();
        if self.weight > 0 {
            state.connection_shares.remove((self.rank, self.caller, self.route), self.weight);
        }
        if let Some((id, seller)) = self.seller_window {
            state.hot_sellers.remove_request(id, seller);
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
        // Slots are granted under the lock, so none can arrive after this check.
        let has_slot = self.grant.take().is_none_or(|mut grant| grant.try_recv().is_ok());
        let Some(id @ (_, kind, _)) = self.window.filter(|_| has_slot) else { return };
        let Some(window) = state.windows.get_mut(&id) else { return };
        window.used_count -= 1;
        window.size.record_completion(self.completion, !window.queue.is_empty());
        window.grant_slots(kind.get_slot_count(&window.size), &state.ranks);
        if window.used_count == 0 {
            state.windows.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests;
