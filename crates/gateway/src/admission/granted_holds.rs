//! The seat holds that this gateway has seen granted. Each lets one confirmation or release pass without waiting.

use std::collections::HashMap;

use mojave_types::{AccountId, EventId, Operation, Request};

/// Per generation. A hold is forgotten after one to two times as many later ones.
const MAX_HOLD_COUNT: usize = 1 << 18;

pub type HoldKey = (AccountId, EventId);

pub fn find_hold_key(request: &Request) -> Option<HoldKey> {
    let Operation::HoldSeats { event, .. } = request.operation else { return None };
    Some((request.key.account, event))
}

fn find_confirmed_key(request: &Request) -> Option<HoldKey> {
    if let Operation::ReleaseSeats { event, .. } = request.operation {
        return Some((request.key.account, event));
    }
    let order = request.operation.get_primary_order()?;
    order.get_held_seats().map(|_| (request.key.account, order.event))
}

/// The number of unconfirmed holds, in the newer and in the older generation.
#[derive(Default)]
pub struct GrantedHolds([HashMap<HoldKey, u8>; 2]);

impl GrantedHolds {
    pub fn insert_hold(&mut self, key: HoldKey) {
        if self.0[0].len() >= MAX_HOLD_COUNT {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        let count = self.0[0].entry(key).or_default();
        *count = count.saturating_add(1);
    }

    pub fn is_confirmation(&self, request: &Request) -> bool {
        find_confirmed_key(request).is_some_and(|key| self.0.iter().any(|counts| counts.contains_key(&key)))
    }

    /// Returns whether `request`, whose signature is valid, confirms or releases a hold, and forgets that hold.
    pub fn take_hold(&mut self, request: &Request) -> bool {
        let Some(key) = find_confirmed_key(request) else { return false };
        let Some(counts) = self.0.iter_mut().find(|counts| counts.contains_key(&key)) else { return false };
        if let Some(count) = counts.remove(&key).filter(|count| *count > 1) {
            counts.insert(key, count - 1);
        }
        true
    }
}
