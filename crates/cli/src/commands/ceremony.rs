//! `mojave ceremony`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use mojave_node::deployment::{
    Assignment, CeremonyProgress, ExchangeDirectory, HostDirectory, HostsFile, Placement, advance_ceremony,
};
use mojave_types::CommitteeSize;
use serde_json::json;

use crate::standard_output::FormatArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_LISTED_FILES: usize = 10;

/// Generate the coin keys of one host's validators together with the other operators.
///
/// Run it after all identities have arrived, exchange the new files, and run it again. It may be repeated.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    host: HostArguments,
    /// Waits for missing files, for an exchange directory that is shared or synchronized.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct HostArguments {
    /// The hosts file, which must be the same for all operators.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This host's name or address in the hosts file.
    #[arg(long, value_name = "NAME")]
    host: String,
    /// This host's private directory.
    #[arg(long)]
    directory: PathBuf,
    /// The directory of public files that the operators exchange.
    #[arg(long, value_name = "DIRECTORY")]
    exchange: PathBuf,
}

pub struct LocalHost {
    pub assignments: Vec<Assignment>,
    pub committee_size: CommitteeSize,
    pub directory: HostDirectory,
    pub exchange: ExchangeDirectory,
}

impl HostArguments {
    pub fn load_host(self) -> Result<LocalHost> {
        let file = HostsFile::load(&self.hosts)?;
        let host_index = file.find_host(&self.host)?;
        Ok(LocalHost {
            assignments: Placement::compute(&file)?.list_host_validators(host_index).cloned().collect(),
            committee_size: file.get_committee_size(),
            directory: HostDirectory(self.directory),
            exchange: ExchangeDirectory::new(self.exchange, &file.name),
        })
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let host = arguments.host.load_host()?;
    let mut reported_files = BTreeSet::new();
    loop {
        let mut missing_files = BTreeSet::new();
        for Assignment { id, .. } in &host.assignments {
            match advance_ceremony(*id, host.committee_size, &host.directory, &host.exchange)? {
                CeremonyProgress::Waiting(files) => missing_files.extend(files),
                CeremonyProgress::Finished => {}
            }
        }
        let paths: Vec<_> = missing_files.iter().map(|path| path.to_string_lossy()).collect();
        let json = json!({ "is_finished": paths.is_empty(), "missing_files": paths });
        if paths.is_empty() {
            return arguments
                .format
                .print("Finished. Exchange the confirmation files, then run `mojave genesis`.", json);
        }
        let listed_paths = paths[..paths.len().min(MAX_LISTED_FILES)].join("\n  ");
        let text =
            format!("Waiting for {} files of other operators, such as:\n  {listed_paths}", paths.len());
        if !arguments.wait {
            return arguments.format.print(text + "\nExchange the files, then run this command again.", json);
        }
        if missing_files != reported_files {
            arguments.format.print_progress(text);
            reported_files = missing_files;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
