//! Executes requests and receipts: each hop applies a rule of the ledger, writes its entry and routes its receipts.

mod carts;
mod draws;
mod ledger_state;
mod order_rates;
mod orders;
mod records;

use mojave_control::UpcomingSale;
use mojave_crypto::Digest;
use mojave_ledger::{AddressedReceipt, Environment, ReceiptEffects, RequestEffects};
use mojave_state::{AccountSlot, BucketStatus, State};
use mojave_types::{
    AccountId, Amount, BucketId, CONTROL_SHARD, CartReceipt, Claimant, Entry, EventId, MoveId, Operation,
    RECEIPT_COST, REQUEST_COST, Receipt, ReceiptBody, Record, Refusal, RejectCode, Request, RequestKey,
    SeatRange, SignedRequest, Status, Step,
};

pub use self::ledger_state::{RowReader, ShardLedger, get_account_time_ms};
pub use self::order_rates::{EventDemand, OrderRates};
pub use self::orders::MAX_ANNOUNCEMENTS_PER_WINDOW;
use self::orders::OrderVerdict;
use self::records::build_replay_entry;
pub use self::records::{RecordKeeper, RecordRole};
use crate::cancellations::{CancellationQueue, store_cancellation};
use crate::cart_timeouts::CartTimeouts;
use crate::channels::Message;
use crate::draws::PendingDraws;
use crate::load::LoadMeter;
use crate::moves::{MigrationDestination, ParkedMessage};
use crate::routing::{check_backlog, check_route};

/// Everything that a hop may touch.
pub struct HopExecutor<'a> {
    pub environment: Environment<'a>,
    pub ledger: ShardLedger<'a>,
    pub records: RecordKeeper,
    pub destination: &'a mut MigrationDestination,
    pub load: &'a mut LoadMeter,
    pub cancellations: &'a mut CancellationQueue,
    pub order_rates: &'a mut OrderRates,
    pub pending_draws: &'a mut PendingDraws,
    pub cart_timeouts: &'a mut CartTimeouts,
}

impl HopExecutor<'_> {
    #[inline]
    pub fn execute_request(&mut self, signed: &SignedRequest, digest: Digest) -> Result<(), Refusal> {
        let request = &signed.request;
        let (key, account, reference) = (request.key, request.key.account, request.reference);
        let bucket = account.bucket();
        if !request.operation.is_well_formed()
            || request.get_min_version() > self.environment.protocol.version
        {
            return Err(Refusal::Malformed);
        }
        if self.replay_record(key, account, bucket)? {
            self.add_cost(bucket, REQUEST_COST);
            return Ok(());
        }
        let slot = self.load_account(bucket, account);
        let sender = mojave_ledger::authenticate_sender(&self.ledger, &self.environment, signed, slot)?;
        if self.environment.protocol.orders_retries_after_returns
            && mojave_ledger::has_returning_seats(&mut self.ledger, account, &request.operation)
        {
            return Err(orders::UNMATCHED_CONFIRMATION);
        }
        let verdict = self.decide_order(signed, &sender)?;
        if matches!(verdict, OrderVerdict::Unlimited | OrderVerdict::Slot(_) | OrderVerdict::LegSlots) {
            check_backlog(
                self.ledger.channels,
                self.ledger.ownership,
                self.environment.protocol,
                self.environment.settings.fee_account,
                request,
            )?;
        } else if matches!(verdict, OrderVerdict::Rejected(_))
            && self.ledger.channels.has_congested_deltas(bucket)
        {
            // Its record would join that backlog.
            return Err(mojave_types::OverloadCause::ChannelBacklog.into());
        }
        mojave_ledger::check_open_recall(&mut self.ledger, signed, &sender)?;
        self.records.reserve_record(self.ledger.state, bucket, key)?;
        self.add_cost(bucket, REQUEST_COST);

        if let OrderVerdict::Slot(event) = verdict {
            self.order_rates.take_slot(account, event);
        } else if verdict == OrderVerdict::LegSlots {
            self.take_leg_slots(account, request.operation.get_legs());
        }
        let RequestEffects { status, balance_change, receipt } = if let OrderVerdict::Rejected(code) = verdict
        {
            RequestEffects { status: Status::Rejected(code), balance_change: 0, receipt: None }
        } else {
            mojave_ledger::apply_request(&mut self.ledger, &self.environment, signed, &sender)
        };
        let balance = self.change_balance(sender.handle, balance_change);
        let step =
            Step::Request { expires_at_ms: request.expires_at_ms, operation: request.operation.clone() };
        let has_claimant = status == Status::Rejected(RejectCode::DuplicateReference)
            && self.environment.protocol.names_claimants;
        let claimant = if has_claimant { self.find_claimant(bucket, request) } else { None };
        let seats = claimant.map(Claimant::encode_seats).unwrap_or_default();
        let entry = Entry { key, digest, account, reference, step, status, balance_change, balance, seats };
        self.ledger.block.entries.push(&entry);

        if let (Operation::IssueTickets { range, .. }, Status::Settled) = (&request.operation, status) {
            self.announce_sale(bucket, range);
        }
        if let (&Operation::SetOrderLimits { event_number, limits }, Status::Settled) =
            (&request.operation, status)
        {
            self.announce_issuer_rate(
                EventId { issuer: account, number: event_number },
                limits.orders_per_s.is_some(),
            );
        }
        if let (&Operation::ScheduleDraw { event_number, .. }, Status::Settled) = (&request.operation, status)
        {
            self.announce_draw(EventId { issuer: account, number: event_number });
        }
        if let Operation::IssueTickets { event_number, .. }
        | Operation::UpdateSeats { event_number, .. }
        | Operation::SetSaleRules { event_number, .. }
        | Operation::ScheduleDraw { event_number, .. } = request.operation
            && status == Status::Settled
        {
            self.extend_issuer_rate(EventId { issuer: account, number: event_number });
        }
        self.records.start_request(status, entry.seats);
        let compact_request = self.environment.protocol.omits_implied_digests.then_some(request);
        let mut counterparty = receipt.as_ref().map(|receipt| receipt.account);
        if let (Operation::Cart { legs }, Status::Saved) = (&request.operation, status) {
            counterparty = request.operation.get_counterparty();
            let body = ReceiptBody::Cart(CartReceipt::Timeout);
            self.send_legs(Receipt { key, digest, account, reference, body, payout_slot: None }, legs);
        }
        if let Some(AddressedReceipt { account, body }) = receipt {
            let payout_slot = mojave_ledger::get_returnable_slot(&self.environment, &request.operation);
            let receipt = Receipt { key, digest, account, reference, body, payout_slot };
            if let ReceiptBody::Cancellation { event } = receipt.body {
                self.announce_cancellation(event, receipt);
            } else {
                let is_inferred = |request: &&Request| {
                    Request::infer_from_receipt(key, request.expires_at_ms, account, &receipt.body).as_ref()
                        == Some(request)
                };
                let inferred_request = compact_request.filter(is_inferred);
                self.route_receipt(receipt, inferred_request);
            }
        }
        self.records.finish_request(self.ledger.state, bucket, key, (digest, compact_request), counterparty);
        Ok(())
    }

    /// Returns the request that claims the reference of `duplicate`, whose sender is in `bucket`.
    #[cold]
    fn find_claimant(&mut self, bucket: BucketId, duplicate: &Request) -> Option<Claimant> {
        let (account, reference) = (duplicate.key.account, duplicate.reference?);
        let id =
            mojave_ledger::read_reference_claim(&mut self.ledger, account, reference.id, reference.code)?
                .request_id;
        let is_expired = self.records.is_pruned(self.ledger.state, bucket, RequestKey { account, id });
        Some(Claimant { request_id: id, is_expired })
    }

    /// The announcement is only a hint for the planner, so it never adds to a backlog.
    #[cold]
    fn announce_sale(&mut self, bucket: BucketId, &SeatRange { opens_at_ms, seat_count, .. }: &SeatRange) {
        let ShardLedger { state, channels, .. } = &mut self.ledger;
        if self.environment.protocol.forecasts_sales
            && opens_at_ms > self.environment.ledger_time_ms
            && !channels.is_congested(CONTROL_SHARD)
        {
            let sale = UpcomingSale { bucket, opens_at_ms, seat_count };
            channels.send_message(state, CONTROL_SHARD, Message::UpcomingSale(sale));
        }
    }

    #[cold]
    fn announce_cancellation(&mut self, event: EventId, receipt: Receipt) {
        let ShardLedger { state, block, channels, .. } = &mut self.ledger;
        store_cancellation(state, block, event);
        if let Some(receipt) = self.cancellations.announce_cancellation(state, channels, event, receipt) {
            self.route_receipt(receipt, None);
        }
    }

    /// Emits the record of `key` in `bucket`, the bucket of `account`. Returns whether there is one.
    #[inline]
    pub fn replay_record(
        &mut self,
        key: RequestKey,
        account: AccountId,
        bucket: BucketId,
    ) -> Result<bool, Refusal> {
        check_route(&self.ledger.state.buckets, self.ledger.ownership, bucket)?;
        let Some(record) = self.records.find_record(self.ledger.state, bucket, key)? else {
            return Ok(false);
        };
        self.ledger.block.entries.push(&build_replay_entry(key, account, record));
        Ok(true)
    }

    /// Takes `receipt` from a channel. See [`Self::route_receipt`] for `request`.
    #[inline]
    pub fn accept_receipt(&mut self, receipt: Receipt, request: Option<&Request>) {
        let totals = &mut self.ledger.block.header.totals;
        totals.received = totals.received.wrapping_add(receipt.body.get_value());
        self.route_receipt(receipt, request);
    }

    /// Takes `receipt` from those that waited for a handoff.
    pub fn accept_parked_receipt(&mut self, receipt: Receipt) {
        let totals = &mut self.ledger.block.header.totals;
        totals.parked = totals.parked.wrapping_sub(receipt.body.get_value());
        self.route_receipt(receipt, None);
    }

    /// Applies, parks or sends `receipt`, depending on where its bucket is. `request` is given only if
    /// `Request::infer_from_receipt` yields it, and lets a message or a record leave out the digest.
    #[inline]
    pub fn route_receipt(&mut self, receipt: Receipt, request: Option<&Request>) {
        let ShardLedger { state, block, channels, ownership } = &mut self.ledger;
        let (bucket, totals) = (receipt.account.bucket(), &mut block.header.totals);
        match state.buckets.get_status(bucket) {
            BucketStatus::Active => self.apply_receipt(bucket, receipt, request),
            BucketStatus::AwaitingHandoff(id) => {
                totals.parked = totals.parked.wrapping_add(receipt.body.get_value());
                self.park_message(id, bucket, &ParkedMessage::Receipt(receipt));
            }
            BucketStatus::Absent => {
                totals.sent = totals.sent.wrapping_add(receipt.body.get_value());
                let message = match request {
                    None => Message::Receipt(receipt),
                    Some(&Request { key, expires_at_ms, .. }) => Message::FirstReceipt {
                        key,
                        expires_at_ms,
                        account: receipt.account,
                        body: receipt.body,
                    },
                };
                channels.send_message(state, ownership.get_owner(bucket), message);
            }
        }
    }

    fn park_message(&mut self, id: MoveId, bucket: BucketId, message: &ParkedMessage) {
        let size_bytes = self.destination.park_message(self.ledger.state, id, message);
        if self.environment.protocol.bounds_parked_receipts {
            self.ledger.channels.add_parked_bytes(self.ledger.state, id, bucket, size_bytes);
        }
    }

    fn apply_receipt(&mut self, bucket: BucketId, receipt: Receipt, request: Option<&Request>) {
        if let ReceiptBody::Cart(hop) = &receipt.body
            && !self.prepare_cart_hop(&receipt, hop)
        {
            return;
        }
        let slot = self.load_account(bucket, receipt.account);
        self.count_demand(&receipt);
        let ReceiptEffects { status, balance_change, seats, receipts } =
            mojave_ledger::apply_receipt(&mut self.ledger, &self.environment, &receipt, slot);
        self.add_cost(bucket, RECEIPT_COST * (1 + receipts.len() as u32));
        let pruned_record = self.records.record_hop(
            self.ledger.state,
            bucket,
            (&receipt, request),
            (status, &seats),
            self.environment.protocol,
        );
        // Only the counterparty can be unknown, because accounts are never deleted. Its hop then returns the value.
        let balance = slot.map_or(0, |slot| self.change_balance(slot, balance_change));
        let Receipt { key, digest, account, reference, body, payout_slot } = receipt;
        let entry = Entry {
            key,
            digest,
            account,
            reference,
            step: Step::Receipt(body),
            status,
            balance_change,
            balance,
            seats,
        };
        self.ledger.block.entries.push(&entry);
        if matches!(&entry.step, Step::Receipt(body) if self.is_awaited_return(body)) {
            self.route_applied_return(key.account, account);
        }
        for AddressedReceipt { account, body } in receipts {
            if self.is_awaited_return(&body) {
                mojave_ledger::change_returning_leg_count(&mut self.ledger, key.account, account, 1);
            }
            self.route_receipt(
                Receipt { key, digest, account, reference, body, payout_slot: payout_slot.clone() },
                None,
            );
        }
        if let Some(record) = pruned_record.filter(|_| self.environment.protocol.returns_pruned_outcomes) {
            self.route_outcome(key, record);
        }
    }

    /// Stores, parks or sends the final `record` of `key`, depending on where the sender's bucket is.
    #[cold]
    pub fn route_outcome(&mut self, key: RequestKey, record: Record) {
        let ShardLedger { state, block, channels, ownership } = &mut self.ledger;
        let bucket = key.account.bucket();
        match state.buckets.get_status(bucket) {
            BucketStatus::Active => {
                if self.records.replace_sender_record(state, bucket, key, &record) {
                    // The entry notifies the watches on the sender.
                    block.entries.push(&build_replay_entry(key, key.account, record));
                }
            }
            BucketStatus::AwaitingHandoff(id) => {
                self.park_message(id, bucket, &ParkedMessage::Outcome(key, record));
            }
            BucketStatus::Absent => {
                channels.send_message(state, ownership.get_owner(bucket), Message::Outcome { key, record });
            }
        }
    }

    #[inline]
    fn load_account(&mut self, bucket: BucketId, id: AccountId) -> Option<AccountSlot> {
        self.ledger.state.accounts.load(&self.ledger.state.buckets, bucket, id)
    }

    #[inline]
    fn change_balance(&mut self, slot: AccountSlot, change: i64) -> Amount {
        let State { accounts, buckets, journal, .. } = self.ledger.state;
        accounts.change_balance(buckets, journal, slot, change)
    }

    #[inline]
    fn add_cost(&mut self, bucket: BucketId, cost: u32) {
        self.ledger.state.buckets.add_cost(bucket, cost);
        self.load.start_interval(&self.environment.settings.parameters, self.ledger.block);
    }
}
