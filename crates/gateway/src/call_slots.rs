//! Bounds the calls in progress, so that calls that wait cannot hold all connections.
//!
//! A full table evicts the oldest call of the caller with the most calls of the most numerous kind. So a new call always
//! starts, and one kind of call or one caller cannot displace the others.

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
            _ => Self::Read,
        }
    }
}

/// One caller's calls by id, oldest first. Dropping a sender evicts its call.
type CallerCalls = BTreeMap<u64, oneshot::Sender<()>>;

/// The calls of one kind.
#[derive(Default)]
struct CallGroup {
    call_count: usize,
    calls: HashMap<CallerId, CallerCalls>,
    /// By their number of calls and their oldest call's id. The last one is evicted first.
    callers: BTreeMap<(usize, Reverse<u64>), CallerId>,
}

impl CallGroup {
    fn update_calls(&mut self, caller: CallerId, update: impl FnOnce(&mut CallerCalls)) {
        let get_key = |calls: &CallerCalls| calls.keys().next().map(|id| (calls.len(), Reverse(*id)));
        let mut calls = self.calls.remove(&caller).unwrap_or_default();
        if let Some(key) = get_key(&calls) {
            self.callers.remove(&key);
        }
        self.call_count -= calls.len();
        update(&mut calls);
        self.call_count += calls.len();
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
    /// An eighth of the connections stays idle, so that a new one can send its head before the next one replaces it.
    pub fn new(max_connections: usize) -> Arc<Self> {
        Arc::new(Self { capacity: max_connections - max_connections / 8, table: Mutex::default() })
    }

    fn lock_table(&self) -> MutexGuard<'_, CallTable> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn acquire_slot(self: &Arc<Self>, kind: CallKind, caller: CallerId) -> CallSlot {
        let CallTable { groups, next_id } = &mut *self.lock_table();
        if groups.values().map(|group| group.call_count).sum::<usize>() >= self.capacity
            && let Some(group) = groups.values_mut().max_by_key(|group| group.call_count)
            && let Some((_, &largest_caller)) = group.callers.last_key_value()
        {
            group.update_calls(largest_caller, |calls| drop(calls.pop_first()));
        }
        let (id, (sender, eviction)) = (*next_id, oneshot::channel());
        *next_id += 1;
        groups.entry(kind).or_default().update_calls(caller, |calls| drop(calls.insert(id, sender)));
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
            group.update_calls(self.caller, |calls| drop(calls.remove(&self.id)));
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
        let slots = CallSlots::new(8);
        let acquire_slot = |kind, number| {
            slots.acquire_slot(kind, CallerId { address: Ipv4Addr::from_bits(number).into(), token: None })
        };
        let mut calls = vec![acquire_slot(CallKind::Write, 0), acquire_slot(CallKind::LongPoll, 1)];
        calls.extend((0..7).map(|_| acquire_slot(CallKind::LongPoll, 0)));
        let is_evicted = |index: &usize| calls[*index].wait_for_eviction().now_or_never().is_some();
        assert_eq!((0..9).filter(is_evicted).collect::<Vec<_>>(), [2, 3]);
        drop(calls);
        let is_empty = |group: &CallGroup| group.call_count + group.calls.len() + group.callers.len() == 0;
        assert!(slots.lock_table().groups.values().all(is_empty));
    }
}
