//! The requests of busy accounts that may be in the ledger on one route, and those that wait.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use mojave_flow::{SenderRank, SenderRanks, WindowConfig};
use mojave_types::{AccountId, Micros};
use tokio::sync::oneshot;

use super::slot_queue::{Parties, SlotQueue};

/// Two full batches, so that an idle gateway delays none.
pub const INITIAL_SIZE: usize = 2048;
/// An order costs three hops, and a flood of them should not hold up the ledger until the first results are late.
pub const INITIAL_ORDER_SIZE: usize = 256;
pub const MIN_SIZE: usize = 64;
/// The reserve is this fraction of the window, and a counterparty may use this fraction of the free reserve.
const RESERVE_DIVISOR: usize = 4;

/// Requests of one kind have about the same base latency.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum RequestKind {
    OneWay,
    /// A seat hold or its release. Their queue must not delay the payments to their issuer.
    SeatHold,
    RoundTrip,
    /// These are almost certain to be rejected, so their window has the smallest size.
    SoldOutOrder,
}

/// How a request ended, relative to its latency limit.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Completion {
    /// Its latency says nothing about the ledger's capacity.
    #[default]
    Inconclusive,
    Timely,
    Late,
}

/// What a request has in its window.
#[derive(Default)]
pub enum Slot {
    #[default]
    None,
    Queued(oneshot::Receiver<Micros>),
    Regular,
    Reserve,
}

pub struct Window {
    kind: RequestKind,
    slots: mojave_flow::Window,
    used_reserve_count: usize,
    /// The sent and queued requests of each counterparty.
    request_counts: HashMap<AccountId, usize>,
    pub queue: SlotQueue,
}

impl Window {
    pub fn new(kind: RequestKind) -> Self {
        let initial_size = match kind {
            RequestKind::OneWay | RequestKind::SeatHold => INITIAL_SIZE,
            RequestKind::RoundTrip | RequestKind::SoldOutOrder => INITIAL_ORDER_SIZE,
        };
        // Only busy accounts need these slots, and their flood should not reach the ledger at once.
        let config =
            WindowConfig { has_slow_start: false, ..WindowConfig::for_throughput(MIN_SIZE, initial_size) };
        Self {
            kind,
            slots: mojave_flow::Window::new(config),
            used_reserve_count: 0,
            request_counts: HashMap::new(),
            queue: SlotQueue::default(),
        }
    }

    pub fn get_target_latency(&self) -> Micros {
        self.slots.get_target_latency()
    }

    fn has_free_slot(&self) -> bool {
        self.slots.has_free_slot()
            && (self.kind != RequestKind::SoldOutOrder || self.slots.count_in_flight() < MIN_SIZE)
    }

    /// Requests for hot accounts keep their slots while validators refuse them, so a turn in the queue may be far off. The
    /// reserve lets the others pass. A counterparty's own backlog excludes it, however many counterparties have one.
    fn has_reserve_for(&self, counterparty: AccountId) -> bool {
        let reserve_size = (self.slots.get_size() / RESERVE_DIVISOR).max(MIN_SIZE);
        let request_count = self.request_counts.get(&counterparty).unwrap_or(&0);
        self.kind != RequestKind::SoldOutOrder
            && request_count * RESERVE_DIVISOR + self.used_reserve_count < reserve_size
    }

    /// [`Self::remove_request`] must follow.
    pub fn add_request(&mut self, rank: SenderRank, parties: Parties, sender_key: u32, now: Micros) -> Slot {
        let slot = if self.queue.is_empty() && self.has_free_slot() {
            self.slots.occupy_slot(now);
            Slot::Regular
        } else if self.has_reserve_for(parties.counterparty) {
            self.used_reserve_count += 1;
            Slot::Reserve
        } else {
            self.queue.update_limit(self.slots.get_target_latency(), now);
            Slot::Queued(self.queue.push_request(rank, parties, sender_key))
        };
        *self.request_counts.entry(parties.counterparty).or_default() += 1;
        slot
    }

    pub fn remove_request(
        &mut self,
        counterparty: AccountId,
        slot: Slot,
        completion: Completion,
        sent_at: Micros,
        now: Micros,
    ) {
        if let Entry::Occupied(entry) =
            self.request_counts.entry(counterparty).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
        match slot {
            Slot::None => {}
            // Slots are granted under the lock, so none can arrive after this check.
            Slot::Queued(mut grant) => grant.try_recv().iter().for_each(|_| self.slots.free_slot()),
            Slot::Reserve => self.used_reserve_count -= 1,
            Slot::Regular if completion == Completion::Inconclusive => self.slots.free_slot(),
            Slot::Regular => {
                self.slots.complete_request(now.saturating_sub(sent_at), now);
                // A timely first round trip may set the base latency, so that a bulk sender waits for no probe.
                if !self.queue.is_empty()
                    && (completion == Completion::Late || self.slots.get_base_latency().is_some())
                {
                    self.slots.record_shortage();
                }
            }
        }
    }

    pub fn grant_slots(&mut self, ranks: &SenderRanks, now: Micros) {
        while self.has_free_slot()
            && let Some(grant) = self.queue.pop_request(ranks)
        {
            if grant.send(self.get_target_latency()).is_ok() {
                self.slots.occupy_slot(now);
                self.queue.record_grant();
            }
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.slots.count_in_flight() + self.used_reserve_count + self.request_counts.len() + self.queue.len()
            == 0
    }
}
