//! Reads the payments of a CSV file.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_csv_input::amount_text::AmountFormat;
use mojave_csv_input::{Columns, FileOptions, read_rows};
use mojave_types::{AccountId, Amount, Reference, ReferenceId};

use crate::session::Names;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub to: AccountId,
    pub amount: Amount,
}

pub struct PayoutRow {
    pub line: u64,
    pub payment: Payment,
    pub reference: Option<Reference>,
}

/// An empty `text` gives no reference.
fn parse_reference(text: &str, code: u16) -> Result<Option<Reference>> {
    let is_rounded = text.to_uppercase().split_once("E+").is_some_and(|(mantissa, exponent)| {
        mantissa.replace(',', ".").parse::<f64>().is_ok() && exponent.parse::<u8>().is_ok()
    });
    ensure!(
        !is_rounded,
        "the reference {text:?} is a rounded number; format its column as text, and export it again"
    );
    Ok(ReferenceId::from_text(text).ok().map(|id| Reference { id, code, is_unique: false }))
}

/// Checks the whole file before anything is paid.
pub fn read_payouts(
    path: &Path,
    options: &FileOptions,
    columns: &str,
    decimals: Option<u8>,
    (reference_column, reference_code): (Option<&str>, u16),
    names: &Names,
) -> Result<Vec<PayoutRow>> {
    let columns: Vec<&str> = columns.split(',').collect();
    ensure!(columns.len() == 2, "--columns must name 2 columns, got {columns:?}");
    let format = AmountFormat::exact(decimals.unwrap_or(0));
    let is_account = &|text: &str| names.resolve_account(text).is_ok();
    // Resolving a name reads its key file.
    let mut named_accounts = BTreeMap::new();
    let columns = Columns {
        accounts: &columns[..1],
        amount: columns[1],
        text: reference_column,
        format,
        suggests_total: false,
        is_known_account: Some(is_account),
    };
    read_rows(path, options, columns, |row| {
        ensure!(
            decimals.is_some() || !row.has_currency,
            "an amount with a currency sign needs --decimals, such as 2 if the ledger counts cents"
        );
        let text = row.accounts[0];
        let to = match named_accounts.get(text).copied().or_else(|| text.parse().ok()) {
            Some(account) => account,
            None => *named_accounts.entry(text.to_owned()).or_insert(names.resolve_account(text)?),
        };
        Ok(PayoutRow {
            line: row.line,
            payment: Payment { to, amount: row.amount },
            reference: parse_reference(row.text, reference_code)?,
        })
    })
}
