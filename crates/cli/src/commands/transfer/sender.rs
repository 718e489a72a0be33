//! Sends the payments of a schedule. The ledger pays each index once, so a request takes the time at which it is sent.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use indicatif::ProgressBar;
use mojave_client::{Client, ClientError, Outcome, Pending};
use mojave_types::{
    Account, AccountId, Operation, PayoutBatchId, PayoutSlot, RejectCode, Request, RequestId, RequestKey,
    Status,
};
use rayon::prelude::*;

use super::journal_import::ImportState;
use super::manifest::hash_payment;
use super::payout_file::{Payment, PayoutRow};
use super::report::Summary;
use super::schedule::{RowAction, Schedule};
use super::window::{MIN_WINDOW_SIZE, Window};
use crate::session::{AccountKey, explain_error};

pub struct Sender<'a> {
    pub client: &'a Client,
    pub payer: AccountId,
    pub key: &'a AccountKey,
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
        let stops_run =
            matches!(code, RejectCode::BatchChanged | RejectCode::AccountFrozen | RejectCode::QuotaExceeded);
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
    /// Records the rows to import and to hold in the ledger, between the two markers of `import`.
    pub fn import_journal(&self, import: &ImportState, journal_hash: u64) -> Result<()> {
        let (start_slot, end_slot) = import.build_marker_slots(journal_hash);
        start_slot.map_or(Ok(()), |slot| self.send_marker(slot)).context(
            "cannot start the import of the journal; nothing was paid. Run the batch on no other machine until this \
             command has succeeded",
        )?;
        self.record_old_rows(import).and_then(|()| self.send_marker(end_slot)).context(
            "cannot finish the import of the journal; nothing was paid. Other machines refuse the batch until this \
             command has succeeded",
        )
    }

    /// Marks the indexes of the rows to import and to hold as paid, so that no run pays them.
    pub fn record_old_rows(&self, import: &ImportState) -> Result<()> {
        // A row is unresolved first, so that it never looks paid.
        let unresolved = Self {
            batch_id: import.unresolved_batch_id,
            base_checksum: import.unresolved.totals.checksum,
            ..*self
        };
        [(&unresolved, RowAction::Hold), (self, RowAction::Hold), (self, RowAction::Import)]
            .into_iter()
            .try_for_each(|(sender, action)| {
                let mut summary = Summary::default();
                sender.send_rows(action, &mut summary);
                summary.require_no_failure()
            })
    }

    pub fn send_marker(&self, slot: PayoutSlot) -> Result<()> {
        let operation = Operation::Payout { to: self.payer, amount: 0, slot };
        let outcome = self.client.submit(self.key.sign_operation(self.client, self.payer, operation)?);
        check_outcome(outcome.wait()).map(drop).map_err(|failure| anyhow!(failure.reason))
    }

    /// Pays the rows, and adds every row to `summary`.
    pub fn send_all(&self, summary: &mut Summary) {
        summary.earlier_count += self.schedule.list_rows(RowAction::Import).count();
        for (row, action) in self.rows.iter().zip(&self.schedule.actions) {
            if matches!(action, RowAction::Hold | RowAction::Report(_)) {
                summary.add_failure(row.line, &action.to_string());
            }
        }
        let mut earlier_rows = self.send_rows(RowAction::Pay, summary);
        earlier_rows.extend(self.schedule.list_rows(RowAction::Skip));
        self.confirm_earlier_rows(&earlier_rows, summary);
    }

    pub fn add_failures(
        &self,
        row_indexes: impl Iterator<Item = usize>,
        reason: &str,
        summary: &mut Summary,
    ) {
        row_indexes.for_each(|row_index| summary.add_failure(self.rows[row_index].line, reason));
    }

    fn get_transfer(&self, row_index: usize) -> Payment {
        let moves_money = self.schedule.actions[row_index] == RowAction::Pay;
        if moves_money { self.rows[row_index].payment } else { Payment { to: self.payer, amount: 0 } }
    }

    fn submit_payment(&self, &Attempt { row_index, id, .. }: &Attempt) -> Result<Pending<Outcome>> {
        let Payment { to, amount } = self.get_transfer(row_index);
        let slot = PayoutSlot {
            batch: self.batch_id,
            index: self.schedule.indexes[row_index],
            manifest_hash: self.schedule.manifest.hash,
            base_checksum: self.base_checksum,
            payment_hash: hash_payment(self.rows[row_index].payment),
        };
        let key = RequestKey { account: self.payer, id };
        let request = Request {
            key,
            expires_at_ms: None,
            reference: self.rows[row_index].reference,
            operation: Operation::Payout { to, amount, slot },
        };
        Ok(self.client.submit(self.key.sign_request(self.client.network(), request)?))
    }

    /// Each recipient is read first, because under protocol 3 an index stays paid even if its money returns. Returns the
    /// rows that it has not paid because their indexes were paid, which it leaves out of `summary`.
    fn send_rows(&self, action: RowAction, summary: &mut Summary) -> Vec<usize> {
        let mut earlier_rows = Vec::new();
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
                    id: self.client.create_sender_request_id(self.payer),
                    last_timeout: LastTimeout::default(),
                }));
                payments.par_extend(
                    group
                        .into_par_iter()
                        .map(|attempt| (Instant::now(), self.submit_payment(&attempt), attempt)),
                );
            }
            let Some((sent_at, payment, mut attempt)) = payments.pop_front() else { break };
            let result = match payment {
                Ok(payment) => payment.wait(),
                Err(error) => {
                    summary.add_failure(self.rows[attempt.row_index].line, &format!("{error:#}"));
                    is_stopped = true;
                    continue;
                }
            };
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
                Ok(_) => earlier_rows.push(attempt.row_index),
                Err(failure) => is_stopped |= report_failure(attempt.row_index, failure, summary),
            }
            progress.inc(1);
        }
        progress.finish_and_clear();
        let timeout_reason = explain_error(&ClientError::Timeout { last_refusal: None });
        self.add_failures(timed_out.into_iter().map(|attempt| attempt.row_index), &timeout_reason, summary);
        let unsent_rows = reads.into_iter().map(|(row_index, ..)| row_index).chain(unread_rows);
        self.add_failures(unsent_rows, "not sent after an error", summary);
        earlier_rows
    }
}
