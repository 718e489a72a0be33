//! Separates the orders and seat holds for a hot seller from those for other sellers on the same route.
//!
//! They keep their slots while validators refuse them, so their window shrinks and its queue fills.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use mojave_types::AccountId;

use super::window::MIN_SIZE;
use super::{RequestKind, Route, WindowId};

/// It bounds the slots that bots gain by naming many sellers. All further sellers share the window with this index.
const LAST_WINDOW_INDEX: u8 = 3;
/// A seller with this many requests in a window, sent or queued, can hold all its slots.
const HOT_REQUEST_COUNT: usize = MIN_SIZE;

#[derive(Default)]
pub struct HotSellers {
    request_counts: HashMap<(WindowId, AccountId), usize>,
    by_window: HashMap<WindowId, AccountId>,
}

impl HotSellers {
    /// Returns the window in which `seller` is hot, or else the first without a hot seller.
    pub fn select_window(&self, route: Route, kind: RequestKind, seller: AccountId) -> WindowId {
        let find_index = |hot_seller| {
            (0..LAST_WINDOW_INDEX).find(|index| self.by_window.get(&(route, kind, *index)) == hot_seller)
        };
        (route, kind, find_index(Some(&seller)).or_else(|| find_index(None)).unwrap_or(LAST_WINDOW_INDEX))
    }

    pub fn add_request(&mut self, id: WindowId, seller: AccountId) {
        let request_count = self.request_counts.entry((id, seller)).or_default();
        *request_count += 1;
        if *request_count >= HOT_REQUEST_COUNT {
            self.by_window.entry(id).or_insert(seller);
        }
    }

    pub fn remove_request(&mut self, id: WindowId, seller: AccountId) {
        let Entry::Occupied(mut entry) = self.request_counts.entry((id, seller)) else { return };
        *entry.get_mut() -= 1;
        if *entry.get() < HOT_REQUEST_COUNT && self.by_window.get(&id) == Some(&seller) {
            self.by_window.remove(&id);
        }
        if *entry.get() == 0 {
            entry.remove();
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.request_counts.is_empty() && self.by_window.is_empty()
    }
}
