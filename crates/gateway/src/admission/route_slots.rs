//! Bounds the requests that are in the clients without a slot of a window, so that no route can fill a client,
//! and no seller a route.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mojave_types::AccountId;

use super::Route;

/// Below the `max_in_flight` of one client.
const SLOT_COUNT: usize = 32_768;

#[derive(Default)]
struct UsedCounts {
    total: usize,
    by_route: HashMap<Route, usize>,
    by_counterparty: HashMap<AccountId, usize>,
}

#[derive(Clone, Default)]
pub struct RouteSlots(Arc<Mutex<UsedCounts>>);

/// Dropping it frees the slot.
pub struct RouteSlot {
    slots: RouteSlots,
    route: Route,
    counterparty: Option<AccountId>,
}

impl RouteSlots {
    fn lock_counts(&self) -> MutexGuard<'_, UsedCounts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Fails if `route` has as many slots as are free, so some stay free however many routes are stalled.
    /// The slots of `counterparty` count twice, so some of the route's stay free for other counterparties.
    pub fn try_acquire_slot(&self, route: Route, counterparty: Option<AccountId>) -> Option<RouteSlot> {
        let UsedCounts { total, by_route, by_counterparty } = &mut *self.lock_counts();
        let route_count = by_route.entry(route).or_default();
        let counterparty_count = counterparty.and_then(|account| by_counterparty.get(&account)).unwrap_or(&0);
        (counterparty_count + *route_count + *total < SLOT_COUNT).then(|| {
            *route_count += 1;
            *total += 1;
            counterparty.into_iter().for_each(|account| *by_counterparty.entry(account).or_default() += 1);
            RouteSlot { slots: self.clone(), route, counterparty }
        })
    }
}

impl Drop for RouteSlot {
    fn drop(&mut self) {
        let mut counts = self.slots.lock_counts();
        counts.total -= 1;
        counts.by_route.entry(self.route).and_modify(|count| *count -= 1);
        if let Some(account) = self.counterparty
            && let Entry::Occupied(mut entry) = counts.by_counterparty.entry(account)
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}
