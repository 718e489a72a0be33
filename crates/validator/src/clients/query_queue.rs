//! Queues all work for clients except submissions, and shares a fixed part of the protocol thread among them.
//!
//! A query is charged after it is served, for the work that it caused. The next turn goes to the client that was
//! charged least (start-time fair queueing), so a flood delays neither payments nor another client by much.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use mojave_types::{ClientId, Height, Micros, Query, RateLimiter, RequestKey};

use super::subscription::ChainTime;
use super::watches::Watch;
use crate::cost::Cost;

/// Queries take at most half of the protocol thread, and 3 ms of it at a time.
const COST_PER_S: Cost = 500_000_000;
const BURST_COST: Cost = 3_000_000;
/// The weight of a point read or a watch is 1.
const MAX_WEIGHT_PER_CLIENT: usize = 1 << 15;
const MAX_WEIGHT: usize = 1 << 20;
const MESSAGE_WEIGHT: usize = 16;
const SCAN_WEIGHT: usize = 256;
const SWEEP_INTERVAL: Micros = 1_000_000;

pub(super) enum ClientQuery {
    Watch(RequestKey, Watch),
    Read { id: u64, height: Height, queries: Vec<Query> },
    ReadFrom { id: u64, height: Height, height_count: u32, queries: Vec<Query> },
    Blocks { id: u64, height: Height },
    Status { id: u64 },
}

/// Reads and block requests are numbered independently.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum QueryId {
    /// It sorts first, because a full queue evicts it.
    ReadFrom(u64),
    Read(u64),
    Blocks(Height, u64),
}

impl ClientQuery {
    /// Returns its share of the capacity of the queue.
    fn get_weight(&self) -> usize {
        match self {
            Self::Watch(..) => 1,
            Self::Read { queries, .. } | Self::ReadFrom { queries, .. } => {
                let weights =
                    queries.iter().map(|query| if query.get_weight() == 1 { 1 } else { SCAN_WEIGHT });
                MESSAGE_WEIGHT + weights.sum::<usize>()
            }
            Self::Blocks { .. } => SCAN_WEIGHT,
            Self::Status { .. } => MESSAGE_WEIGHT,
        }
    }

    /// Returns its id and the height that must be certified before it is served, if there is one.
    fn get_precondition(&self) -> Option<(QueryId, Height)> {
        match *self {
            Self::Read { id, height, .. } => Some((QueryId::Read(id), height)),
            Self::ReadFrom { id, height, .. } => Some((QueryId::ReadFrom(id), height)),
            Self::Blocks { id, height } => Some((QueryId::Blocks(height, id), height)),
            Self::Watch(..) | Self::Status { .. } => None,
        }
    }
}

struct WaitingQuery {
    query: ClientQuery,
    height: Height,
    since: ChainTime,
}

#[derive(Default)]
struct ClientQueue {
    ready: VecDeque<ClientQuery>,
    /// The ids in `ready`. A resend of one is ignored, so timeouts add no work to a backlog.
    ready_ids: BTreeSet<QueryId>,
    /// Queries above the certified height.
    waiting: BTreeMap<QueryId, WaitingQuery>,
    weight: usize,
    /// The virtual time at which its last turn ended.
    virtual_time: Cost,
}

impl ClientQueue {
    /// Removes the oldest `ReadFrom` that waits for a block, and returns its weight. Its client has usually finished
    /// that read, and on an idle shard it would occupy the queue until it expires.
    fn remove_oldest_series(&mut self) -> Option<usize> {
        let mut series =
            self.waiting.extract_if(.., |_, old| matches!(old.query, ClientQuery::ReadFrom { .. }));
        series.next().map(|(_, old)| old.query.get_weight())
    }

    fn push_ready(&mut self, query: ClientQuery) {
        self.ready_ids.extend(query.get_precondition().map(|(id, _)| id));
        self.ready.push_back(query);
    }

    /// Returns the weight of the queries that `waiting` replaces: one with its id, and old polls for the same block.
    fn insert_waiting(&mut self, id: QueryId, waiting: WaitingQuery) -> usize {
        let now = waiting.since;
        let mut replaced = Vec::from_iter(self.waiting.insert(id, waiting));
        if let QueryId::Blocks(height, _) = id {
            let polls = QueryId::Blocks(height, 0)..=QueryId::Blocks(height, u64::MAX);
            let expired = self.waiting.extract_if(polls, |_, old| old.since.has_expired(now, true));
            replaced.extend(expired.map(|(_, old)| old));
        }
        replaced.iter().map(|old| old.query.get_weight()).sum()
    }
}

fn has_capacity(client_weight: usize, total_weight: usize) -> bool {
    // The last part of the capacity is kept for clients that have little queued.
    let limit = if client_weight <= SCAN_WEIGHT { MAX_WEIGHT } else { MAX_WEIGHT / 2 };
    client_weight <= MAX_WEIGHT_PER_CLIENT && total_weight <= limit
}

pub(super) struct QueryQueue {
    clients: BTreeMap<ClientId, ClientQueue>,
    /// The clients with ready queries, by the virtual time of their next turn.
    turns: BTreeSet<(Cost, ClientId)>,
    /// The virtual time at which the newest turn started.
    virtual_time: Cost,
    limiter: RateLimiter,
    weight: usize,
    swept_at: ChainTime,
}

impl QueryQueue {
    pub fn new() -> Self {
        Self {
            clients: BTreeMap::new(),
            turns: BTreeSet::new(),
            virtual_time: 0,
            limiter: RateLimiter::new(COST_PER_S, BURST_COST),
            weight: 0,
            swept_at: ChainTime::default(),
        }
    }

    /// Returns false if the client's queue or the whole queue is full.
    pub fn push(&mut self, client: ClientId, query: ClientQuery, now: Micros) -> bool {
        let now = ChainTime { time: now, ..self.swept_at };
        let queue = self.clients.entry(client).or_default();
        if query.get_precondition().is_some_and(|(id, _)| queue.ready_ids.contains(&id)) {
            return true;
        }
        // The first answer to a `ReadFrom` usually suffices, and an idle shard never reaches its further heights.
        while !has_capacity(queue.weight, self.weight)
            && let Some(entry) =
                queue.waiting.first_entry().filter(|entry| matches!(entry.key(), QueryId::ReadFrom(_)))
        {
            let weight = entry.remove().query.get_weight();
            queue.weight -= weight;
            self.weight -= weight;
        }
        while queue.weight > MAX_WEIGHT_PER_CLIENT
            && let Some(weight) = queue.remove_oldest_series()
        {
            queue.weight -= weight;
            self.weight -= weight;
        }
        if !has_capacity(queue.weight, self.weight) {
            // An idle shard certifies no block, so nothing else would drop its expired queries.
            if now.time >= self.swept_at.time.saturating_add(SWEEP_INTERVAL) {
                self.advance(now);
            }
            return false;
        }
        let (weight, mut replaced_weight) = (query.get_weight(), 0);
        if let Some((id, height)) = query.get_precondition().filter(|(_, height)| *height > now.height) {
            replaced_weight = queue.insert_waiting(id, WaitingQuery { query, height, since: now });
        } else {
            if queue.ready.is_empty() {
                queue.virtual_time = queue.virtual_time.max(self.virtual_time);
                self.turns.insert((queue.virtual_time, client));
            }
            queue.push_ready(query);
        }
        queue.weight = queue.weight + weight - replaced_weight;
        self.weight = self.weight + weight - replaced_weight;
        true
    }

    /// Makes the queries up to the certified height ready, and drops those that have expired.
    pub fn advance(&mut self, now: ChainTime) {
        self.swept_at = now;
        let total_weight = self.weight;
        self.clients.retain(|client, queue| {
            let had_turn = !queue.ready.is_empty();
            let is_full = !has_capacity(queue.weight, total_weight);
            let is_finished = |_: &QueryId, waiting: &mut WaitingQuery| {
                waiting.height <= now.height || waiting.since.has_expired(now, is_full)
            };
            let finished: Vec<_> = queue.waiting.extract_if(.., is_finished).collect();
            for (_, WaitingQuery { query, height, .. }) in finished {
                if height <= now.height {
                    queue.push_ready(query);
                } else {
                    queue.weight -= query.get_weight();
                    self.weight -= query.get_weight();
                }
            }
            if !had_turn && !queue.ready.is_empty() {
                queue.virtual_time = queue.virtual_time.max(self.virtual_time);
                self.turns.insert((queue.virtual_time, *client));
            }
            queue.weight > 0 || queue.virtual_time > self.virtual_time
        });
    }

    pub fn remove_client(&mut self, client: ClientId) {
        if let Some(queue) = self.clients.remove(&client) {
            self.weight -= queue.weight;
            self.turns.remove(&(queue.virtual_time, client));
        }
    }

    /// Returns the client to serve next, if the budget allows any.
    pub fn get_next_client(&self, now: Micros) -> Option<ClientId> {
        self.turns.first().filter(|_| self.limiter.has_credit(now)).map(|(_, client)| *client)
    }

    /// Returns the next ready query of the result of [`Self::get_next_client`]. [`Self::end_turn`] must follow.
    pub fn pop(&mut self, client: ClientId) -> Option<ClientQuery> {
        let queue = self.clients.get_mut(&client)?;
        let query = queue.ready.pop_front()?;
        if let Some((id, _)) = query.get_precondition() {
            queue.ready_ids.remove(&id);
        }
        queue.weight -= query.get_weight();
        self.weight -= query.get_weight();
        Some(query)
    }

    /// Charges `client` for the queries that were served in its turn.
    pub fn end_turn(&mut self, client: ClientId, cost: Cost, now: Micros) {
        self.limiter.spend(cost, now);
        let Some(queue) = self.clients.get_mut(&client) else { return };
        self.turns.remove(&(queue.virtual_time, client));
        self.virtual_time = queue.virtual_time;
        queue.virtual_time += cost;
        if queue.ready.is_empty() {
            queue.ready.shrink_to(SCAN_WEIGHT);
        } else {
            self.turns.insert((queue.virtual_time, client));
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        (!self.turns.is_empty()).then(|| self.limiter.get_credit_time())
    }
}
