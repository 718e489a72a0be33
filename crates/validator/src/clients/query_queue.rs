//! Queues all work for clients except submissions and watches that precede their entry, and shares a fixed part of the
//! protocol thread among them.
//!
//! A query is charged after it is served, for the work that it caused, so a flood delays neither payments nor another
//! client by much.

use std::collections::BTreeSet;

use mojave_flow::{Capacity, PacedQueue};
use mojave_types::{ClientId, Height, Micros};

use super::client_query::{ClientClass, ClientQuery, MAX_CLIENT_WEIGHT, MAX_WEIGHT, QueryId};
use super::subscription::ChainTime;
use super::waiting_queries::WaitingQueries;
use crate::cost::Cost;

/// Queries take at most half of the protocol thread, and 3 ms of it at a time. Sizes are weights.
const CAPACITY: Capacity =
    Capacity { cost_per_s: 500_000_000, burst_cost: 3_000_000, quantum: 50_000, max_bytes: MAX_WEIGHT / 2 };

pub(crate) struct QueryQueue {
    ready: PacedQueue<ClientClass, (ClientId, ClientQuery)>,
    /// The ids in `ready`, and those that wait for the disk. A resend of one is ignored, so timeouts add no work to a backlog.
    ready_ids: BTreeSet<(ClientId, QueryId)>,
    waiting: WaitingQueries,
    certified_height: Height,
    /// The queries that found no room, or lost theirs to a client with fewer.
    dropped: Vec<(ClientId, ClientQuery)>,
}

impl QueryQueue {
    pub fn new() -> Self {
        Self {
            ready: PacedQueue::new(CAPACITY),
            ready_ids: BTreeSet::new(),
            waiting: WaitingQueries::new(),
            certified_height: Height(0),
            dropped: Vec::new(),
        }
    }

    /// Returns false if the client's queue is full. The query is then among the dropped ones.
    pub fn push(&mut self, client: ClientId, query: ClientQuery, now: Micros) -> bool {
        let now = ChainTime { time: now, height: self.certified_height };
        let Some(precondition) = query.get_precondition().filter(|(_, height)| *height > now.height) else {
            return self.push_ready(client, query, now.time);
        };
        let has_capacity = self.waiting.reserve_capacity(client);
        if has_capacity {
            self.waiting.insert_query(client, precondition, query, now);
        } else {
            self.dropped.push((client, query));
        }
        has_capacity
    }

    fn push_ready(&mut self, client: ClientId, query: ClientQuery, now: Micros) -> bool {
        if query.get_precondition().is_some_and(|(id, _)| !self.ready_ids.insert((client, id))) {
            return true;
        }
        let has_capacity = self.ready.get_class_bytes(&ClientClass::Client(client)) <= MAX_CLIENT_WEIGHT;
        if has_capacity {
            self.push_admitted(client, query, now);
        } else {
            self.drop_query(client, query);
        }
        has_capacity
    }

    /// Notes that a popped query waits for the disk. [`Self::push_admitted`] or [`Self::drop_query`] must follow.
    pub fn suspend_query(&mut self, client: ClientId, query: &ClientQuery) {
        self.ready_ids.extend(query.get_precondition().map(|(id, _)| (client, id)));
    }

    pub fn push_admitted(&mut self, client: ClientId, query: ClientQuery, now: Micros) {
        let weight = query.get_weight();
        for (_, (client, query)) in self.ready.push(ClientClass::Client(client), (client, query), weight, now)
        {
            self.drop_query(client, query);
        }
    }

    pub fn drop_query(&mut self, client: ClientId, query: ClientQuery) {
        let job = (client, query);
        self.remove_id(&job);
        self.dropped.push(job);
    }

    fn remove_id(&mut self, (client, query): &(ClientId, ClientQuery)) {
        if let Some((id, _)) = query.get_precondition() {
            self.ready_ids.remove(&(*client, id));
        }
    }

    /// Makes the queries up to the certified height ready, and drops those that have expired.
    pub(super) fn advance(&mut self, now: ChainTime) {
        self.certified_height = now.height;
        for (client, query) in self.waiting.take_ready(now) {
            self.push_ready(client, query, now.time);
        }
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.ready.remove_class(&ClientClass::Client(client));
        self.ready_ids.extract_if(QueryId::get_client_range(client), |_| true).for_each(drop);
        self.waiting.remove_client(client);
    }

    /// Returns the query whose turn has come. [`Self::charge`] must follow.
    pub fn pop(&mut self, now: Micros) -> Option<(ClientId, ClientQuery)> {
        let (_, job) = self.ready.pop(now)?;
        self.remove_id(&job);
        Some(job)
    }

    pub fn charge(&mut self, client: ClientId, cost: Cost, now: Micros) {
        self.ready.charge(&ClientClass::Client(client), cost, now);
    }

    pub fn take_dropped(&mut self) -> Vec<(ClientId, ClientQuery)> {
        std::mem::take(&mut self.dropped)
    }

    pub fn get_turn_time(&self) -> Option<Micros> {
        self.ready.get_turn_time()
    }
}
