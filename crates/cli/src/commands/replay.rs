//! `mojave replay`.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use indexmap::IndexSet;
use mojave_csv_input::amount_text::{AmountFormat, Rounding, format_amount};
use mojave_csv_input::{Columns, FileOptions, read_rows};
use mojave_testbed::{LaunchOptions, Progress, Replay, ReplayedTransfer};
use mojave_types::Amount;
use unicode_normalization::UnicodeNormalization;

use super::localnet::ShapeArguments;
use crate::escaping::escape_cell;
use crate::output_file;
use crate::standard_output::print_result;
use crate::terminal::Terminal;

/// Replay the transfers of a CSV file on a new local network and write each account's final balance
///
/// Each sender is first funded with its whole outflow, so each account ends with its inflow.
#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with a header row
    file: PathBuf,
    /// The names of the three columns
    #[arg(long, value_name = "SENDER,RECEIVER,AMOUNT", value_delimiter = ',', required = true)]
    columns: Vec<String>,
    /// Write `account,balance` rows, read from the ledger, to this file
    #[arg(long, value_name = "FILE")]
    balances: PathBuf,
    /// The decimal places of the amounts, such as 2 for 12.50
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=18))]
    decimals: u8,
    /// Round amounts that have more decimal places, instead of refusing them; a point is then always a decimal mark
    #[arg(long, value_name = "MODE")]
    round: Option<Rounding>,
    #[command(flatten)]
    file_options: FileOptions,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    shape: ShapeArguments,
}

/// Returns the account names in order of appearance, and the transfers between their indexes.
fn read_transfers(arguments: &Arguments) -> Result<(IndexSet<String>, Vec<ReplayedTransfer>)> {
    let columns: Vec<&str> = arguments.columns.iter().map(String::as_str).collect();
    if columns.len() != 3 || IndexSet::<&&str>::from_iter(&columns).len() != 3 {
        bail!("--columns needs three different names, SENDER,RECEIVER,AMOUNT; got {columns:?}");
    }
    let format =
        AmountFormat { decimals: arguments.decimals, rounding: arguments.round, has_decimal_point: true };
    let mut names = IndexSet::new();
    let columns = Columns {
        accounts: &columns[..2],
        amount: columns[2],
        format,
        text: None,
        suggests_total: true,
        is_known_account: None,
    };
    let transfers = read_rows(&arguments.file, &arguments.file_options, columns, |row| {
        let [sender, receiver] =
            [0, 1].map(|index| names.insert_full(row.accounts[index].to_owned()).0 as u32);
        Ok(ReplayedTransfer { sender, receiver, amount: row.amount })
    })?;
    Ok((names, transfers))
}

/// Returns two names that differ only in case, Unicode form or a final period.
fn find_similar_names(names: &IndexSet<String>) -> Option<(&String, &String)> {
    let mut names_by_form = HashMap::new();
    names.iter().find_map(|name| {
        let form = name.trim_end_matches('.').nfkc().collect::<String>().to_lowercase();
        names_by_form.insert(form, name).map(|earlier| (earlier, name))
    })
}

fn write_balances(path: &Path, names: &IndexSet<String>, balances: &[Amount], decimals: u8) -> Result<()> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(["account", "balance"])?;
    for (name, balance) in names.iter().zip(balances) {
        writer.write_record([escape_cell(name), format_amount(*balance, decimals)])?;
    }
    output_file::write_file(path, &writer.into_inner()?)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (names, transfers) = read_transfers(&arguments)?;
    let output_path = &arguments.balances;
    ensure!(
        output_path.canonicalize().ok() != Some(arguments.file.canonicalize().unwrap_or_default()),
        "--balances {} would overwrite the input file",
        output_path.display()
    );
    output_file::require_writable(output_path)?;
    let terminal = Terminal::open()?;
    if let Some((first, second)) = find_similar_names(&names) {
        terminal.show_warning(&format!(
            "{first:?} and {second:?} are separate accounts; if they are one, spell them the same way"
        ));
    }
    let replay = Replay {
        transfers: &transfers,
        account_count: names.len() as u32,
        shard_count: arguments.shape.shards,
        validators_per_shard: arguments.shape.validators_per_shard,
    };
    let balances = replay.run(LaunchOptions::for_current_executable()?, terminal.get_console())?;
    terminal.clear();
    write_balances(output_path, &names, &balances, arguments.decimals)?;
    if arguments.json {
        let json = serde_json::json!({
            "transfer_count": transfers.len(), "shard_count": arguments.shape.shards, "account_count": names.len(),
            "balances": output_path.to_string_lossy(),
        });
        return print_result(format!("{json:#}"));
    }
    print_result(format!(
        "Settled {} transfers on {} shards. Each of the {} accounts holds exactly its inflow: {}",
        transfers.len(),
        arguments.shape.shards,
        names.len(),
        output_path.display()
    ))?;
    Ok(())
}
