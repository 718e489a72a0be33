//! `mojave transfer`.

mod journal;
mod payouts;

use std::path::PathBuf;

use anyhow::{Result, bail};
use mojave_types::Operation;

use crate::amount_text::parse_amount;
use crate::session::{NetworkArguments, SignerArguments};

/// Pay one account, or every row of a CSV file
#[derive(clap::Args)]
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
    /// The digits after the decimal mark that are minor units: with 2, the amount 12.50 is 1250
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=18))]
    decimals: u8,
    /// Pay each row. Progress is kept in FILE.journal, so running the command again pays nobody twice
    #[arg(long, conflicts_with_all = ["to", "amount", "id", "expires_at_ms", "proof"])]
    file: Option<PathBuf>,
    /// The file's columns for the recipient and the amount
    #[arg(long, value_name = "TO,AMOUNT", default_value = "to,amount", conflicts_with = "to")]
    columns: String,
    /// Print the file's payments and send nothing
    #[arg(long, conflicts_with = "to")]
    preview: bool,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let names = arguments.network.get_names();
    match (&arguments.file, &arguments.to, &arguments.amount) {
        (Some(path), ..) => {
            let payouts = payouts::read_payouts(path, &arguments.columns, arguments.decimals, &names)?;
            if arguments.preview {
                return payouts::print_preview(&payouts, &arguments.network);
            }
            payouts::pay_all(&arguments.network.connect()?, &arguments.from, path, &payouts)
        }
        (None, Some(to), Some(amount)) => {
            let amount = parse_amount(amount, arguments.decimals)?;
            let session = arguments.network.connect()?;
            let operation = Operation::Transfer { to: names.resolve_account(to)?, amount };
            arguments.signer.execute(&session, &arguments.from, operation)
        }
        _ => bail!("pass --to and --amount, or --file"),
    }
}
