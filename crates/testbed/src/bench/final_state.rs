//! Reads the state after the drain through the ledger, for the checker to compare with its model.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use mojave_checker::History;
use mojave_client::{Client, Pending, ReadResult};
use mojave_network::Clock;
use mojave_types::{AccountId, BUCKET_COUNT, BucketId, Height, MAX_PAGE_SIZE, Micros, Query};

use super::follower::Follower;
use crate::Console;
use crate::load::{Actor, TrafficModel};

/// The accounts listed per bucket. The total in the answer covers the whole bucket.
const ACCOUNTS_PER_BUCKET: u16 = 64;
/// The number of the busiest wallets, of ticket holders and of promoter accounts that are read one by one.
const SAMPLE_SIZE: usize = 4096;
const MAX_READS_IN_FLIGHT: usize = 512;

fn list_queries(model: &TrafficModel, ticket_holders: &[AccountId]) -> Vec<Query> {
    let population = &model.population;
    let mut queries: Vec<Query> = (0..BUCKET_COUNT as u16)
        .map(|bucket| Query::Accounts { bucket: BucketId(bucket), after: None, limit: ACCOUNTS_PER_BUCKET })
        .collect();
    let busiest = (0..model.workload.population.wallets).take(SAMPLE_SIZE);
    queries.extend(busiest.map(|rank| Query::Account(model.get_account(Actor::Wallet(rank)))));
    let holders = ticket_holders.iter().take(SAMPLE_SIZE);
    queries.extend(holders.map(|holder| Query::Tickets {
        holder: *holder,
        after: None,
        limit: MAX_PAGE_SIZE,
    }));
    for index in (0..population.promoter_accounts.len()).take(SAMPLE_SIZE) {
        queries.push(Query::Account(population.get_promoter_id(index)));
        if let Some((event, _)) = population.get_promoter_event(index) {
            queries.extend([
                Query::Event(event),
                Query::UnsoldSeats { event, first_seat: 0, limit: MAX_PAGE_SIZE },
            ]);
            if model.workload.promoters.iter().any(|promoter| promoter.hold_ms.is_some()) {
                queries.push(Query::SeatMap { event, first_seat: 0, limit: MAX_PAGE_SIZE });
            }
        }
    }
    queries
}

/// Reads the buckets of the shards that `follower` follows. Returns the reads as a history, and the highest height read
/// on each shard.
pub fn read_final_state(
    client: &Client,
    model: &TrafficModel,
    ticket_holders: &[AccountId],
    follower: &Follower,
    clock: Clock,
    console: Console,
) -> Result<(History, Vec<Height>)> {
    console.progress.show_stage("Reading the final state");
    let (client, mut queries) = (client.clone(), list_queries(model, ticket_holders));
    if !client.network().shards().all(|shard| follower.is_following(shard)) {
        let ownership = client.get_control_view().wait().context("cannot read the ownership map")?.ownership;
        queries.retain(|query| {
            query.get_bucket().is_some_and(|bucket| follower.is_following(ownership.get_owner(bucket)))
        });
    }
    console.run_interruptibly(move || read_all(&client, queries, clock), || ())?
}

fn read_all(client: &Client, queries: Vec<Query>, clock: Clock) -> Result<(History, Vec<Height>)> {
    let mut history = History::default();
    let mut heights = vec![Height(0); client.network().shard_count()];
    let mut queries = queries.into_iter();
    let mut in_flight: VecDeque<(Micros, Query, Pending<ReadResult>)> = VecDeque::new();
    loop {
        let starting = queries.by_ref().take(MAX_READS_IN_FLIGHT - in_flight.len());
        in_flight.extend(starting.map(|query| (clock.now(), query.clone(), client.read(query))));
        let Some((started_at, query, read)) = in_flight.pop_front() else { return Ok((history, heights)) };
        let ReadResult { shard, height, answer } =
            read.wait().with_context(|| format!("cannot read {query:?} after the load"))?;
        heights.resize(heights.len().max(shard.index() + 1), Height(0));
        heights[shard.index()] = heights[shard.index()].max(height);
        history.record_read(started_at, clock.now(), shard, height, query, answer);
    }
}
