//! `mojave transfer`.

mod batch_checks;
mod earlier_rows;
mod journal_import;
mod ledger_batch;
mod manifest;
mod manifest_history;
mod named_batch;
mod old_journal;
mod paid_recipients;
mod payout_file;
mod report;
mod restored_credits;
mod schedule;
mod sender;
mod window;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use mojave_csv_input::FileOptions;
use mojave_csv_input::amount_text::AmountFormat;
use mojave_types::Operation;
use named_batch::NamedBatch;
use payout_file::read_payouts;
use schedule::RowAction;

use super::indexer::DatabaseArgument;
use crate::session::{NetworkArguments, SignerArguments};

/// Pay one account, or every row of a CSV file
#[derive(clap::Args)]
#[command(mut_group("FileOptions", |group| group.conflicts_with("to")))]
pub struct Arguments {
    /// The payer's key: NAME for keys/NAME.key in the network directory, or a path
    #[arg(long, value_name = "KEY")]
    from: String,
    /// The recipient: an account id or one of its keys
    #[arg(long, value_name = "ACCOUNT", required_unless_present = "file")]
    to: Option<String>,
    /// The amount, in minor units unless --decimals is given
    #[arg(long, required_unless_present = "file", allow_hyphen_values = true)]
    amount: Option<String>,
    /// The digits after the decimal mark that are minor units: with 2, the amount 12.50 is 1250 [default: 0]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(..=18))]
    decimals: Option<u8>,
    /// Pay each row. It needs --batch
    #[arg(long, conflicts_with_all = ["to", "amount", "id", "expires_at_ms", "proof", "reference", "unique_reference"])]
    file: Option<PathBuf>,
    /// The file's columns for the recipient and the amount
    #[arg(long, value_name = "TO,AMOUNT", default_value = "to,amount", conflicts_with = "to")]
    columns: String,
    /// The file's column with each payment's reference, such as an invoice number
    #[arg(long, value_name = "NAME", conflicts_with = "to")]
    reference_column: Option<String>,
    #[command(flatten)]
    file_options: FileOptions,
    /// Names the payout, such as salaries-2027-03. The ledger pays each row once under one name, from any machine and at any time
    #[arg(long, value_name = "NAME", conflicts_with = "to", value_parser = parse_batch_name)]
    batch: Option<String>,
    /// Refuse unless --batch names a batch that has already paid, so that a mistyped name cannot pay every row again
    #[arg(long, conflicts_with = "to")]
    amend: bool,
    /// Confirm that no release before protocol 3 has run this batch. A network that began before protocol 3 needs it for a new name
    #[arg(long, conflicts_with_all = ["to", "amend"])]
    new_batch: bool,
    /// Where the row order of each batch is saved, and where older releases kept journals [default: payouts/ in the network directory]
    #[arg(long, value_name = "DIR", env = "MOJAVE_JOURNAL_DIRECTORY")]
    journal_directory: Option<PathBuf>,
    /// Print what a run would pay and skip, and send nothing. Without --batch it needs no network
    #[arg(long, conflicts_with = "to")]
    preview: bool,
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

fn parse_batch_name(name: &str) -> Result<String> {
    ensure!(!name.trim().is_empty(), "the name is empty");
    Ok(name.to_owned())
}

fn describe_missing_name(path: &Path, is_amendment: bool) -> String {
    let problem = if is_amendment { "there is no batch to amend without" } else { "a payout needs" };
    let advice = match old_journal::read_adjacent_name(path) {
        Some(name) => {
            format!("An older release ran this file as --batch {name:?}; pass that to continue it.")
        }
        None => "Choose a name, such as salaries-2027-03.".to_owned(),
    };
    format!(
        "{problem} --batch NAME; nothing was paid.\n{advice} Under one name each row is paid once, and a new name \
         pays every row."
    )
}

fn run_file(arguments: &Arguments, path: &Path) -> Result<()> {
    let Arguments { from, columns, decimals, batch, amend, preview, journal_directory, network, .. } =
        arguments;
    let (column, code) = (arguments.reference_column.as_deref(), arguments.signer.reference_code);
    ensure!(column.is_some() || code.is_none(), "--reference-code needs --reference-column");
    let rows = read_payouts(
        path,
        &arguments.file_options,
        columns,
        *decimals,
        (column, code.unwrap_or(0)),
        &network.get_names(),
    )?;
    let Some(name) = batch else {
        ensure!(*preview && !amend, describe_missing_name(path, *amend));
        return report::print_preview(&rows, &vec![RowAction::Pay; rows.len()], network);
    };
    let batch = NamedBatch {
        session: &network.clone().connect()?,
        signer: from,
        name,
        path,
        rows: &rows,
        journal_directory: journal_directory
            .clone()
            .unwrap_or_else(|| network.get_directory().join("payouts")),
        must_exist: *amend,
        is_confirmed_new: arguments.new_batch,
        database: &arguments.database,
    };
    if *preview { batch.print_preview() } else { batch.pay_rows() }
}

pub fn run(arguments: Arguments) -> Result<()> {
    match (&arguments.file, &arguments.to, &arguments.amount) {
        (Some(path), ..) => run_file(&arguments, path),
        (None, Some(to), Some(amount)) => {
            let amount = AmountFormat {
                has_decimal_point: true,
                ..AmountFormat::exact(arguments.decimals.unwrap_or(0))
            }
            .parse(amount)?;
            let session = arguments.network.connect()?;
            let operation = Operation::Transfer { to: session.names.resolve_account(to)?, amount };
            arguments.signer.execute(&session, &arguments.from, operation)
        }
        _ => bail!("pass --to and --amount, or --file"),
    }
}
