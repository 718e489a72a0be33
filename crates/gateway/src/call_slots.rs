//! Bounds a resource that calls in progress hold, such as connections or body bytes, so that calls that wait cannot
//! hold all of it.
//!
//! A full table evicts the oldest calls of the caller with the most weight in the kind with the most weight. So a new
//! call always starts, and one kind of call or one caller cannot displace the others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::http::{Method, Uri};
use tokio::sync::oneshot;

use crate::access::CallerId;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum CallKind {
    Write,
    Read,
    LongPoll,
}

impl CallKind {
    pub fn classify_call(method: &Method, uri: &Uri) -> Self {
        match uri.query() {
            _ if method == Method::POST => Self::Write,
            Some(query) if query.contains("wait_ms=") => Self::LongPoll,
            _ if uri.path().ends_with("/stream") => Self::LongPoll,
            _ => Self::Read,
        }
    }
}

#[derive(Default)]
struct CallerCalls {
    weight: usize,
    /// Each call's weight by id, oldest first. Dropping a sender evicts its call.
    by_id: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
}

impl CallerCalls {
    fn remove_call(&mut self, id: u64) {
        self.weight -= self.by_id.remove(&id).map_or(0, |(weight, _)| weight);
    }
}

/// The calls of one kind.
#[derive(Default)]
struct CallGroup {
    weight: usize,
    calls: HashMap<CallerId, CallerCalls>,
    /// By their weight and their oldest call's id. The last one is evicted first.
    callers: BTreeMap<(usize, Reverse<u64>), CallerId>,
}

impl CallGroup {
    fn update_calls(&mut self, caller: CallerId, update: impl FnOnce(&mut CallerCalls)) {
        let get_key = |calls: &CallerCalls| calls.by_id.keys().next().map(|id| (calls.weight, Reverse(*id)));
        let mut calls = self.calls.remove(&caller).unwrap_or_default();
        if let Some(key) = get_key(&calls) {
            self.callers.remove(&key);
        }
        self.weight -= calls.weight;
        update(&mut calls);
        self.weight += calls.weight;
        if let Some(key) = get_key(&calls) {
            self.callers.insert(key, caller);
            self.calls.insert(caller, calls);
        }
    }
}

#[derive(Default)]
struct CallTable {
    groups: BTreeMap<CallKind, CallGroup>,
    next_id: u64,
}

pub struct CallSlots {
    pub capacity: usize,
    table: Mutex<CallTable>,
}

/// Dropping it frees the slot.
pub struct CallSlot {
    slots: Arc<CallSlots>,
    kind: CallKind,
    caller: CallerId,
    id: u64,
    eviction: oneshot::Receiver<()>,
}

impl CallSlots {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, table: Mutex::default() })
    }

    fn lock_table(&self) -> MutexGuard<'_, CallTable> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn acquire_slot(self: &Arc<Self>, kind: CallKind, caller: CallerId, weight: usize) -> CallSlot {
        let CallTable { groups, next_id } = &mut *self.lock_table();
        while groups.values().map(|group| group.weight).sum::<usize>() + weight > self.capacity
            && let Some(group) = groups.values_mut().max_by_key(|group| group.weight)
            && let Some((&(_, Reverse(oldest_id)), &largest_caller)) = group.callers.last_key_value()
        {
            group.update_calls(largest_caller, |calls| calls.remove_call(oldest_id));
        }
        let (id, (sender, eviction)) = (*next_id, oneshot::channel());
        *next_id += 1;
        groups.entry(kind).or_default().update_calls(caller, |calls| {
            calls.weight += weight;
            calls.by_id.insert(id, (weight, sender));
        });
        CallSlot { slots: self.clone(), kind, caller, id, eviction }
    }
}

impl CallSlot {
    /// It must not be called again after it has returned.
    pub async fn wait_for_eviction(&mut self) {
        _ = (&mut self.eviction).await;
    }
}

impl Drop for CallSlot {
    fn drop(&mut self) {
        if let Some(group) = self.slots.lock_table().groups.get_mut(&self.kind) {
            group.update_calls(self.caller, |calls| calls.remove_call(self.id));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn full_table_evicts_the_oldest_calls_of_the_largest_kind_and_caller() {
        let slots = CallSlots::new(7);
        let acquire_slot = |kind, number| {
            slots.acquire_slot(kind, CallerId { address: Ipv4Addr::from_bits(number).into(), token: None }, 1)
        };
        let mut calls = vec![acquire_slot(CallKind::Write, 0), acquire_slot(CallKind::LongPoll, 1)];
        calls.extend((0..7).map(|_| acquire_slot(CallKind::LongPoll, 0)));
        let is_evicted = |index: &usize| calls[*index].wait_for_eviction().now_or_never().is_some();
        assert_eq!((0..9).filter(is_evicted).collect::<Vec<_>>(), [2, 3]);
        drop(calls);
        let is_empty = |group: &CallGroup| group.weight + group.calls.len() + group.callers.len() == 0;
        assert!(slots.lock_table().groups.values().all(is_empty));
    }
}
