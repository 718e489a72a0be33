//! The queries for heights that are not certified yet.

use std::collections::BTreeMap;

use mojave_types::{ClientId, Height};

use super::client_query::{ClientQuery, MAX_CLIENT_WEIGHT, MAX_WEIGHT, QueryId};
use super::occupancy::Occupancy;
use super::subscription::ChainTime;

struct WaitingQuery {
    query: ClientQuery,
    height: Height,
    since: ChainTime,
}

pub(super) struct WaitingQueries {
    queries: BTreeMap<(ClientId, QueryId), WaitingQuery>,
    occupancy: Occupancy,
}

impl WaitingQueries {
    pub fn new() -> Self {
        Self { queries: BTreeMap::new(), occupancy: Occupancy::new(MAX_CLIENT_WEIGHT, MAX_WEIGHT / 2) }
    }

    /// Returns whether `client` may insert a query, after evicting as many of its oldest `ReadFrom`s as that needs.
    /// Their first answer usually suffices, and an idle shard never reaches their further heights.
    pub fn reserve_capacity(&mut self, client: ClientId) -> bool {
        while !self.occupancy.has_capacity(client) {
            let series = (client, QueryId::ReadFrom(0))..=(client, QueryId::ReadFrom(u64::MAX));
            let Some((_, oldest)) = self.queries.extract_if(series, |_, _| true).next() else { return false };
            self.occupancy.remove_weight(client, oldest.query.get_weight());
        }
        true
    }

    /// The query replaces one with its `id`, and old polls for the same block.
    pub fn insert_query(
        &mut self,
        client: ClientId,
        (id, height): (QueryId, Height),
        query: ClientQuery,
        now: ChainTime,
    ) {
        self.occupancy.add_weight(client, query.get_weight());
        let mut replaced =
            Vec::from_iter(self.queries.insert((client, id), WaitingQuery { query, height, since: now }));
        if let QueryId::Blocks(height, _) = id {
            let polls = (client, QueryId::Blocks(height, 0))..=(client, QueryId::Blocks(height, u64::MAX));
            let expired = self.queries.extract_if(polls, |_, old| old.since.has_expired(now, || true));
            replaced.extend(expired.map(|(_, old)| old));
        }
        replaced.iter().for_each(|old| self.occupancy.remove_weight(client, old.query.get_weight()));
    }

    /// Removes and returns the queries up to the certified height, and drops those that have expired.
    pub fn take_ready(&mut self, now: ChainTime) -> Vec<(ClientId, ClientQuery)> {
        let is_finished = |(client, _): &(ClientId, QueryId), waiting: &mut WaitingQuery| {
            waiting.height <= now.height
                || waiting.since.has_expired(now, || !self.occupancy.has_capacity(*client))
        };
        let finished: Vec<_> = self.queries.extract_if(.., is_finished).collect();
        let mut ready = Vec::new();
        for ((client, _), WaitingQuery { query, height, .. }) in finished {
            self.occupancy.remove_weight(client, query.get_weight());
            ready.extend((height <= now.height).then_some((client, query)));
        }
        ready
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.queries.extract_if(QueryId::get_client_range(client), |_, _| true).for_each(drop);
        self.occupancy.remove_weight(client, self.occupancy.get_weight(client));
    }
}
