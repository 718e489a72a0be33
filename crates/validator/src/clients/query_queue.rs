//! Queues reads, block requests and status requests, and serves them within a budget per turn, client by client.
//! A flood of them therefore delays neither payments nor another client's queries by much.

use std::collections::{BTreeMap, VecDeque};

use mojave_types::{ClientId, Height, Micros, Query, SUBSCRIPTION_LIFETIME_MS};

/// The cost of a point read is 1, about 3 microseconds.
const TURN_BUDGET: usize = 1024;
const SCAN_COST: usize = 256;
const MAX_QUEUED_COST_PER_CLIENT: usize = 1 << 15;
const MAX_QUEUED_COST: usize = 1 << 20;

pub(crate) enum ClientQuery {
    Read { id: u64, height: Height, queries: Vec<Query> },
    Blocks { id: u64, first_height: Height },
    Status { id: u64 },
}

impl ClientQuery {
    fn get_cost(&self) -> usize {
        let get_query_cost = |query: &Query| if query.get_weight() == 1 { 1 } else { SCAN_COST };
        match self {
            Self::Read { queries, .. } => 1 + queries.iter().map(get_query_cost).sum::<usize>(),
            Self::Blocks { .. } => SCAN_COST,
            Self::Status { .. } => 16,
        }
    }

    /// Returns the height that must be certified before the query is served.
    fn get_required_height(&self) -> Height {
        match self {
            Self::Read { height, .. } | Self::Blocks { first_height: height, .. } => *height,
            Self::Status { .. } => Height(0),
        }
    }
}

#[derive(Default)]
struct ClientQueue {
    ready: VecDeque<ClientQuery>,
    /// Queries above the certified height, with their arrival times.
    waiting: Vec<(Micros, ClientQuery)>,
    cost: usize,
}

#[derive(Default)]
pub(crate) struct QueryQueue {
    clients: BTreeMap<ClientId, ClientQueue>,
    /// The clients with ready queries, in the order of their turns.
    turns: VecDeque<ClientId>,
    cost: usize,
    certified_height: Height,
    swept_at: Micros,
}

impl QueryQueue {
    /// Returns false if the client's queue or the whole queue is full.
    pub fn push(&mut self, client: ClientId, query: ClientQuery, now: Micros) -> bool {
        let cost = query.get_cost();
        let client_cost = self.clients.get(&client).map_or(0, |queue| queue.cost);
        // The last part of the capacity is kept for clients that have nothing queued.
        let limit = if client_cost == 0 { MAX_QUEUED_COST } else { MAX_QUEUED_COST / 2 };
        if client_cost > MAX_QUEUED_COST_PER_CLIENT || self.cost > limit {
            // An idle shard certifies no block, so nothing else would drop its expired queries.
            if now >= self.swept_at.saturating_add(1_000_000) {
                self.set_certified_height(self.certified_height, now);
            }
            return false;
        }
        let queue = self.clients.entry(client).or_default();
        queue.cost += cost;
        self.cost += cost;
        if query.get_required_height() > self.certified_height {
            queue.waiting.push((now, query));
        } else {
            if queue.ready.is_empty() {
                self.turns.push_back(client);
            }
            queue.ready.push_back(query);
        }
        true
    }

    /// Makes the queries up to `height` ready, and drops those that have waited too long.
    pub fn set_certified_height(&mut self, height: Height, now: Micros) {
        (self.certified_height, self.swept_at) = (height, now);
        self.clients.retain(|client, queue| {
            let had_turn = !queue.ready.is_empty();
            let ready = queue.waiting.extract_if(.., |(_, query)| query.get_required_height() <= height);
            queue.ready.extend(ready.map(|(_, query)| query));
            if !had_turn && !queue.ready.is_empty() {
                self.turns.push_back(*client);
            }
            let is_expired =
                |(since, _): &mut (Micros, _)| now.saturating_sub(*since) > SUBSCRIPTION_LIFETIME_MS * 1000;
            let expired_cost: usize =
                queue.waiting.extract_if(.., is_expired).map(|(_, query)| query.get_cost()).sum();
            queue.cost -= expired_cost;
            self.cost -= expired_cost;
            queue.cost > 0
        });
    }

    pub fn remove_client(&mut self, client: ClientId) {
        if let Some(queue) = self.clients.remove(&client) {
            self.cost -= queue.cost;
            self.turns.retain(|waiting| *waiting != client);
        }
    }

    pub fn has_ready(&self) -> bool {
        !self.turns.is_empty()
    }

    /// Returns the queries to serve in this turn.
    pub fn take_turn(&mut self) -> Vec<(ClientId, ClientQuery)> {
        let mut served = Vec::new();
        let mut spent = 0;
        while spent < TURN_BUDGET
            && let Some(client) = self.turns.pop_front()
            && let Some(queue) = self.clients.get_mut(&client)
            && let Some(query) = queue.ready.pop_front()
        {
            let cost = query.get_cost();
            spent += cost;
            queue.cost -= cost;
            self.cost -= cost;
            if !queue.ready.is_empty() {
                self.turns.push_back(client);
            } else if queue.cost == 0 {
                self.clients.remove(&client);
            }
            served.push((client, query));
        }
        served
    }
}
