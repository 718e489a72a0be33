//! A resource that connections hold while the gateway waits for their callers.
//!
//! A full pool closes the connection that has waited longest, so slow callers can never lock out a new one.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

struct Holder {
    amount: usize,
    close_signal: Arc<Notify>,
}

#[derive(Default)]
struct Holders {
    /// Oldest first.
    by_id: BTreeMap<u64, Holder>,
    next_id: u64,
    total_amount: usize,
}

impl Holders {
    fn evict_oldest(&mut self) {
        if let Some((_, holder)) = self.by_id.pop_first() {
            self.total_amount -= holder.amount;
            holder.close_signal.notify_one();
        }
    }
}

pub struct EvictionPool {
    capacity: usize,
    holders: Mutex<Holders>,
}

/// Dropping it returns its amount to the pool.
pub struct Lease {
    pool: Arc<EvictionPool>,
    id: u64,
}

impl EvictionPool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, holders: Mutex::default() })
    }

    fn lock_holders(&self) -> MutexGuard<'_, Holders> {
        self.holders.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a lease of amount 0. `close_signal` is notified if it is evicted.
    pub fn create_lease(self: &Arc<Self>, close_signal: Arc<Notify>) -> Lease {
        let mut holders = self.lock_holders();
        let id = holders.next_id;
        holders.next_id += 1;
        holders.by_id.insert(id, Holder { amount: 0, close_signal });
        Lease { pool: self.clone(), id }
    }

    pub fn is_half_full(&self) -> bool {
        self.lock_holders().total_amount > self.capacity / 2
    }

    pub fn evict_oldest(&self) {
        self.lock_holders().evict_oldest();
    }
}

impl Lease {
    pub fn add_amount(&self, amount: usize) {
        let mut holders = self.pool.lock_holders();
        let Some(holder) = holders.by_id.get_mut(&self.id) else { return };
        holder.amount += amount;
        holders.total_amount += amount;
        while holders.total_amount > self.pool.capacity {
            holders.evict_oldest();
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut holders = self.pool.lock_holders();
        holders.total_amount -= holders.by_id.remove(&self.id).map_or(0, |holder| holder.amount);
    }
}
