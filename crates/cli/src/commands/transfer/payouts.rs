//! Pays the rows of a batch, each at most once.

use std::collections::VecDeque;

use anyhow::Result;
use indicatif::ProgressBar;
use mojave_client::{Client, ClientError, Outcome, Pending};
use mojave_crypto::SecretKey;
use mojave_types::{Operation, Refusal, Request, RequestId, RequestKey, Status};

use super::batch::{Line, PaymentKey};
use super::journal::Journal;
use super::payout_file::Payout;
use super::report::{RowAction, Summary};
use crate::session::explain_error;

/// This many payments share one sync of the journal.
const GROUP_SIZE: usize = 1024;
const MAX_PAYMENTS_IN_FLIGHT: usize = 4 * GROUP_SIZE;

/// A request whose id is in the journal.
struct PlannedPayment<'a> {
    payout: &'a Payout,
    key: PaymentKey,
    id: RequestId,
    /// Whether an earlier run may have sent it.
    is_resend: bool,
}

struct Payer<'a> {
    client: &'a Client,
    secret_key: &'a SecretKey,
    journal: Journal,
    summary: &'a mut Summary,
    /// The first run gives all ids the time of the batch, so that they follow from the journal's first line.
    is_first_run: bool,
    unsent: VecDeque<(&'a Payout, PaymentKey)>,
    in_flight: VecDeque<(PlannedPayment<'a>, Pending<Outcome>)>,
}

/// Fails only if the journal cannot be written. `summary` is valid even then.
pub fn send_payments(
    client: &Client,
    secret_key: &SecretKey,
    journal: Journal,
    payouts: &[Payout],
    summary: &mut Summary,
) -> Result<()> {
    let batch = journal.get_batch();
    let mut unsent = VecDeque::new();
    for (payout, key) in payouts.iter().zip(batch.assign_keys(payouts)) {
        match RowAction::choose(batch, payout, key) {
            RowAction::Skip => summary.earlier_count += 1,
            action @ RowAction::Conflict { .. } => summary.failures.push((payout.line, action.to_string())),
            RowAction::Pay | RowAction::Resend => unsent.push_back((payout, key)),
        }
    }
    let is_first_run = batch.payments.is_empty();
    Payer { client, secret_key, journal, summary, is_first_run, unsent, in_flight: VecDeque::new() }.run()
}

impl<'a> Payer<'a> {
    fn run(mut self) -> Result<()> {
        let progress = ProgressBar::new(self.unsent.len() as u64);
        let mut journal_result = Ok(());
        loop {
            while !self.unsent.is_empty() && self.in_flight.len() + GROUP_SIZE <= MAX_PAYMENTS_IN_FLIGHT {
                journal_result = journal_result.and_then(|()| self.send_group());
                if journal_result.is_err() {
                    self.skip_unsent("not sent, because the journal cannot be written");
                }
            }
            let Some((planned, pending)) = self.in_flight.pop_front() else { break };
            self.handle_result(&planned, pending.wait());
            progress.inc(1);
        }
        progress.finish_and_clear();
        journal_result.and_then(|()| self.journal.sync())
    }

    fn skip_unsent(&mut self, reason: &str) {
        self.summary
            .failures
            .extend(self.unsent.drain(..).map(|(payout, _)| (payout.line, reason.to_owned())));
    }

    fn send_group(&mut self) -> Result<()> {
        let header = self.journal.get_batch().header.clone();
        let time_ms =
            if self.is_first_run { header.id } else { self.client.create_request_id() }.timestamp_ms();
        let mut group = Vec::new();
        for (payout, key) in self.unsent.drain(..GROUP_SIZE.min(self.unsent.len())) {
            let (attempt, is_resend) = self.journal.get_batch().choose_attempt(key, time_ms);
            let id = self.journal.get_batch().derive_request_id(key, attempt);
            let Payout { to, amount, notes, .. } = *payout;
            self.journal.append(Line::Planned {
                to,
                occurrence: key.1,
                amount,
                attempt: Some(attempt),
                notes: Some(notes),
            });
            group.push(PlannedPayment { payout, key, id, is_resend });
        }
        self.journal.sync()?;
        for planned in group {
            let request = Request {
                key: RequestKey { account: header.sender, id: planned.id },
                expires_at_ms: None,
                operation: Operation::Transfer { to: planned.payout.to, amount: planned.payout.amount },
            };
            self.in_flight.push_back((
                planned,
                self.client.submit(request.sign(self.client.network(), self.secret_key)),
            ));
        }
        Ok(())
    }

    fn handle_result(&mut self, planned: &PlannedPayment<'a>, result: Result<Outcome, ClientError>) {
        let PlannedPayment { payout, key: key @ (to, occurrence), id, is_resend } = *planned;
        let status = match &result {
            Ok(outcome) => Some(outcome.status()),
            Err(ClientError::IdConflict(outcome)) => Some(outcome.status()),
            Err(_) => None,
        };
        let reason = match (status, result) {
            (Some(Status::Rejected(code)), _) => {
                self.journal.append(Line::Rejected { to, occurrence });
                if is_resend {
                    // The rejection may be that of an earlier run, so this run makes an attempt of its own.
                    return self.unsent.push_back((payout, key));
                }
                format!("rejected: {code}")
            }
            (_, Ok(_)) => {
                self.journal.append(Line::Paid { to, occurrence, amount: payout.amount });
                self.summary.paid_count += 1;
                self.summary.paid_amount += u128::from(payout.amount);
                return;
            }
            (_, Err(ClientError::IdConflict(_))) => "an earlier run sent another amount".to_owned(),
            (_, Err(ClientError::Refused(Refusal::OutcomeUnknown))) => format!(
                "an earlier run did not record the outcome of request {id}, and the ledger no longer has it; unless \
                 the payer's statement shows the payment, make it in a new batch"
            ),
            (_, Err(error)) => {
                if matches!(error, ClientError::Timeout { .. } | ClientError::Unreachable { .. }) {
                    self.skip_unsent("skipped after a timeout");
                }
                explain_error(&error)
            }
        };
        self.summary.failures.push((payout.line, reason));
    }
}
