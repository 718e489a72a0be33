//! `mojave transfer`.

mod batch;
mod identity;
mod journal;
mod payout_file;
mod payouts;
mod report;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use batch::Batch;
use identity::{BatchChoice, identify_batch};
use journal::JournalDirectory;
use mojave_types::{Operation, RequestId};
use payout_file::{Payout, read_payouts};
use report::Summary;

use crate::amount_text::AmountFormat;
use crate::logging::print_notice;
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
    /// The batch that the file belongs to. A batch pays each row once, whatever the file is called [default: that of FILE.journal, or a new one]
    #[arg(long, value_name = "NAME", conflicts_with = "to", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    batch: Option<String>,
    /// The file's added or corrected rows belong to the batch of FILE.journal, so skip the rows that it has paid
    #[arg(long, conflicts_with_all = ["to", "batch"])]
    amend: bool,
    /// Where the journals of all batches are kept [default: payouts/ in the network directory]
    #[arg(long, value_name = "DIR", env = "MOJAVE_JOURNAL_DIRECTORY")]
    journal_directory: Option<PathBuf>,
    /// Print what a run would pay and skip, and send nothing
    #[arg(long, conflicts_with = "to")]
    preview: bool,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

impl Arguments {
    fn get_batch_choice(&self) -> BatchChoice<'_> {
        BatchChoice { name: self.batch.as_deref(), is_amendment: self.amend }
    }
}

fn locate_journals(arguments: &Arguments) -> Result<JournalDirectory> {
    let root = arguments
        .journal_directory
        .clone()
        .unwrap_or_else(|| arguments.network.get_directory().join("payouts"));
    let network_id = arguments.network.load_network()?.id;
    Ok(JournalDirectory::new(
        &root,
        network_id,
        arguments.network.get_names().resolve_account(&arguments.from)?,
    ))
}

fn preview_batch(arguments: &Arguments, path: &Path, payouts: &[Payout]) -> Result<()> {
    let batch = match locate_journals(arguments) {
        Ok(journals) => {
            identify_batch(&journals, (path, payouts), arguments.get_batch_choice(), RequestId::default())?
                .batch
        }
        Err(error) => {
            print_notice(format_args!("warning: the preview ignores earlier runs: {error:#}"));
            Batch::new(Default::default(), Default::default(), RequestId::default(), None)
        }
    };
    report::print_preview(&batch, payouts, &arguments.network)
}

fn pay_batch(arguments: &Arguments, path: &Path, payouts: &[Payout]) -> Result<()> {
    let session = arguments.network.clone().connect()?;
    let (client, (sender, secret_key)) = (&session.client, session.names.load_signer(&arguments.from)?);
    let journals = locate_journals(arguments)?;
    let _lock = journals.lock()?;
    let stored =
        identify_batch(&journals, (path, payouts), arguments.get_batch_choice(), client.create_request_id())?;
    if stored.batch.payments.is_empty() {
        let account =
            client.get_account(sender).wait()?.with_context(|| format!("account {sender} does not exist"))?;
        let (total, balance) =
            (payouts.iter().map(|payout| u128::from(payout.amount)).sum::<u128>(), account.balance);
        ensure!(
            total <= balance.into(),
            "the file pays {total}, but the balance is {balance}; nothing was paid"
        );
    }
    let mut summary = Summary { batch_name: stored.batch.get_name(), ..Summary::default() };
    let journal = journals.open_journal(path, stored)?;
    let journal_result = payouts::send_payments(client, &secret_key, journal, payouts, &mut summary);
    journal_result.and(summary.print(payouts.len(), &session.options))
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (names, format) = (arguments.network.get_names(), AmountFormat::exact(arguments.decimals));
    match (&arguments.file, &arguments.to, &arguments.amount) {
        (Some(path), ..) => {
            let payouts = read_payouts(path, &arguments.columns, format, &names)?;
            if arguments.preview {
                preview_batch(&arguments, path, &payouts)
            } else {
                pay_batch(&arguments, path, &payouts)
            }
        }
        (None, Some(to), Some(amount)) => {
            let amount = format.parse(amount)?;
            let session = arguments.network.connect()?;
            let operation = Operation::Transfer { to: names.resolve_account(to)?, amount };
            arguments.signer.execute(&session, &arguments.from, operation)
        }
        _ => bail!("pass --to and --amount, or --file"),
    }
}
