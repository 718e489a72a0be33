//! Sends the payments of a schedule. The ledger pays each index once, so a request takes the time at which it is sent.

use std::collections::VecDeque;
use std::time::Instant;

use indicatif::ProgressBar;
use mojave_client::{Client, ClientError, Outcome, Pending};
use mojave_crypto::SecretKey;
use mojave_types::{
    Account, AccountId, Operation, PayoutBatchId, PayoutSlot, RejectCode, Request, RequestId, RequestKey,
    Status,
};
use rayon::prelude::*;

use super::manifest::hash_payment;
use super::payout_file::{Payment, PayoutRow};
use super::report::Summary;
use super::schedule::{RowAction, Schedule};
use super::window::{MIN_WINDOW_SIZE, Window};
use crate::session::explain_error;

pub struct Sender<'a> {
    pub client: &'a Client,
    pub payer: AccountId,
    pub secret_key: &'a SecretKey,
    pub batch_id: PayoutBatchId,
    /// The checksum of the batch from which the schedule was made.
    pub base_checksum: u64,
    pub rows: &'a [PayoutRow],
    pub schedule: &'a Schedule,
}

/// Why a row is not known to be paid.
struct Failure {
    reason: String,
    /// Whether the rows that are not sent yet would fail too.
    stops_run: bool,
}

struct Attempt {
    row_index: usize,
    id: RequestId,
    last_timeout: LastTimeout,
}

/// The number of outcomes that the run had when a call last timed out.
#[derive(Default)]
struct LastTimeout(Option<usize>);

impl LastTimeout {
    /// A call is repeated after its first timeout, and after any other if the run has progressed since the last.
    fn should_retry<T>(&mut self, result: &Result<T, ClientError>, outcome_count: usize) -> bool {
        matches!(result, Err(ClientError::Timeout { .. } | ClientError::Unreachable { .. }))
            && self.0.replace(outcome_count) != Some(outcome_count)
    }
}

impl From<RejectCode> for Failure {
    fn from(code: RejectCode) -> Self {
        let stops_run = matches!(code, RejectCode::BatchChanged | RejectCode::AccountFrozen);
        Self { reason: format!("rejected: {code}"), stops_run }
    }
}

fn check_recipient(result: Result<Option<Account>, ClientError>) -> Result<(), Failure> {
    let describe_error =
        |error| Failure { reason: format!("not sent: cannot read the recipient: {error}"), stops_run: true };
    result.map_err(describe_error)?.map(drop).ok_or_else(|| RejectCode::UnknownRecipient.into())
}

/// Returns whether this request paid the row, rather than another.
fn check_outcome(result: Result<Outcome, ClientError>) -> Result<bool, Failure> {
    match result.map_err(|error| Failure { reason: explain_error(&error), stops_run: true })?.status() {
        Status::Rejected(RejectCode::AlreadyPaid) => Ok(false),
        Status::Rejected(code) => Err(code.into()),
        Status::Saved | Status::Settled => Ok(true),
    }
}

impl Sender<'_> {
    /// Adds every row to `summary`.
    pub fn send_all(&self, summary: &mut Summary) {
        summary.earlier_count += self.schedule.list_rows(RowAction::Skip).count();
        self.add_failures(self.schedule.list_rows(RowAction::Hold), &RowAction::Hold.to_string(), summary);
        let held_count = summary.count_failures();
        self.send_rows(RowAction::Import, summary);
        if summary.count_failures() == held_count {
            self.send_rows(RowAction::Pay, summary);
        } else {
            self.add_failures(self.schedule.list_rows(RowAction::Pay), "not sent after an error", summary);
        }
    }

    fn add_failures(&self, row_indexes: impl Iterator<Item = usize>, reason: &str, summary: &mut Summary) {
        row_indexes.for_each(|row_index| summary.add_failure(self.rows[row_index].line, reason));
    }

    fn get_transfer(&self, row_index: usize) -> Payment {
        let is_import = self.schedule.actions[row_index] == RowAction::Import;
        if is_import { Payment { to: self.payer, amount: 0 } } else { self.rows[row_index].payment }
    }

    fn submit_payment(&self, &Attempt { row_index, id, .. }: &Attempt) -> Pending<Outcome> {
        let Payment { to, amount } = self.get_transfer(row_index);
        let slot = PayoutSlot {
            batch: self.batch_id,
            index: self.schedule.indexes[row_index],
            manifest_hash: self.schedule.manifest.hash,
            base_checksum: self.base_checksum,
            payment_hash: hash_payment(self.rows[row_index].payment),
        };
        let key = RequestKey { account: self.payer, id };
        let request = Request { key, expires_at_ms: None, operation: Operation::Payout { to, amount, slot } };
        self.client.submit(request.sign(self.client.network(), self.secret_key))
    }

    /// Each recipient is read first, because an index stays paid even if its money returns.
    fn send_rows(&self, action: RowAction, summary: &mut Summary) {
        let mut unread_rows = self.schedule.list_rows(action);
        let progress = ProgressBar::new(unread_rows.clone().count() as u64);
        let (mut reads, mut payments, mut timed_out) = (VecDeque::new(), VecDeque::new(), VecDeque::new());
        let (mut window, mut outcome_count, mut is_stopped) = (Window::new(), 0, false);
        let read_recipient = |row_index| self.client.get_account(self.get_transfer(row_index).to);
        let report_failure = |row_index: usize, failure: Failure, summary: &mut Summary| {
            summary.add_failure(self.rows[row_index].line, &failure.reason);
            failure.stops_run
        };
        loop {
            while !is_stopped && payments.len() + MIN_WINDOW_SIZE <= window.get_size() {
                for row_index in
                    unread_rows.by_ref().take((2 * window.get_size()).saturating_sub(reads.len()))
                {
                    reads.push_back((row_index, read_recipient(row_index), LastTimeout::default()));
                }
                if reads.is_empty() && timed_out.is_empty() {
                    break;
                }
                let mut group: Vec<Attempt> =
                    timed_out.drain(..MIN_WINDOW_SIZE.min(timed_out.len())).collect();
                let mut checked_rows = Vec::new();
                for _ in 0..(MIN_WINDOW_SIZE - group.len()).min(reads.len()) {
                    let Some((row_index, read, mut last_timeout)) = reads.pop_front() else { break };
                    let result = read.wait();
                    if last_timeout.should_retry(&result, outcome_count) {
                        reads.push_back((row_index, read_recipient(row_index), last_timeout));
                    } else if let Err(failure) = check_recipient(result) {
                        is_stopped |= report_failure(row_index, failure, summary);
                    } else {
                        checked_rows.push(row_index);
                    }
                }
                group.extend(checked_rows.into_iter().map(|row_index| Attempt {
                    row_index,
                    id: self.client.create_request_id(),
                    last_timeout: LastTimeout::default(),
                }));
                payments.par_extend(
                    group
                        .into_par_iter()
                        .map(|attempt| (Instant::now(), self.submit_payment(&attempt), attempt)),
                );
            }
            let Some((sent_at, payment, mut attempt)) = payments.pop_front() else { break };
            let result = payment.wait();
            window.record_latency(sent_at.elapsed());
            if attempt.last_timeout.should_retry(&result, outcome_count) {
                timed_out.push_back(attempt);
                continue;
            }
            outcome_count += usize::from(result.is_ok());
            match check_outcome(result) {
                Ok(true) if action == RowAction::Pay => {
                    summary.add_payment(self.rows[attempt.row_index].payment)
                }
                Ok(_) => summary.earlier_count += 1,
                Err(failure) => is_stopped |= report_failure(attempt.row_index, failure, summary),
            }
            progress.inc(1);
        }
        progress.finish_and_clear();
        let timeout_reason = explain_error(&ClientError::Timeout { last_refusal: None });
        self.add_failures(timed_out.into_iter().map(|attempt| attempt.row_index), &timeout_reason, summary);
        let unsent_rows = reads.into_iter().map(|(row_index, ..)| row_index).chain(unread_rows);
        self.add_failures(unsent_rows, "not sent after an error", summary);
    }
}
