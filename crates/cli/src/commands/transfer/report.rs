//! The preview and the summary of a batch of payouts. Neither holds its whole output in memory.

use std::fmt;

use anyhow::{Result, bail, ensure};
use indexmap::IndexSet;
use mojave_types::AccountId;
use serde::{Serialize, Serializer};

use super::payout_file::{Payment, PayoutRow};
use super::schedule::{RowAction, Unconfirmed};
use crate::escaping::escape_controls;
use crate::logging::print_notice;
use crate::session::NetworkArguments;

/// The text output lists this many rows that were not paid. The JSON output lists all.
const MAX_LISTED_FAILURES: usize = 20;

impl fmt::Display for RowAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Pay => "",
            Self::Skip => "skipped: an earlier run paid it",
            Self::Import => "skipped: the journal of an older release has it as paid",
            Self::Hold => {
                "an older release may have paid it, and no record in the ledger decides that; unless the payer's \
                 statement shows the payment, make it in a new batch"
            }
            Self::Report(Unconfirmed::Returned) => {
                "a payment of this amount to this recipient returned after a restore, and the batch still counts the \
                 row as paid; unless the recipient's statement shows the payment, make it in a new batch"
            }
            Self::Report(Unconfirmed::UnknownReturns) => {
                "an earlier run sent it, but it may have returned after a restore, whose first blocks cannot be read"
            }
            Self::Report(Unconfirmed::UnmarkedImport) => {
                "not sent: an older release began the batch, and a journal may have this row as sent; run the command \
                 on the machine that has the journal, or with an index of all blocks in --database"
            }
        })
    }
}

/// Serializes the items of an iterator as a sequence.
struct Sequence<I>(I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for Sequence<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

#[derive(Serialize)]
struct PreviewJson {
    action: &'static str,
    line: u64,
    to: AccountId,
    amount: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
}

pub fn print_preview(rows: &[PayoutRow], actions: &[RowAction], options: &NetworkArguments) -> Result<()> {
    let text = fmt::from_fn(|formatter| {
        let (mut payment_count, mut total_amount) = (0, 0);
        for (PayoutRow { payment: Payment { to, amount }, .. }, action) in rows.iter().zip(actions) {
            if *action == RowAction::Pay {
                (payment_count, total_amount) = (payment_count + 1, total_amount + u128::from(*amount));
                writeln!(formatter, "{to} {amount:>20}")?;
            } else if *action == RowAction::Hold {
                // A payment in a new batch is safe only after a run has recorded the row as unresolved.
                writeln!(formatter, "{to} {amount:>20}  unresolved: an older release may have paid it")?;
            } else {
                writeln!(formatter, "{to} {amount:>20}  {action}")?;
            }
        }
        write!(formatter, "{payment_count} payments, {total_amount} minor units in total")
    });
    let json = rows.iter().zip(actions).map(|(PayoutRow { line, payment, reference }, action)| {
        let action = match action {
            RowAction::Pay => "pay",
            RowAction::Skip | RowAction::Import => "skip",
            RowAction::Hold | RowAction::Report(_) => "unresolved",
        };
        PreviewJson {
            action,
            line: *line,
            to: payment.to,
            amount: payment.amount.to_string(),
            reference: reference.map(|reference| reference.id.to_text()),
        }
    });
    options.print_stream(text, Sequence(json))
}

#[derive(Default)]
pub struct Summary {
    paid_count: usize,
    paid_amount: u128,
    /// The rows that another run paid.
    pub earlier_count: usize,
    /// The line and the index in `reasons` of each row that is not known to be paid.
    failures: Vec<(u64, usize)>,
    reasons: IndexSet<String>,
}

#[derive(Serialize)]
struct FailureJson<'a> {
    line: u64,
    reason: &'a str,
}

#[derive(Serialize)]
struct SummaryJson<'a, Failures> {
    batch: &'a str,
    paid_count: usize,
    paid_amount: String,
    earlier_count: usize,
    failures: Failures,
}

impl Summary {
    pub fn add_payment(&mut self, payment: Payment) {
        self.paid_count += 1;
        self.paid_amount += u128::from(payment.amount);
    }

    pub fn add_failure(&mut self, line: u64, reason: &str) {
        let index = self.reasons.get_index_of(reason);
        self.failures.push((line, index.unwrap_or_else(|| self.reasons.insert_full(reason.to_owned()).0)));
    }

    pub fn count_failures(&self) -> usize {
        self.failures.len()
    }

    /// Fails with the first failure.
    pub fn require_no_failure(&self) -> Result<()> {
        self.failures.first().map_or(Ok(()), |(line, index)| bail!("line {line}: {}", self.reasons[*index]))
    }

    /// Fails unless every row is paid.
    pub fn print(mut self, batch_name: &str, options: &NetworkArguments) -> Result<()> {
        self.failures.sort_unstable();
        let Self { paid_count, paid_amount, earlier_count, ref failures, ref reasons } = self;
        let (failure_count, row_count) = (failures.len(), paid_count + earlier_count + failures.len());
        let failures =
            failures.iter().map(|(line, index)| FailureJson { line: *line, reason: &reasons[*index] });
        let text = fmt::from_fn(|formatter| {
            writeln!(formatter, "paid      {paid_count} of {row_count} rows, {paid_amount} minor units")?;
            if earlier_count > 0 {
                writeln!(formatter, "skipped   {earlier_count} rows that another run paid")?;
            }
            write!(formatter, "batch     {}", escape_controls(batch_name))?;
            (failures.clone().take(MAX_LISTED_FAILURES))
                .try_for_each(|FailureJson { line, reason }| write!(formatter, "\nline {line}: {reason}"))
        });
        let json = SummaryJson {
            batch: batch_name,
            paid_count,
            paid_amount: paid_amount.to_string(),
            earlier_count,
            failures: Sequence(failures.clone()),
        };
        options.print_stream(text, json)?;
        ensure!(
            failure_count == 0,
            "{failure_count} of {row_count} rows are not confirmed as paid; running the command again is safe"
        );
        if paid_count == 0 {
            print_notice(format_args!(
                "nothing was paid: batch {batch_name:?} had already paid every row. If these are new payments, pass \
                 a new name to --batch."
            ));
        }
        Ok(())
    }
}
