//! `mojave ceremony`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mojave_node::Unfinished;
use mojave_node::deployment::{
    Assignment, CeremonyProgress, ExchangeDirectory, HostDirectory, HostsFile, Placement, advance_ceremony,
    assemble_committees, find_next_file,
};
use mojave_types::{CommitteeSize, ValidatorId};
use serde_json::json;

use crate::standard_output::FormatArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_LISTED_FILES: usize = 10;

/// Generate the coin keys of one host's validators together with the other operators.
///
/// Run it after all identities have arrived, exchange the new files, and run it again. It may be repeated. It exits with 75
/// while it waits for files.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    host: Option<HostArguments>,
    /// Waits until all hosts have finished, for an exchange directory that is shared or synchronized.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show which host owes which file, and verify those that have arrived; exit with 75 until all have finished
    Status {
        /// The hosts file
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// The directory of public files that the operators exchange
        #[arg(long, value_name = "DIRECTORY")]
        exchange: PathBuf,
    },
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
    /// The validators of all hosts.
    members: Vec<ValidatorId>,
    pub committee_size: CommitteeSize,
    pub directory: HostDirectory,
    pub exchange: ExchangeDirectory,
}

impl HostArguments {
    pub fn load_host(self) -> Result<LocalHost> {
        let file = HostsFile::load(&self.hosts)?;
        let host_index = file.find_host(&self.host)?;
        let placement = Placement::compute(&file)?;
        Ok(LocalHost {
            assignments: placement.list_host_validators(host_index).cloned().collect(),
            members: placement.committees.iter().flatten().map(|assignment| assignment.id).collect(),
            committee_size: file.get_committee_size(),
            directory: HostDirectory(self.directory),
            exchange: ExchangeDirectory::new(self.exchange, &file.name),
        })
    }
}

fn show_status(file: &HostsFile, exchange_path: PathBuf, format: FormatArguments) -> Result<()> {
    ensure!(exchange_path.is_dir(), "--exchange {} is not a directory", exchange_path.display());
    let (placement, exchange) =
        (Placement::compute(file)?, ExchangeDirectory::new(exchange_path, &file.name));
    let (mut lines, mut hosts, mut is_finished) = (Vec::new(), Vec::new(), true);
    for (host_index, host) in file.hosts.iter().enumerate() {
        let mut names = Vec::new();
        for Assignment { id, .. } in placement.list_host_validators(host_index) {
            let path = find_next_file(*id, &exchange)?;
            names.extend(path.and_then(|path| Some(path.file_name()?.to_string_lossy().into_owned())));
        }
        let state =
            if names.is_empty() { "finished".to_owned() } else { format!("next: {}", names.join(", ")) };
        lines.push(format!("{}: {state}", host.get_name()));
        is_finished &= names.is_empty();
        hosts.push(json!({ "name": host.get_name(), "next_files": names }));
    }
    if is_finished {
        assemble_committees(&placement, &exchange)?;
        lines.push("All members have confirmed the same keys. Run `mojave genesis`.".to_owned());
    }
    format.print(lines.join("\n"), json!({ "is_finished": is_finished, "hosts": hosts }))?;
    ensure!(is_finished, Unfinished("the ceremony is not finished"));
    Ok(())
}

pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(Command::Status { hosts, exchange }) = arguments.command {
        return show_status(&HostsFile::load(&hosts)?, exchange, arguments.format);
    }
    let host = arguments.host.context("pass --hosts, --host, --directory and --exchange")?.load_host()?;
    let mut reported_files = BTreeSet::new();
    loop {
        let mut missing_files = BTreeSet::new();
        for Assignment { id, .. } in &host.assignments {
            match advance_ceremony(*id, host.committee_size, &host.directory, &host.exchange)? {
                CeremonyProgress::Waiting(files) => missing_files.extend(files),
                CeremonyProgress::Finished => {}
            }
        }
        // `mojave genesis` needs every confirmation.
        if arguments.wait && missing_files.is_empty() {
            for id in &host.members {
                missing_files.extend(find_next_file(*id, &host.exchange)?);
            }
        }
        let paths: Vec<_> = missing_files.iter().map(|path| path.to_string_lossy()).collect();
        let json = json!({ "is_finished": paths.is_empty(), "missing_files": paths });
        if paths.is_empty() {
            let step = if arguments.wait { "Run" } else { "Exchange the confirmation files, then run" };
            return arguments.format.print(format!("Finished. {step} `mojave genesis`."), json);
        }
        let listed_paths = paths[..paths.len().min(MAX_LISTED_FILES)].join("\n  ");
        let text =
            format!("Waiting for {} files of other operators, such as:\n  {listed_paths}", paths.len());
        if !arguments.wait {
            arguments.format.print(text, json)?;
            return Err(Unfinished(
                "the ceremony is not finished; exchange the files, then run this command again",
            )
            .into());
        }
        if missing_files != reported_files {
            arguments.format.print_progress(text);
            reported_files = missing_files;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
