//! Counts the promoters' seats at the end of a run: sales from the blocks, and the unsold seats from reads.

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_client::Client;
use mojave_types::{Answer, CartReceipt, Entry, MAX_PAGE_SIZE, Query, ReceiptBody, SeatState, Step};
use serde::Serialize;

use crate::load::TrafficModel;

const MAX_READS_IN_FLIGHT: usize = 512;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct SeatCounts {
    pub sold_to_fans: u64,
    pub sold_to_bots: u64,
    pub held: u64,
    pub available: u64,
}

impl SeatCounts {
    pub fn merge(&mut self, other: Self) {
        self.sold_to_fans += other.sold_to_fans;
        self.sold_to_bots += other.sold_to_bots;
        self.held += other.held;
        self.available += other.available;
    }
}

/// Counts the primary sales in `entries`. Bots see few of their outcomes, so only the blocks have all.
pub fn count_sold_seats(model: &TrafficModel, entries: &[Entry]) -> SeatCounts {
    let mut counts = SeatCounts::default();
    for entry in entries {
        let seat_count = match &entry.step {
            Step::Receipt(ReceiptBody::Order { event, .. }) if event.issuer == entry.account => {
                entry.seats.len()
            }
            Step::Receipt(ReceiptBody::Cart(CartReceipt::LegPayment { offer })) => {
                offer.list_tickets().filter(|ticket| ticket.event.issuer == entry.account).count()
            }
            _ => 0,
        };
        if seat_count > 0 {
            let count = if model.is_bot(entry.key.account) {
                &mut counts.sold_to_bots
            } else {
                &mut counts.sold_to_fans
            };
            *count += seat_count as u64;
        }
    }
    counts
}

/// Only a seat map shows holds, so an event without them takes one read instead of one per page.
fn list_queries(TrafficModel { workload, population, .. }: &TrafficModel) -> Vec<Query> {
    let mut queries = Vec::new();
    for (index, promoter) in workload.promoters.iter().enumerate() {
        for (event, range) in
            workload.get_account_range(index).filter_map(|index| population.get_promoter_event(index))
        {
            if promoter.hold_ms.is_some() {
                let first_seats = (0..range.seat_count).step_by(MAX_PAGE_SIZE.into());
                queries.extend(first_seats.map(|first_seat| Query::SeatMap {
                    event,
                    first_seat,
                    limit: MAX_PAGE_SIZE,
                }));
            } else {
                queries.push(Query::Event(event));
            }
        }
    }
    queries
}

pub fn read_unsold_seats(client: &Client, model: &TrafficModel) -> Result<SeatCounts> {
    let mut counts = SeatCounts::default();
    for queries in list_queries(model).chunks(MAX_READS_IN_FLIGHT) {
        let reads: Vec<_> = queries.iter().map(|query| (query, client.read(query.clone()))).collect();
        for (query, read) in reads {
            match read.wait().with_context(|| format!("cannot read {query:?} after the load"))?.answer {
                Answer::Event(Some(event)) => counts.available += event.unsold_count,
                Answer::SeatMap(seats) => {
                    let count_seats = |state| seats.iter().filter(|seat| seat.state == state).count() as u64;
                    counts.held += count_seats(SeatState::Held);
                    counts.available += count_seats(SeatState::Available);
                }
                answer => bail!("the answer to {query:?} is {answer:?}"),
            }
        }
    }
    Ok(counts)
}
