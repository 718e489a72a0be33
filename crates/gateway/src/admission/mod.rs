//! Decides when a request is sent to the ledger, so that busy accounts cannot make others wait.
//!
//! An account's first few requests are sent at once. Further ones share a window per pair of shards, in turns by caller
//! and then by account. The window shrinks while most of its requests are late, so the excess waits here, and not in
//! the queues of validators and channels that everyone shares (`journal/gateway-fairness.md`).

mod suspects;
mod window;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mojave_types::{AccountId, FairClass, FairQueue, ShardId};
use tokio::sync::oneshot;

use self::suspects::Suspects;
pub use self::window::Completion;
use self::window::WindowSize;
use crate::access::CallerId;
use crate::error::{ApiError, Code};

/// This many unfinished requests of one caller and account need no slot in a window.
const UNQUEUED_REQUEST_COUNT: usize = 4;
/// Per pair of shards. Beyond it, the newest requests of the longest queue are refused.
const MAX_QUEUED_COUNT: usize = 16_384;

/// The shards of a request's sender and of its counterparty. An outage or overload affects only the routes through it.
pub type Route = (ShardId, ShardId);

/// A caller, or one of its accounts. A caller that names another's account uses only its own share.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Class(CallerId, Option<AccountId>);

impl FairClass for Class {
    fn get_parent(&self) -> Option<Self> {
        self.1.map(|_| Self(self.0, None))
    }
}

struct Window {
    size: WindowSize,
    used_count: usize,
    /// A grant carries the `limit_factor`.
    queue: FairQueue<Class, oneshot::Sender<u32>>,
}

impl Window {
    fn new() -> Self {
        Self { size: WindowSize::default(), used_count: 0, queue: FairQueue::new(1, MAX_QUEUED_COUNT) }
    }

    fn grant_slots(&mut self) {
        while self.used_count < self.size.slot_count
            && let Some((_, grant)) = self.queue.pop()
        {
            self.used_count += usize::from(grant.send(self.size.limit_factor).is_ok());
        }
    }
}

#[derive(Default)]
struct State {
    unfinished_counts: HashMap<Class, usize>,
    /// Those with a used slot.
    windows: HashMap<Route, Window>,
}

#[derive(Default)]
pub struct Admission {
    state: Mutex<State>,
    pub suspects: Suspects,
}

/// One request's claim. Dropping it ends the claim.
pub struct Permit {
    admission: Arc<Admission>,
    class: Class,
    /// Set if it needs a slot of that window.
    route: Option<Route>,
    /// Set while it is queued.
    grant: Option<oneshot::Receiver<u32>>,
    /// Multiplies the request's latency limit.
    pub limit_factor: u32,
    pub completion: Completion,
}

impl Admission {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn count_queued(&self) -> usize {
        self.lock_state().windows.values().map(|window| window.queue.len()).sum()
    }

    pub fn request_permit(self: &Arc<Self>, caller: CallerId, account: AccountId, route: Route) -> Permit {
        let (state, class) = (&mut *self.lock_state(), Class(caller, Some(account)));
        let unfinished_count = state.unfinished_counts.entry(class).or_default();
        *unfinished_count += 1;
        let route = (*unfinished_count > UNQUEUED_REQUEST_COUNT).then_some(route);
        let mut limit_factor = 1;
        let grant = route.and_then(|route| {
            let window = state.windows.entry(route).or_insert_with(Window::new);
            if window.used_count < window.size.slot_count {
                window.used_count += 1;
                limit_factor = window.size.limit_factor;
                return None;
            }
            let (sender, receiver) = oneshot::channel();
            // Dropping a sender refuses its request.
            drop(window.queue.push(class, sender, 1, 1));
            Some(receiver)
        });
        Permit {
            admission: self.clone(),
            class,
            route,
            grant,
            limit_factor,
            completion: Completion::default(),
        }
    }
}

impl Permit {
    pub fn has_window(&self) -> bool {
        self.route.is_some()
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
            self.route = None;
            let message =
                format!("{MAX_QUEUED_COUNT} requests wait for these shards, and this account has the most");
            ApiError::new(Code::Overloaded, message)
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let state = &mut *self.admission.lock_state();
        if let Entry::Occupied(mut count) = state.unfinished_counts.entry(self.class) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        // Slots are granted under the lock, so none can arrive after this check.
        let has_slot = self.grant.take().is_none_or(|mut grant| grant.try_recv().is_ok());
        let Some(route) = self.route.filter(|_| has_slot) else { return };
        let Some(window) = state.windows.get_mut(&route) else { return };
        window.used_count -= 1;
        window.size.record_completion(self.completion, !window.queue.is_empty());
        window.grant_slots();
        if window.used_count == 0 {
            state.windows.remove(&route);
        }
    }
}

#[cfg(test)]
mod tests;
