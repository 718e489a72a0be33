//! Shares a few job slots, and the rate of their replies, among clients.

use mojave_flow::{Capacity, PacedQueue};
use mojave_types::{ClientId, Micros};

use super::client_query::ClientClass;
use crate::outbox::Outbox;

const MAX_RUNNING: usize = 4;
/// Every query is charged this much besides its reply.
const QUERY_COST_BYTES: u64 = 200_000;
/// A further query gets no reply, and its client retries after a timeout.
const MAX_WAITING_PER_CLIENT: usize = 4;
/// Costs are bytes, because replies share the link with consensus. The size of a query is 1.
const CAPACITY: Capacity = Capacity {
    cost_per_s: 40_000_000,
    burst_cost: 2 * QUERY_COST_BYTES,
    quantum: QUERY_COST_BYTES,
    max_bytes: 1 << 14,
};

pub(super) struct JobPool<Q> {
    waiting: PacedQueue<ClientClass, (ClientId, Q)>,
    running_count: usize,
}

impl<Q> JobPool<Q> {
    pub fn new() -> Self {
        Self { waiting: PacedQueue::new(CAPACITY), running_count: 0 }
    }

    pub fn push_query(&mut self, client: ClientId, query: Q, now: Micros) {
        let class = ClientClass::Client(client);
        if self.waiting.get_class_bytes(&class) < MAX_WAITING_PER_CLIENT {
            self.waiting.push(class, (client, query), 1, now);
        }
    }

    /// Returns the query whose job may start. [`Self::finish_job`] must follow.
    pub fn start_job(&mut self, outbox: &mut Outbox, now: Micros) -> Option<(ClientId, Q)> {
        if self.running_count == MAX_RUNNING {
            return None;
        }
        let Some((_, (client, query))) = self.waiting.pop(now) else {
            outbox.schedule_poll(self.waiting.get_turn_time());
            return None;
        };
        self.running_count += 1;
        self.charge_bytes(client, QUERY_COST_BYTES, now);
        Some((client, query))
    }

    pub fn finish_job(&mut self, client: ClientId, size_bytes: u64, now: Micros) {
        self.running_count -= 1;
        self.charge_bytes(client, size_bytes, now);
    }

    fn charge_bytes(&mut self, client: ClientId, size_bytes: u64, now: Micros) {
        self.waiting.charge(&ClientClass::Client(client), size_bytes, now);
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.waiting.remove_class(&ClientClass::Client(client));
    }
}
