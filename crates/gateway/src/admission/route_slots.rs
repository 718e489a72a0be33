//! Bounds the requests that are in the clients without a slot of a window, so that no route can fill a client.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::Route;

/// Below the `max_in_flight` of one client.
const SLOT_COUNT: usize = 32_768;

#[derive(Default)]
struct UsedCounts {
    total: usize,
    by_route: HashMap<Route, usize>,
}

#[derive(Clone, Default)]
pub struct RouteSlots(Arc<Mutex<UsedCounts>>);

/// Dropping it frees the slot.
pub struct RouteSlot {
    slots: RouteSlots,
    route: Route,
}

impl RouteSlots {
    fn lock_counts(&self) -> MutexGuard<'_, UsedCounts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Fails if `route` has as many slots as are free, so some stay free however many routes are stalled.
    pub fn try_acquire_slot(&self, route: Route) -> Option<RouteSlot> {
        let UsedCounts { total, by_route } = &mut *self.lock_counts();
        let route_count = by_route.entry(route).or_default();
        (*route_count + *total < SLOT_COUNT).then(|| {
            *route_count += 1;
            *total += 1;
            RouteSlot { slots: self.clone(), route }
        })
    }
}

impl Drop for RouteSlot {
    fn drop(&mut self) {
        let mut counts = self.slots.lock_counts();
        counts.total -= 1;
        counts.by_route.entry(self.route).and_modify(|count| *count -= 1);
    }
}
