//! The requests that share one window of the throttle: those in flight, and those that wait for a slot.

use mojave_flow::{FairQueue, LatencyWindow};
use mojave_types::{ClientId, Micros, SignedRequest};

use super::backlog::Backlog;
use super::slot::{RequestClass, Slot};

/// The size of a queued request is this divided by the queue's capacity, which follows the window.
const QUEUE_SIZE: usize = 1 << 24;
const MIN_QUEUE_CAPACITY: usize = 32;
/// The weight of one block in the mean number of light requests in flight.
const MEAN_WEIGHT: f64 = 1.0 / 16.0;
/// Without a flood, busy senders have this many slots per light request in flight, whatever the latency.
const ORDINARY_BUSY_FACTOR: usize = 3;

pub(super) struct Lane {
    pub window: LatencyWindow,
    /// How many commits a request takes until its slot is free.
    hop_count: usize,
    initial_size: usize,
    busy_count: usize,
    light_count: usize,
    /// Busy senders may have this many requests in flight beyond the window. The busy ones among ordinary users thus
    /// keep enough slots beside a flood, at any rate.
    mean_light_count: f64,
    queue: FairQueue<RequestClass, (SignedRequest, Slot)>,
    committed: Backlog,
}

impl Lane {
    pub fn new(initial_size: usize, hop_count: usize) -> Self {
        Self {
            window: LatencyWindow::new(initial_size),
            hop_count,
            initial_size,
            busy_count: 0,
            light_count: 0,
            mean_light_count: 0.0,
            queue: FairQueue::new(1, QUEUE_SIZE),
            committed: Backlog::default(),
        }
    }

    fn get_slot_count(&self) -> usize {
        let light_count = self.mean_light_count as usize;
        if self.window.is_flooded() {
            self.window.get_size() + light_count
        } else if self.hop_count > 1 && self.window.get_base_latency().is_none() {
            // The first base of orders to another shard takes over a second. The start of a flood would inflate it.
            self.window.get_size() + ORDINARY_BUSY_FACTOR * light_count
        } else {
            self.initial_size + ORDINARY_BUSY_FACTOR * light_count
        }
    }

    pub fn has_free_slot(&self) -> bool {
        self.window.is_mostly_light() || self.busy_count < self.get_slot_count()
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns the dropped requests. The queue holds what half a commit frees, since a client resends a request that
    /// takes much longer than usual.
    pub fn push_request(
        &mut self,
        request: SignedRequest,
        slot: Slot,
    ) -> impl Iterator<Item = (ClientId, SignedRequest)> + use<> {
        let capacity = (self.get_slot_count() / (2 * self.hop_count)).max(MIN_QUEUE_CAPACITY);
        let dropped = self.queue.push(slot.class, (request, slot), QUEUE_SIZE / capacity, 1);
        dropped.into_iter().filter_map(|(class, (request, _))| Some((class.client?, request)))
    }

    pub fn pop_request(&mut self) -> Option<(ClientId, SignedRequest, Slot)> {
        let (class, (request, slot)) = self.queue.pop()?;
        Some((class.client?, request, slot))
    }

    pub fn occupy_slot(&mut self, slot: Slot) {
        *if slot.is_light() { &mut self.light_count } else { &mut self.busy_count } += 1;
    }

    pub fn free_slot(&mut self, slot: Slot) {
        *if slot.is_light() { &mut self.light_count } else { &mut self.busy_count } -= 1;
    }

    pub fn record_commit(&mut self, slot: Slot, admitted_at: Micros) {
        self.committed.push_request(slot, admitted_at);
    }

    pub fn has_committed_requests(&self) -> bool {
        !self.committed.is_empty()
    }

    /// Frees the slots of the requests up to whose commit the channel is acknowledged. Every order has a reply, which
    /// carries the acknowledgement, so that takes as long as a purchase. Both counts are 0 without a channel.
    pub fn follow_channel(&mut self, sent_count: u64, acknowledged_count: u64, now: Micros) {
        self.committed.record_execution(sent_count);
        // At the start of a flood, the first request of each bot is light too.
        let light_count =
            (self.light_count as f64).min(2.0 * self.mean_light_count + MIN_QUEUE_CAPACITY as f64);
        self.mean_light_count += MEAN_WEIGHT * (light_count - self.mean_light_count);
        let demand = (self.busy_count + self.queue.len()).saturating_sub(self.mean_light_count as usize);
        while let Some((slot, admitted_at)) = self.committed.pop_acknowledged(acknowledged_count) {
            self.free_slot(slot);
            let latency = now.saturating_sub(admitted_at);
            self.window.record_latency(latency, now);
            if !slot.is_light() {
                self.window.adjust_size(latency, demand);
            }
        }
    }
}
