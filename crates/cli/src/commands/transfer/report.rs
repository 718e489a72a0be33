//! The preview and the summary of a batch of payouts.

use std::fmt::{self, Write};

use anyhow::{Result, ensure};
use mojave_types::Amount;
use serde::Serialize;
use serde_json::json;

use super::batch::{Batch, PaymentKey, PaymentStatus};
use super::payout_file::Payout;
use crate::session::NetworkArguments;

/// The text output lists this many rows that were not paid. The JSON output lists all.
const MAX_LISTED_FAILURES: usize = 20;

/// What a run does with a row.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum RowAction {
    Pay,
    Resend,
    Skip,
    Conflict {
        #[serde(skip)]
        paid_amount: Amount,
    },
}

impl RowAction {
    pub fn choose(batch: &Batch, payout: &Payout, key: PaymentKey) -> Self {
        match batch.payments.get(&key).map(|payment| (payment.status, payment.amount)) {
            None | Some((PaymentStatus::Rejected, _)) => Self::Pay,
            Some((PaymentStatus::Unknown, _)) => Self::Resend,
            Some((PaymentStatus::Paid, amount)) if amount == payout.amount => Self::Skip,
            Some((PaymentStatus::Paid, paid_amount)) => Self::Conflict { paid_amount },
        }
    }
}

impl fmt::Display for RowAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Pay => Ok(()),
            Self::Resend => write!(formatter, "unless an earlier run paid it"),
            Self::Skip => write!(formatter, "skipped: an earlier run paid it"),
            Self::Conflict { paid_amount } => write!(formatter, "an earlier run paid {paid_amount} instead"),
        }
    }
}

pub fn print_preview(batch: &Batch, payouts: &[Payout], options: &NetworkArguments) -> Result<()> {
    let (mut text, mut rows, mut payment_count, mut total_amount) = (String::new(), Vec::new(), 0, 0);
    for (payout, key) in payouts.iter().zip(batch.assign_keys(payouts)) {
        let action = RowAction::choose(batch, payout, key);
        if matches!(action, RowAction::Pay | RowAction::Resend) {
            payment_count += 1;
            total_amount += u128::from(payout.amount);
        }
        writeln!(text, "{}", format!("{} {:>20}  {action}", payout.to, payout.amount).trim_end())?;
        let mut row = json!(action);
        (row["line"], row["to"], row["amount"]) =
            (json!(payout.line), json!(payout.to), json!(payout.amount.to_string()));
        rows.push(row);
    }
    writeln!(text, "{payment_count} payments, {total_amount} minor units in total")?;
    options.print(text, rows)
}

#[derive(Default)]
pub struct Summary {
    pub batch_name: String,
    pub paid_count: usize,
    pub paid_amount: u128,
    pub earlier_count: usize,
    /// The line and the reason of each row that is not known to be paid.
    pub failures: Vec<(u64, String)>,
}

impl Summary {
    /// Fails unless every row is paid.
    pub fn print(self, row_count: usize, options: &NetworkArguments) -> Result<()> {
        let Self { batch_name, paid_count, paid_amount, earlier_count, mut failures } = self;
        failures.sort();
        let mut text = format!("paid      {paid_count} of {row_count} rows, {paid_amount} minor units\n");
        if earlier_count > 0 {
            writeln!(text, "skipped   {earlier_count} rows that an earlier run paid")?;
        }
        writeln!(text, "batch     {batch_name}")?;
        for (line, reason) in failures.iter().take(MAX_LISTED_FAILURES) {
            writeln!(text, "line {line}: {reason}")?;
        }
        let json = json!({
            "batch": batch_name,
            "paid_count": paid_count,
            "paid_amount": paid_amount.to_string(),
            "earlier_count": earlier_count,
            "failures": failures.iter().map(|(line, reason)| json!({ "line": line, "reason": reason })).collect::<Vec<_>>(),
        });
        options.print(text, json)?;
        ensure!(
            failures.is_empty(),
            "{} of {row_count} rows are not confirmed as paid; running the command again is safe",
            failures.len()
        );
        Ok(())
    }
}
