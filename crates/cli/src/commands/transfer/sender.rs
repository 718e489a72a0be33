//! Sends the payments of a schedule. The ledger pays each index once, so every request has a new id.

use std::collections::VecDeque;

use indicatif::ProgressBar;
use mojave_client::{Client, ClientError, Outcome, Pending};
use mojave_crypto::SecretKey;
use mojave_types::{Account, AccountId, Operation, PayoutBatchId, PayoutSlot, RejectCode, Status};
use rayon::prelude::*;

use super::manifest::hash_payment;
use super::payout_file::{Payment, PayoutRow};
use super::report::Summary;
use super::schedule::{RowAction, Schedule};
use crate::session::explain_error;

/// This many payments are signed together.
const GROUP_SIZE: usize = 512;
/// It limits the reads of recipients, and separately the payments.
const MAX_CALLS_IN_FLIGHT: usize = 16 * GROUP_SIZE;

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

    fn submit_payment(&self, row_index: usize) -> Pending<Outcome> {
        let Payment { to, amount } = self.get_transfer(row_index);
        let slot = PayoutSlot {
            batch: self.batch_id,
            index: self.schedule.indexes[row_index],
            manifest_hash: self.schedule.manifest.hash,
            base_checksum: self.base_checksum,
            payment_hash: hash_payment(self.rows[row_index].payment),
        };
        self.client.submit(self.client.sign(
            self.payer,
            self.secret_key,
            Operation::Payout { to, amount, slot },
        ))
    }

    /// Each recipient is read first, because an index stays paid even if its money returns.
    fn send_rows(&self, action: RowAction, summary: &mut Summary) {
        let mut unread_rows = self.schedule.list_rows(action);
        let progress = ProgressBar::new(unread_rows.clone().count() as u64);
        let (mut reads, mut payments, mut is_stopped) = (VecDeque::new(), VecDeque::new(), false);
        let report_failure = |row_index: usize, failure: Failure, summary: &mut Summary| {
            summary.add_failure(self.rows[row_index].line, &failure.reason);
            failure.stops_run
        };
        loop {
            while !is_stopped && payments.len() + GROUP_SIZE <= MAX_CALLS_IN_FLIGHT {
                for row_index in unread_rows.by_ref().take(MAX_CALLS_IN_FLIGHT - reads.len()) {
                    reads.push_back((row_index, self.client.get_account(self.get_transfer(row_index).to)));
                }
                if reads.is_empty() {
                    break;
                }
                let mut group = Vec::new();
                for (row_index, read) in reads.drain(..GROUP_SIZE.min(reads.len())) {
                    match check_recipient(read.wait()) {
                        Ok(()) => group.push(row_index),
                        Err(failure) => is_stopped |= report_failure(row_index, failure, summary),
                    }
                }
                payments.par_extend(
                    group.into_par_iter().map(|row_index| (row_index, self.submit_payment(row_index))),
                );
            }
            let Some((row_index, payment)) = payments.pop_front() else { break };
            match check_outcome(payment.wait()) {
                Ok(true) if action == RowAction::Pay => summary.add_payment(self.rows[row_index].payment),
                Ok(_) => summary.earlier_count += 1,
                Err(failure) => is_stopped |= report_failure(row_index, failure, summary),
            }
            progress.inc(1);
        }
        progress.finish_and_clear();
        let unsent_rows = reads.into_iter().map(|(row_index, _)| row_index).chain(unread_rows);
        self.add_failures(unsent_rows, "not sent after an error", summary);
    }
}
