//! Keeps a part of the gateway's connections free of the calls that need a window, and divides the rest equally.
//!
//! A call holds its connection until its requests end, so bots with single requests would otherwise hold them all.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use mojave_flow::SenderRank;
use mojave_types::Micros;

use super::Route;
use crate::access::CallerId;

/// The requests of one call divide this weight.
pub const CALL_WEIGHT: usize = 1024;
/// A refused caller should wait for half of the time since the refusals began, within this range, so that the resends of a
/// growing backlog do not take the gateway's CPUs. Refusals begin anew after the second duration without one.
const MIN_RETRY_DELAY: Micros = 500_000;
const MAX_RETRY_DELAY: Micros = 6_000_000;

/// It includes the route, so that calls for a stopped shard do not use up a caller's share for the other shards.
type Holder = (SenderRank, CallerId, Route);

pub struct ConnectionShares {
    max_weight: usize,
    total_weight: usize,
    weights: HashMap<Holder, usize>,
    /// The times of the first and the last of the current refusals.
    refusal_times: Option<(Micros, Micros)>,
}

impl ConnectionShares {
    pub fn new(max_connections: usize) -> Self {
        let max_weight = max_connections.saturating_mul(CALL_WEIGHT / 4 * 3);
        Self { max_weight, total_weight: 0, weights: HashMap::new(), refusal_times: None }
    }

    /// Returns false if the capacity is used up and `holder` has at least an equal share of it.
    pub fn has_capacity(&self, holder: Holder) -> bool {
        let get_share_of_total = || self.weights.get(&holder).map_or(0, |weight| weight * self.weights.len());
        self.total_weight < self.max_weight || get_share_of_total() < self.max_weight
    }

    /// Returns how long the refused caller should wait.
    pub fn record_refusal(&mut self, now: Micros) -> Micros {
        let recent_times = self.refusal_times.filter(|(_, last)| now.saturating_sub(*last) < MAX_RETRY_DELAY);
        let started_at = recent_times.map_or(now, |(first, _)| first);
        self.refusal_times = Some((started_at, now));
        (now.saturating_sub(started_at) / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
    }

    pub fn try_add(&mut self, holder: Holder, weight: usize) -> bool {
        let has_capacity = self.has_capacity(holder);
        if has_capacity {
            *self.weights.entry(holder).or_default() += weight;
            self.total_weight += weight;
        }
        has_capacity
    }

    pub fn remove(&mut self, holder: Holder, weight: usize) {
        self.total_weight -= weight;
        if let Entry::Occupied(mut entry) = self.weights.entry(holder) {
            *entry.get_mut() -= weight;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.weights.is_empty()
    }
}
