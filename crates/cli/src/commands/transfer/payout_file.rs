//! Reads the payments of a CSV file.

use std::path::Path;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{AccountId, Amount};

use crate::amount_text::AmountFormat;
use crate::csv_input::{Columns, read_rows};
use crate::session::Names;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub to: AccountId,
    pub amount: Amount,
}

pub struct PayoutRow {
    pub line: u64,
    pub payment: Payment,
}

/// Checks the whole file before anything is paid.
pub fn read_payouts(
    path: &Path,
    columns: &str,
    format: AmountFormat,
    names: &Names,
) -> Result<Vec<PayoutRow>> {
    let columns: Vec<&str> = columns.split(',').collect();
    ensure!(columns.len() == 2, "--columns must name 2 columns, got {columns:?}");
    read_rows(path, Columns { accounts: &columns[..1], amount: columns[1], format }, |row| {
        let payment = Payment { to: names.resolve_account(row.accounts[0])?, amount: row.amount };
        Ok(PayoutRow { line: row.line, payment })
    })
}
