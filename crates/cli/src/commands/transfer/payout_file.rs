//! Reads the payments of a CSV file.

use std::path::Path;

use anyhow::{Result, ensure};
use mojave_crypto::Digest;
use mojave_types::{AccountId, Amount, hash_value};

use crate::amount_text::AmountFormat;
use crate::csv_input::{Columns, read_rows};
use crate::session::Names;

pub struct Payout {
    pub line: u64,
    pub to: AccountId,
    pub amount: Amount,
    /// The hash of the row's other cells, such as a date or an invoice number.
    pub notes: Digest,
}

/// Checks the whole file before anything is paid.
pub fn read_payouts(path: &Path, columns: &str, format: AmountFormat, names: &Names) -> Result<Vec<Payout>> {
    let columns: Vec<&str> = columns.split(',').collect();
    ensure!(columns.len() == 2, "--columns must name 2 columns, got {columns:?}");
    read_rows(path, Columns { accounts: &columns[..1], amount: columns[1], format }, |row| {
        let to = names.resolve_account(row.accounts[0])?;
        Ok(Payout {
            line: row.line,
            to,
            amount: row.amount,
            notes: hash_value("mojave/payout-notes:", &row.other_cells),
        })
    })
}
