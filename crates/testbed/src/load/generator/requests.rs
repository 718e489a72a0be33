//! Turns arrivals into requests, duplicates and invalid frames, and sends them.

use anyhow::Result;
use mojave_checker::RequestTag;
use mojave_types::{
    AccountId, EventId, Micros, Operation, Query, Request, RequestId, RequestKey, SeatChoice, SignedRequest,
};
use rand::RngExt;

use super::{Call, Generator, LATE_THRESHOLD};
use crate::load::sample::{RequestKind, Sample};
use crate::load::sampling::Arrival;
use crate::load::traffic::{Action, TicketEffect, Write};
use crate::load::{CLIENT_TIMEOUT, SharedLoad};

const MIN_DUPLICATE_DELAY: Micros = 1_000_000;
const MAX_DUPLICATE_DELAY: Micros = 20_000_000;

/// What becomes of a request once it is signed.
pub(super) enum Purpose {
    Submit {
        effect: TicketEffect,
        is_background: bool,
    },
    /// The first submission of an old id.
    SubmitOld,
    Invalid(Defect),
    Bot {
        is_signature_valid: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Defect {
    AlteredAfterSigning,
    NoSeats,
    Truncated,
}

impl Generator<'_> {
    pub(super) fn handle_arrival(&mut self, arrival: Arrival) -> Result<()> {
        let phase = &self.shared.model.workload.phases[arrival.phase_index];
        let scheduled_at = self.get_scheduled_time(arrival);
        if self.now - scheduled_at > CLIENT_TIMEOUT {
            self.result.counters.never_sent += 1;
            let account = self.shared.model.get_account(self.traffic.draw_transfer().sender);
            let sample = self.create_sample(scheduled_at, RequestKind::Transfer, account, None);
            self.output.samples.push(sample);
            self.live.unresolved += 1;
            return Ok(());
        }
        self.deferred_duplicate_count += u64::from(self.traffic.rng.random_bool(phase.duplicate_fraction));
        if self.traffic.rng.random_bool(phase.double_spend_fraction) {
            self.result.counters.conflicting_pairs += 1;
            let shared_id = self.traffic.rng.random_bool(0.5).then(|| self.create_request_id());
            for write in self.traffic.draw_conflicting_pair() {
                let id = shared_id.unwrap_or_else(|| self.create_request_id());
                self.queue_write(scheduled_at, write, id, None);
            }
        }
        if self.sent_requests.is_some() && self.traffic.rng.random_bool(phase.old_request_fraction) {
            self.add_old_request(scheduled_at)?;
        }
        if self.traffic.rng.random_bool(phase.invalid_fraction) {
            self.queue_invalid(scheduled_at);
            return Ok(());
        }
        match self.traffic.draw_action(arrival) {
            Action::Write { write, is_background } => {
                let (id, effect) = (self.create_request_id(), write.effect);
                self.queue_write(scheduled_at, write, id, Some(Purpose::Submit { effect, is_background }));
                Ok(())
            }
            Action::Read(account) => {
                let sample = self.create_sample(scheduled_at, RequestKind::Read, account, None);
                let call = self.driver.core.read(Query::Account(account), self.core_now)?;
                // The history needs the real start: a read that was sent late must reflect more.
                self.calls.insert(
                    call,
                    Call::Read { sample, scheduled_at, started_at: self.get_call_start(), account },
                );
                Ok(())
            }
        }
    }

    /// Resends an earlier request, or submits a transfer whose id has a time since the start of the run.
    fn add_old_request(&mut self, scheduled_at: Micros) -> Result<()> {
        let rng = &mut self.traffic.rng;
        let reservoir = self.sent_requests.as_ref().filter(|_| rng.random_bool(0.5));
        if let Some((request, tag)) = reservoir.and_then(|reservoir| reservoir.draw_request(rng)) {
            return self.submit_write(
                scheduled_at,
                RequestKind::Old,
                request,
                tag,
                TicketEffect::None,
                false,
            );
        }
        let age = rng.random_range(0..=scheduled_at - self.started_at);
        let id = RequestId::new((self.core_now - age) / 1000, rng.random());
        let write = self.traffic.draw_transfer();
        self.queue_write(scheduled_at, write, id, Some(Purpose::SubmitOld));
        Ok(())
    }

    pub(super) fn create_request_id(&mut self) -> RequestId {
        self.driver.core.create_request_id(self.core_now)
    }

    fn create_sample(
        &mut self,
        scheduled_at: Micros,
        kind: RequestKind,
        sender: AccountId,
        counterparty: Option<AccountId>,
    ) -> Sample {
        let is_late = self.now - scheduled_at > LATE_THRESHOLD;
        self.result.counters.sent_late += u64::from(is_late);
        self.live.offered += 1;
        let buckets = [sender.bucket(), counterparty.unwrap_or(sender).bucket()];
        let sample = Sample::new(scheduled_at - self.started_at, kind, buckets);
        Sample { is_late, is_held_back: scheduled_at <= self.held_back_at, ..sample }
    }

    pub(super) fn queue_write(
        &mut self,
        scheduled_at: Micros,
        write: Write,
        id: RequestId,
        purpose: Option<Purpose>,
    ) {
        let key = RequestKey { account: self.shared.model.get_account(write.sender), id };
        self.unsigned.push((
            write.sender,
            Request { key, expires_at_ms: None, reference: None, operation: write.operation },
        ));
        self.purposes.push((
            scheduled_at,
            purpose.unwrap_or(Purpose::Submit { effect: write.effect, is_background: false }),
        ));
    }

    pub(super) fn queue_checkout_ends(&mut self) {
        while let Some(entry) = self.checkout_ends.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let ((scheduled_at, _), write) = entry.remove_entry();
            let id = self.create_request_id();
            self.queue_write(scheduled_at, write, id, None);
        }
    }

    pub(super) fn sign_and_send(&mut self) -> Result<()> {
        let SharedLoad { wallets, model, network, .. } = self.shared;
        let requests = wallets.sign_requests(model, network, std::mem::take(&mut self.unsigned));
        self.read_clocks();
        for (request, (scheduled_at, purpose)) in requests.into_iter().zip(std::mem::take(&mut self.purposes))
        {
            match purpose {
                Purpose::Submit { effect, is_background } => {
                    self.send_write(scheduled_at, request, effect, is_background)?
                }
                Purpose::SubmitOld => {
                    let tag = self.output.history.record_request(self.get_call_start(), &request);
                    self.submit_write(
                        scheduled_at,
                        RequestKind::Old,
                        request,
                        tag,
                        TicketEffect::None,
                        false,
                    )?
                }
                Purpose::Invalid(defect) => self.send_invalid(scheduled_at, request, defect),
                Purpose::Bot { is_signature_valid } => self.send_bot_request(request, is_signature_valid)?,
            }
        }
        Ok(())
    }

    fn send_write(
        &mut self,
        scheduled_at: Micros,
        request: SignedRequest,
        effect: TicketEffect,
        is_background: bool,
    ) -> Result<()> {
        let kind = match request.request.operation {
            Operation::Transfer { .. } | Operation::Payout { .. } => RequestKind::Transfer,
            Operation::Purchase { .. } | Operation::HoldSeats { .. } => RequestKind::Purchase,
            Operation::Cart { .. } => RequestKind::Cart,
            Operation::OpenAccount { .. }
            | Operation::IssueTickets { .. }
            | Operation::ListTicket { .. }
            | Operation::CancelListing { .. }
            | Operation::TransferTicket { .. }
            | Operation::RedeemTicket { .. }
            | Operation::CancelEvent { .. }
            | Operation::RefundTicket { .. }
            | Operation::RotateKey { .. }
            | Operation::FreezeAccount
            | Operation::UnfreezeAccount
            | Operation::ScanTicket { .. }
            | Operation::RepriceListing { .. }
            | Operation::ListTicketForBuyer { .. }
            | Operation::SetSaleRules { .. }
            | Operation::AdmitAccounts { .. }
            | Operation::UpdateSeats { .. }
            | Operation::SetResaleCap { .. }
            | Operation::SetRows { .. }
            | Operation::ReleaseSeats { .. }
            | Operation::HoldFunds { .. }
            | Operation::OpenControlledAccount { .. }
            | Operation::AcceptController
            | Operation::DebitAccount { .. }
            | Operation::ControlAccount { .. }
            | Operation::CaptureFunds { .. }
            | Operation::RecallTicket { .. }
            | Operation::ReleaseEscrow { .. }
            | Operation::SetOrderLimits { .. }
            | Operation::ScheduleDraw { .. } => RequestKind::TicketOperation,
        };
        let tag = self.output.history.record_request(self.get_call_start(), &request);
        let duplicate = (self.deferred_duplicate_count > 0).then(|| request.clone());
        if let Some(reservoir) = &mut self.sent_requests {
            reservoir.offer_request(&request, tag, &mut self.traffic.rng);
        }
        self.submit_write(scheduled_at, kind, request, tag, effect, is_background)?;
        if let Some(request) = duplicate {
            self.send_duplicate(request, tag);
        }
        Ok(())
    }

    fn submit_write(
        &mut self,
        scheduled_at: Micros,
        kind: RequestKind,
        request: SignedRequest,
        tag: RequestTag,
        effect: TicketEffect,
        is_background: bool,
    ) -> Result<()> {
        let counterparty = request.request.operation.get_counterparty();
        let sample = self.create_sample(scheduled_at, kind, request.request.key.account, counterparty);
        let sample = Sample { is_background, ..sample };
        self.submit_request(request, tag, Call::Write { sample, scheduled_at, tag, effect })
    }

    fn send_duplicate(&mut self, request: SignedRequest, tag: RequestTag) {
        self.deferred_duplicate_count -= 1;
        self.result.counters.duplicates += 1;
        if self.traffic.rng.random_bool(0.5) {
            return self.send_once(&request);
        }
        // The delay shrinks towards the end, so that duplicates prolong the run by the minimum delay only.
        let max_delay =
            (self.get_end_time().saturating_sub(self.now) + MIN_DUPLICATE_DELAY).min(MAX_DUPLICATE_DELAY);
        let due_at = self.now + self.traffic.rng.random_range(MIN_DUPLICATE_DELAY..=max_delay);
        self.delayed_duplicates.insert((due_at, self.result.counters.duplicates), (request, tag));
    }

    pub(super) fn send_delayed_duplicates(&mut self) -> Result<()> {
        while let Some(entry) =
            self.delayed_duplicates.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            let (request, tag) = entry.remove();
            self.submit_request(request, tag, Call::Duplicate { tag })?;
        }
        Ok(())
    }

    fn queue_invalid(&mut self, scheduled_at: Micros) {
        let defects =
            [Defect::AlteredAfterSigning, Defect::AlteredAfterSigning, Defect::NoSeats, Defect::Truncated];
        let defect = defects[self.traffic.rng.random_range(0..defects.len())];
        let mut write = self.traffic.draw_transfer();
        if defect == Defect::NoSeats {
            let seller = self.shared.model.get_account(write.sender);
            let (event, seats) = (EventId { issuer: seller, number: 0 }, SeatChoice::Named(Vec::new()));
            write.operation = Operation::Purchase { seller, event, seats, max_total: 1 };
        }
        let id = self.create_request_id();
        self.queue_write(scheduled_at, write, id, Some(Purpose::Invalid(defect)));
    }

    fn send_invalid(&mut self, scheduled_at: Micros, mut request: SignedRequest, defect: Defect) {
        let account = request.request.key.account;
        if defect == Defect::AlteredAfterSigning {
            request.request.expires_at_ms = Some(u64::MAX);
        }
        let sample = self.create_sample(scheduled_at, RequestKind::Invalid, account, None);
        self.output.samples.push(sample);
        if defect == Defect::Truncated {
            return self.send_truncated(account, request);
        }
        self.output.history.record_request(self.get_call_start(), &request);
        self.send_once(&request);
    }
}
