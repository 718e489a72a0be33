//! One queue of the throttle: the window of its requests in flight, and the requests that wait for a slot.

use mojave_flow::{Window, WindowConfig};
use mojave_types::{ClientId, FairClass, FairQueue, Micros, SenderRank, SignedRequest};

use super::throttle::Slot;

/// The size of a queued request is this divided by the queue's capacity, which follows the drain rate.
const QUEUE_SIZE: usize = 1 << 24;
const MIN_QUEUE_CAPACITY: usize = 32;
/// Without a flood, busy senders have this many slots per light request in flight, whatever the latency.
const ORDINARY_BUSY_FACTOR: usize = 3;
/// The weight of one request in the busy share.
const SHARE_WEIGHT: f64 = 1.0 / 64.0;
/// The busy shares at which a flood starts and ends. The refunds of a large seller are most of a shard's ordinary
/// transfers, and a flood whose client backs off is little more than what the window admits.
const FLOOD_START_SHARE: f64 = 0.9;
const FLOOD_END_SHARE: f64 = 0.5;
/// The least size of the window for busy senders, relative to that of the lane.
const BUSY_SIZE_DIVISOR: usize = 16;

/// The levels of the fair queue, from the outermost. A sender chooses its counterparties, so those only divide the share
/// of its credential.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct QueueClass {
    /// Ranks have equal shares, so one with few requests does not wait, whichever the bots have.
    pub rank: SenderRank,
    /// Wasteful connections are counted apart, so many of them can have any rank. They share none with other connections.
    pub is_wasteful: bool,
    pub credential: Option<ClientId>,
    pub is_counterparty_hot: Option<bool>,
    pub client: Option<ClientId>,
}

impl FairClass for QueueClass {
    fn get_parent(&self) -> Option<Self> {
        let mut parent = *self;
        (parent.client.take().is_some()
            || parent.is_counterparty_hot.take().is_some()
            || parent.credential.take().is_some())
        .then_some(parent)
    }
}

pub(super) struct Lane {
    pub window: Window,
    /// The part of `window` that busy senders hold.
    busy_window: Window,
    min_size: usize,
    /// The part of the recent requests that came from busy senders.
    busy_share: f64,
    is_flooded: bool,
    queue: FairQueue<QueueClass, (SignedRequest, Slot)>,
    /// When a request last completed, or entered the empty window.
    progressed_at: Micros,
}

impl Lane {
    pub fn new(config: WindowConfig) -> Self {
        Self {
            window: Window::new(config),
            busy_window: Window::new(WindowConfig::for_spare_capacity(
                config.min_size.div_ceil(BUSY_SIZE_DIVISOR),
            )),
            min_size: config.min_size,
            busy_share: 0.0,
            is_flooded: false,
            queue: FairQueue::new(1, QUEUE_SIZE),
            progressed_at: 0,
        }
    }

    pub fn record_arrival(&mut self, is_light: bool) {
        self.busy_share += SHARE_WEIGHT * (f64::from(!is_light) - self.busy_share);
        self.is_flooded = self.busy_share > if self.is_flooded { FLOOD_END_SHARE } else { FLOOD_START_SHARE };
    }

    /// Busy senders have slots in proportion to the light requests in flight. The busy ones among ordinary users thus keep
    /// enough beside a flood, at any rate.
    fn has_busy_slot(&self) -> bool {
        let busy_count = self.busy_window.count_in_flight();
        let light_count = self.window.count_in_flight() - busy_count;
        let min_slot_count = if self.is_flooded {
            self.min_size / BUSY_SIZE_DIVISOR + light_count
        } else {
            self.min_size + ORDINARY_BUSY_FACTOR * light_count
        };
        self.busy_share <= FLOOD_END_SHARE || busy_count < min_slot_count || self.busy_window.has_free_slot()
    }

    /// Returns whether a slot is free, and otherwise records the shortage. `must_yield` is true for a busy sender while
    /// there are occasional users to protect.
    fn check_slot(&mut self, must_yield: bool) -> bool {
        if !self.window.has_free_slot() {
            self.window.record_shortage();
            return false;
        }
        if must_yield && !self.has_busy_slot() {
            self.busy_window.record_shortage();
            return false;
        }
        true
    }

    /// Returns whether a new request may take a slot without waiting.
    pub fn can_admit(&mut self, is_light: bool, is_protected: bool) -> bool {
        self.check_slot(is_protected && !is_light) && (is_light || self.queue.is_empty())
    }

    /// Returns when the lane counts as stalled unless a request completes. A server that is only overloaded completes some
    /// in each round.
    pub fn get_stall_time(&self) -> Option<Micros> {
        let latency = self.window.get_target_latency().max(self.window.get_mean_latency().unwrap_or(0));
        let timeout = latency.saturating_add(self.window.get_slack()).saturating_mul(3);
        (self.window.count_in_flight() > 0).then(|| self.progressed_at.saturating_add(timeout))
    }

    pub fn is_stalled(&self, now: Micros) -> bool {
        self.get_stall_time().is_some_and(|stall_time| stall_time <= now)
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns the dropped requests. The queue holds what drains in about one round, since a client resends a request that
    /// takes much longer than usual.
    pub fn push_request(
        &mut self,
        class: QueueClass,
        request: SignedRequest,
        slot: Slot,
    ) -> impl Iterator<Item = (ClientId, SignedRequest, Slot)> + use<> {
        let full_window = if self.window.has_free_slot() { &self.busy_window } else { &self.window };
        let capacity = full_window.count_drained_within(self.window.get_slack() / 2);
        let size = QUEUE_SIZE / capacity.max(MIN_QUEUE_CAPACITY);
        let dropped = self.queue.push(class, (request, slot), size, 1);
        dropped.into_iter().filter_map(|(class, (request, slot))| Some((class.client?, request, slot)))
    }

    /// Returns the next queued request if a slot is free for it, or if the lane is stalled.
    pub fn pop_request(
        &mut self,
        is_protected: bool,
        now: Micros,
    ) -> Option<(QueueClass, (SignedRequest, Slot))> {
        (self.has_queue() && (self.check_slot(is_protected) || self.is_stalled(now)))
            .then(|| self.queue.pop())?
    }

    pub fn occupy_slot(&mut self, is_light: bool, now: Micros) {
        if self.window.count_in_flight() == 0 {
            self.progressed_at = now;
        }
        self.window.occupy_slot(now);
        if !is_light {
            self.busy_window.occupy_slot(now);
        }
    }

    pub fn free_slot(&mut self, is_light: bool) {
        self.window.free_slot();
        if !is_light {
            self.busy_window.free_slot();
        }
    }

    pub fn complete_request(&mut self, is_light: bool, admitted_at: Micros, now: Micros) {
        let latency = now.saturating_sub(admitted_at);
        self.progressed_at = now;
        self.window.complete_request(latency, now);
        if is_light {
            self.busy_window.record_latency(latency, now);
        } else {
            self.busy_window.complete_request(latency, now);
        }
    }
}
