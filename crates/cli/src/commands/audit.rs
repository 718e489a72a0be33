//! `mojave audit`.

use anyhow::{Result, ensure};
use mojave_client::{AuditError, AuditOptions, AuditReport, audit};

use crate::session::NetworkArguments;

/// Verify recent blocks and print a trial balance of the whole network
#[derive(clap::Args)]
pub struct Arguments {
    /// Also add up every account; this needs a small or an idle network
    #[arg(long)]
    accounts: bool,
    /// List every request in flight
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let session = arguments.network.connect()?;
    let print_report = |report: &AuditReport| {
        session.options.print(if arguments.all { format!("{report:#}") } else { report.to_string() }, report)
    };
    let result = audit(&session.client, &AuditOptions { sums_accounts: arguments.accounts });
    if let Err(AuditError::Inconclusive(report)) = &result {
        print_report(report)?;
    }
    let report = result?;
    print_report(&report)?;
    ensure!(report.is_balanced(), "the audit failed: {}", report.list_discrepancies().join("; "));
    Ok(())
}
