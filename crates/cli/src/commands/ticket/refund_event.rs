//! Refunds every holder of a cancelled event: the index names the holders, and the ledger says when all are paid.
//!
//! A ticket is recalled at most once, so the command keeps no state and can be repeated at any time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use mojave_client::{ClientError, Outcome, Pending};
use mojave_indexer::{Holding, HoldingState, IndexReader};
use mojave_types::{
    Amount, Answer, Event, EventId, Operation, Query, RefundPolicy, RejectCode, SignedRequest, Status,
    TicketId,
};
use serde_json::json;

use super::EventNumberArgument;
use super::final_prices::wait_for_final_prices;
use super::ledger_holdings::count_unpaid_tickets;
use super::open_recalls::{OpenRecalls, lock_event};
use super::premiums::{Premiums, list_outstanding_tickets};
use super::sale::read_sale;
use crate::commands::index_wait::{wait_for_answer, wait_for_block};
use crate::commands::indexer::DatabaseArgument;
use crate::session::{AccountKey, NetworkArguments, Session};

const MAX_RECALLS_IN_FLIGHT: usize = 8192;
/// The time that the index gets to follow tickets that moved.
const PASS_INTERVAL: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct RefundArguments {
    #[command(flatten)]
    event: EventNumberArgument,
    /// The issuer's key
    #[arg(long, value_name = "KEY")]
    from: String,
    /// Under the policy resale-price, refund a higher resale price as this amount. It never lowers a face price
    #[arg(long, value_name = "AMOUNT")]
    max_refund: Option<Amount>,
    #[command(flatten)]
    database: DatabaseArgument,
}

type StartedRecall = (u32, SignedRequest, Pending<Outcome>);

struct Refund<'a> {
    session: &'a Session,
    event: EventId,
    key: AccountKey,
    /// `None` unless the policy is `resale_price`.
    premiums: Option<Premiums>,
    refunded_count: u64,
    /// The seats that this run has recalled, which the index may still show with their holders.
    recalled_seats: BTreeSet<u32>,
    open_recalls: OpenRecalls,
    /// By seat, the recalls of this run whose outcome is unknown. They are resent, and not signed again.
    timed_out_recalls: BTreeMap<u32, SignedRequest>,
    /// Why the last pass left tickets unpaid.
    failure_counts: BTreeMap<String, u64>,
}

impl Refund<'_> {
    fn read_cancelled_event(&self) -> Result<Event> {
        let select = |answer| if let Answer::Event(event) = answer { event } else { None };
        let event = self.session.client.read_with(Query::Event(self.event), select).wait()?;
        ensure!(event.is_cancelled, "the event is not cancelled; run `mojave ticket cancel-event` first");
        Ok(event)
    }

    fn count_unpaid_tickets(&self) -> Result<u64> {
        Ok(count_unpaid_tickets(&self.session.client, self.event, &self.read_cancelled_event()?)?)
    }

    fn start_recall(&mut self, holding: &Holding, premium: Amount) -> Result<StartedRecall> {
        let Holding { seat, holder, face_price: refund, .. } = *holding;
        let operation =
            Operation::RecallTicket { ticket: TicketId { event: self.event, seat }, holder, refund, premium };
        let client = &self.session.client;
        let request = (self.timed_out_recalls.remove(&seat))
            .map_or_else(|| self.key.sign_operation(client, self.event.issuer, operation), Ok)?;
        Ok((seat, request.clone(), client.submit(request)))
    }

    fn finish_recall(&mut self, (seat, request, recall): StartedRecall) -> Result<()> {
        let reason = match recall.wait().map(|outcome| outcome.status()) {
            Ok(Status::Rejected(code @ (RejectCode::AccountFrozen | RejectCode::NotAuthorized))) => {
                bail!(code)
            }
            Ok(Status::Rejected(code)) => code.to_string(),
            Ok(Status::Saved | Status::Settled) => {
                self.refunded_count += 1;
                self.recalled_seats.insert(seat);
                return Ok(());
            }
            Err(error @ (ClientError::Timeout { .. } | ClientError::Unreachable { .. })) => {
                self.timed_out_recalls.insert(seat, request);
                error.to_string()
            }
            Err(error) => error.to_string(),
        };
        *self.failure_counts.entry(reason).or_default() += 1;
        Ok(())
    }

    /// Recalls every ticket that has a holder and no recall in transit.
    fn run_pass(&mut self, index: &IndexReader) -> Result<()> {
        self.failure_counts.clear();
        let mut recalls = VecDeque::new();
        for holding in self.list_recallable_holdings(index)? {
            if holding.state != HoldingState::InFlight
                && !self.recalled_seats.contains(&holding.seat)
                && let Some(premium) =
                    self.premiums.as_ref().map_or(Some(0), |premiums| premiums.find_premium(&holding))
            {
                recalls.push_back(self.start_recall(&holding, premium)?);
            }
            let excess_count = recalls.len().saturating_sub(MAX_RECALLS_IN_FLIGHT);
            recalls.drain(..excess_count).try_for_each(|recall| self.finish_recall(recall))?;
        }
        recalls.into_iter().try_for_each(|recall| self.finish_recall(recall))
    }

    /// Returns the tickets that are sold and not refunded, and known to have no recall in transit.
    fn list_recallable_holdings(&mut self, index: &IndexReader) -> Result<Vec<Holding>> {
        let open_seats = self.open_recalls.read_seats(index, self.event)?;
        let mut holdings = list_outstanding_tickets(index, self.event)?;
        if !open_seats.is_empty() {
            self.failure_counts.insert("still in transit".to_owned(), open_seats.len() as u64);
        }
        holdings.retain(|holding| !open_seats.contains(&holding.seat));
        Ok(holdings)
    }
}

pub fn refund_event(network: NetworkArguments, arguments: RefundArguments) -> Result<()> {
    let location = arguments.database.locate_database(&network.network)?;
    let session = &network.connect_with_governance()?;
    let (issuer, key) = session.names.load_signer(&arguments.from)?;
    let event = EventId { issuer, number: arguments.event.event_number };
    let index =
        IndexReader::open(location, session.client.network()).context("the holders come from the index")?;
    session.synchronize_id_clock(issuer);
    let mut refund = Refund {
        session,
        event,
        key,
        premiums: None,
        refunded_count: 0,
        recalled_seats: BTreeSet::new(),
        open_recalls: OpenRecalls::default(),
        timed_out_recalls: BTreeMap::new(),
        failure_counts: BTreeMap::new(),
    };
    let timeout = Duration::from_micros(session.client.get_timeout());
    let _lock = lock_event(session, event, timeout)?;
    let mut unpaid_count = refund.count_unpaid_tickets()?;
    // The event is cancelled now, so its policy is final.
    let has_premiums =
        unpaid_count > 0 && read_sale(session, event)?.rules.refund_policy == Some(RefundPolicy::ResalePrice);
    if unpaid_count > 0 {
        wait_for_answer(&session.client, || index.list_holdings(event, None, 1))
            .context("nothing was refunded")?;
        let read = session.client.read(Query::Account(issuer)).wait()?;
        wait_for_block(&session.client, &index, read.shard, read.height).with_context(|| {
            format!("{unpaid_count} tickets are not refunded, and recalls in transit are unknown, so nothing was refunded")
        })?;
    }
    if has_premiums {
        let ranges = refund.read_cancelled_event()?.ranges;
        wait_for_final_prices(&session.client, &index, event)?;
        refund.premiums = Some(Premiums::read(session, &index, event, ranges, arguments.max_refund)?);
    }
    let withheld_count = refund.premiums.as_ref().map_or(0, |premiums| premiums.withheld_count);
    let mut progressed_at = Instant::now();
    while unpaid_count > withheld_count {
        refund.run_pass(&index)?;
        let previous_count = std::mem::replace(&mut unpaid_count, refund.count_unpaid_tickets()?);
        if unpaid_count < previous_count {
            progressed_at = Instant::now();
            continue;
        }
        let lacks_funds = refund.failure_counts.contains_key(&RejectCode::InsufficientFunds.to_string());
        ensure!(
            !lacks_funds && progressed_at.elapsed() < timeout,
            "{unpaid_count} tickets are not refunded; the failed recalls are {:?}. Check the issuer's funds, the shards \
             and the indexer, and then repeat the command, which is safe.",
            refund.failure_counts
        );
        std::thread::sleep(PASS_INTERVAL);
    }
    if let Some(premiums) = refund.premiums.filter(|_| unpaid_count > 0) {
        bail!(
            "{unpaid_count} tickets are not refunded. {} Then repeat the command.",
            premiums.problems.join(" ")
        );
    }
    let text = format!("refunded {} tickets; no holder is left", refund.refunded_count);
    session.options.print(text, json!({ "refunded_count": refund.refunded_count }))
}
