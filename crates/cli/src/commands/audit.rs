//! `mojave audit`.

use anyhow::{Result, ensure};
use mojave_audit::{AuditOptions, audit};

use crate::session::NetworkArguments;

/// Verify recent blocks and print a trial balance of the whole network
#[derive(clap::Args)]
pub struct Arguments {
    /// Also add up every account
    #[arg(long)]
    accounts: bool,
    /// List every channel with value in flight
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let session = arguments.network.connect()?;
    let report = audit(&session.client, &AuditOptions { sums_accounts: arguments.accounts })?;
    session.options.print(if arguments.all { format!("{report:#}") } else { report.to_string() }, &report)?;
    ensure!(report.is_balanced(), "the audit failed: {}", report.list_discrepancies().join("; "));
    Ok(())
}
