//! `mojave replay`.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indexmap::IndexSet;
use mojave_testbed::{LaunchOptions, Progress, Replay, ReplayedTransfer};
use mojave_types::Amount;
use unicode_normalization::UnicodeNormalization;

use super::localnet::ShapeArguments;
use crate::amount_text::{format_amount, parse_amount};
use crate::terminal::Terminal;
use crate::{csv_input, output_file};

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
    #[command(flatten)]
    shape: ShapeArguments,
}

/// Returns the account names in order of appearance, and the transfers between their indexes.
fn read_transfers(arguments: &Arguments) -> Result<(IndexSet<String>, Vec<ReplayedTransfer>)> {
    let columns: Vec<&str> = arguments.columns.iter().map(String::as_str).collect();
    if columns.len() != 3 || IndexSet::<&&str>::from_iter(&columns).len() != 3 {
        bail!("--columns needs three different names, SENDER,RECEIVER,AMOUNT; got {columns:?}");
    }
    let path = arguments.file.display();
    let (mut names, mut transfers) = (IndexSet::new(), Vec::new());
    for row in csv_input::read_columns(&arguments.file, &columns)? {
        let amount = parse_amount(&row.fields[2], arguments.decimals);
        let amount = amount.with_context(|| format!("{path}, line {}", row.line))?;
        let [sender, receiver] = [0, 1].map(|index| names.insert_full(row.fields[index].clone()).0 as u32);
        transfers.push(ReplayedTransfer { sender, receiver, amount });
    }
    ensure!(!transfers.is_empty(), "{path} has no rows below its header");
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
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(["account", "balance"])?;
    for (name, balance) in names.iter().zip(balances) {
        writer.write_record([name, &format_amount(*balance, decimals)])?;
    }
    Ok(writer.flush()?)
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
    write_balances(output_path, &names, &balances, arguments.decimals)
        .with_context(|| format!("cannot write {}", output_path.display()))?;
    println!(
        "Settled {} transfers on {} shards. Each of the {} accounts holds exactly its inflow: {}",
        transfers.len(),
        arguments.shape.shards,
        names.len(),
        output_path.display()
    );
    Ok(())
}
