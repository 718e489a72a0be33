//! `mojave archiver`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use mojave_archive::{Archive, ArchiveLocation, ArchiverExit, is_permanent_error, run_archiver};
use mojave_client::ClientConfig;
use mojave_client::{LinkEmulation, load_credential};
use mojave_node::Interrupt;

use super::planner::MonitorArguments;
use crate::credential::CredentialArguments;
use crate::governance::{START_RETRY_DELAY, ServiceNetwork, is_restarted_run};
use crate::session::{load_network, locate_network};

/// Copy certified blocks and sealed records to a directory or an S3 bucket
///
/// Validators that run with the same --archive read them back, and later delete their own blocks. The archiver keeps no
/// other state, so it can be killed at any time. At SIGTERM or Ctrl-C it first stores what it has fetched, or exits with an error.
///
/// With --archive FIRST,SECOND it writes every object to both, and validators delete only what both have. SECOND starts with
/// s3://, / or ./. While one fails, it writes the other. If any MOJAVE_SECOND_AWS_* variable is set, those replace the AWS_* variables for SECOND.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory with genesis.json, or that file
    #[arg(long, value_name = "DIR", env = "MOJAVE_NETWORK", default_value = "mojave-network")]
    network: PathBuf,
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* variables [default, on a test network only: archive in the network directory]
    #[arg(long, value_name = "DIR|URL", env = "MOJAVE_ARCHIVE")]
    archive: Option<ArchiveLocation>,
    #[command(flatten)]
    credential: CredentialArguments,
    #[command(flatten)]
    monitor: MonitorArguments,
    /// Stop as at SIGTERM when standard input is closed
    #[arg(long)]
    supervised: bool,
    /// Delay what the archiver sends: round trip in ms, jitter in ms, loss in percent. Test networks only
    #[arg(long, value_name = "RTT,JITTER,LOSS")]
    emulate_link: Option<LinkEmulation>,
}

/// Returns `location`, or the default in the network's `directory`.
pub fn choose_location(location: Option<ArchiveLocation>, directory: &Path) -> Result<ArchiveLocation> {
    location
        .map_or_else(|| Ok(ArchiveLocation::Directory(std::path::absolute(directory.join("archive"))?)), Ok)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (network, directory) = (load_network(&arguments.network)?, locate_network(&arguments.network).0);
    let is_test_network = network.genesis.is_test_network;
    ensure!(
        is_test_network || arguments.archive.is_some(),
        "a real network has no default archive; set --archive or MOJAVE_ARCHIVE to the store that its hosts name, which \
         must outlast their disks"
    );
    let credential = if is_test_network {
        arguments.credential.with_operator_fallback(directory)
    } else {
        arguments.credential
    };
    let path = (credential.find_path(directory))
        .context("pass --credential with a file from `mojave credential issue --archiver`")?;
    let location = choose_location(arguments.archive, directory)?;
    crate::logging::configure_logging().with_ansi(false).init();
    let status = arguments.monitor.start_monitor("archiver")?;
    let interrupt = Interrupt::install()?;
    if arguments.supervised {
        interrupt.set_at_end_of_input();
    }
    let credential = load_credential(path)?;
    let config = ClientConfig {
        credential: Some(credential.clone()),
        reports_clock: false,
        ..ClientConfig::default()
    };
    let service = ServiceNetwork::connect(network, Some(directory), config, arguments.emulate_link)?;
    let is_restarted = is_restarted_run()?;
    let archive = Archive::open(&location, service.network.clone())?.with_expected_marker(is_restarted);
    let result = run_archiver(archive, credential, arguments.emulate_link, &status, || {
        interrupt.is_set() || service.has_other_shards()
    });
    match result {
        result if interrupt.is_set() => result.map(drop),
        Ok(ArchiverExit::Stopped) => service.restart_if_outdated(),
        Ok(ArchiverExit::Restart { cause }) => service.restart_process(cause),
        // Validators keep what it has not stored.
        Err(error) if (is_restarted || service.has_other_shards()) && !is_permanent_error(&error) => {
            tracing::warn!("{error:#}; retrying");
            std::thread::sleep(START_RETRY_DELAY);
            if interrupt.is_set() { Err(error) } else { service.restart_process("its store has failed") }
        }
        Err(error) => Err(error),
    }
}
