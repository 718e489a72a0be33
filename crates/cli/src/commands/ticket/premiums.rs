//! Decides which premiums `refund-event` pays under `resale_price`.
//!
//! Two accounts can trade a ticket at any price up to its cap. So a premium needs a limit that the issuer has chosen, and
//! must not use the money that other holders are owed.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_indexer::{Holding, HoldingState, IndexReader};
use mojave_types::{Amount, Answer, EventId, MAX_PAGE_SIZE, Query, RefundPolicy, SeatRange};

use super::open_recalls::OpenRecalls;
use crate::commands::funds::read_funds;
use crate::commands::index_wait::{poll_until, wait_for_block};
use crate::session::Session;

/// Without a resale cap and `--max-refund`, a ticket is refunded only up to this multiple of its face price.
const MAX_UNCONFIRMED_MULTIPLE: u64 = 10;

pub struct Premiums {
    /// In ascending order of seats.
    ranges: Vec<SeatRange>,
    max_refund: Option<Amount>,
    /// The seats whose premiums the check of funds has counted. A free ticket can be missing: before protocol 4, the index
    /// shows it as returned until the last hop of a failed claim.
    funded_seats: BTreeSet<u32>,
    /// The tickets whose premium cannot be paid now.
    pub withheld_count: u64,
    /// Why they are withheld.
    pub problems: Vec<String>,
}

/// Returns the tickets of `event` that are sold and not refunded.
pub fn list_outstanding_tickets(index: &IndexReader, event: EventId) -> Result<Vec<Holding>> {
    let (mut after_seat, mut has_more, mut holdings) = (None, true, Vec::new());
    while has_more {
        let page = index.list_holdings(event, after_seat, MAX_PAGE_SIZE.into())?;
        (after_seat, has_more) = (page.holdings.last().map(|last| last.seat), page.has_more);
        holdings.extend(page.holdings.iter().filter(|holding| holding.state != HoldingState::Returned));
    }
    Ok(holdings)
}

/// `ranges` are in ascending order of seats.
fn find_resale_cap(ranges: &[SeatRange], seat: u32) -> Option<Amount> {
    let range = ranges[..ranges.partition_point(|range| range.first_seat <= seat)].last()?;
    (range.terms.resale_cap < Amount::MAX).then_some(range.terms.resale_cap)
}

impl Premiums {
    /// `index` has the final prices.
    pub fn read(
        session: &Session,
        index: &IndexReader,
        event: EventId,
        ranges: Vec<SeatRange>,
        max_refund: Option<Amount>,
    ) -> Result<Self> {
        let holdings = list_outstanding_tickets(index, event)?;
        let funded_seats = holdings.iter().map(|holding| holding.seat).collect();
        let mut premiums = Self { ranges, max_refund, funded_seats, withheld_count: 0, problems: Vec::new() };
        let (mut premium_count, mut first_unconfirmed) = (0, None);
        for holding in holdings {
            if let Some(premium) = premiums.find_premium(&holding) {
                premium_count += u64::from(premium > 0);
            } else {
                premiums.withheld_count += 1;
                first_unconfirmed.get_or_insert(holding);
            }
        }
        if let Some(Holding { seat, resale_price, face_price, .. }) = first_unconfirmed {
            premiums.problems.push(format!(
                "{} tickets without a resale cap were resold for over {MAX_UNCONFIRMED_MULTIPLE} times their face price: \
                 seat {seat} was resold for {resale_price}, at a face price of {face_price}. Choose the highest refund \
                 with --max-refund.",
                premiums.withheld_count
            ));
        }
        if premium_count == 0 {
            return Ok(premiums);
        }
        let timeout = Duration::from_micros(session.client.get_timeout());
        let mut cancelled_events = vec![event];
        for other in index.list_sold_events(event.issuer)?.into_iter().filter(|other| *other != event) {
            let select = |answer| if let Answer::Event(state) = answer { state } else { None };
            let state = session.client.read_with(Query::Event(other), select).wait()?;
            cancelled_events.extend(state.is_cancelled.then_some(other));
        }
        let mut amounts = None;
        poll_until(timeout, || {
            amounts = premiums.read_needed_and_available(session, index, event, &cancelled_events)?;
            Ok(amounts.is_some())
        })?;
        let (needed_amount, available_balance) = amounts.with_context(|| {
            format!("the issuer moved during each read of its funds for {timeout:?}; nothing was refunded")
        })?;
        if needed_amount > available_balance.into() {
            premiums.funded_seats.clear();
            premiums.withheld_count += premium_count;
            premiums.problems.push(format!(
                "These premiums, those of cancelled events with lower numbers, and the face prices of all cancelled events \
                 of the issuer needed an available balance of {needed_amount}, but it was {available_balance}, so no premium \
                 was paid. Fund the issuer, refund those events first, or lower the refunds with --max-refund."
            ));
        }
        Ok(premiums)
    }

    /// Returns what the issuer of `refunded` owes and its available balance, after one block. It owes the face prices of
    /// `cancelled_events`, without those that their escrows pay, and these premiums. The highest premiums of the
    /// events with lower numbers count too, so that of two concurrent runs one counts the premiums of both.
    /// Returns `None` if a move of the issuer's bucket requires another read.
    fn read_needed_and_available(
        &self,
        session: &Session,
        index: &IndexReader,
        refunded: EventId,
        cancelled_events: &[EventId],
    ) -> Result<Option<(u128, Amount)>> {
        let (mut events, mut tickets) = (Vec::new(), Vec::new());
        for &event in cancelled_events {
            let mut recalls = OpenRecalls::default();
            recalls.read_seats(index, event)?;
            let holdings = list_outstanding_tickets(index, event)?;
            if !holdings.is_empty() {
                events.push(event);
                tickets.push((holdings, recalls));
            }
        }
        let funds = read_funds(&session.client, refunded.issuer, &events)?;
        wait_for_block(&session.client, index, funds.shard, funds.height).context("nothing was refunded")?;
        let mut needed_amount = 0;
        for ((event, sale), (holdings, recalls)) in events.into_iter().zip(&funds.sales).zip(tickets) {
            let counts_premiums =
                event < refunded && sale.rules.refund_policy == Some(RefundPolicy::ResalePrice);
            let Some(paid_seats) = recalls.read_paid_seats(index, event, &funds)? else { return Ok(None) };
            let mut face_total = 0_u128;
            for holding in &holdings {
                let premium = if event == refunded {
                    self.find_premium(holding).unwrap_or(0)
                } else if counts_premiums {
                    holding.resale_price.saturating_sub(holding.face_price)
                } else {
                    0
                };
                let paid = paid_seats.get(&holding.seat).copied().unwrap_or_default();
                face_total += u128::from(holding.face_price.saturating_sub(paid.refund));
                needed_amount += u128::from(premium.saturating_sub(paid.premium));
            }
            needed_amount += face_total.saturating_sub(sale.escrow.into());
        }
        Ok(Some((needed_amount, funds.available_balance)))
    }

    /// Returns `None` if the ticket must not be recalled now, since no later run could add its premium.
    pub fn find_premium(&self, &Holding { seat, face_price, resale_price, .. }: &Holding) -> Option<Amount> {
        let is_confirmed = self.max_refund.is_some()
            // The range may have got its cap after the sale of this ticket.
            || find_resale_cap(&self.ranges, seat).is_some_and(|cap| resale_price <= cap)
            || resale_price <= face_price.saturating_mul(MAX_UNCONFIRMED_MULTIPLE);
        let premium = resale_price.min(self.max_refund.unwrap_or(Amount::MAX)).saturating_sub(face_price);
        (premium == 0 || is_confirmed && self.funded_seats.contains(&seat)).then_some(premium)
    }
}
