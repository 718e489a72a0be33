//! `mojave archive`.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use mojave_archive::{Archive, ArchiveLocation, ShardReport, verify_shard};
use mojave_types::Height;

use super::archiver::choose_location;
use crate::session::NetworkArguments;

/// Check the archive of blocks and sealed records
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Read and verify every certified block and every live volume, and name each gap
    Verify(VerifyArguments),
}

#[derive(clap::Args)]
struct VerifyArguments {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* variables [default: archive in the network directory]
    #[arg(long, value_name = "DIR|URL", env = "MOJAVE_ARCHIVE")]
    archive: Option<ArchiveLocation>,
    /// Check only this shard
    #[arg(long)]
    shard: Option<u16>,
    /// Skip the blocks below this height
    #[arg(long, value_name = "HEIGHT", default_value_t = 1, requires = "shard")]
    from_height: u64,
    /// How long the archiver may take to store the newest blocks and volumes
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    wait: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

fn describe_report(report: &ShardReport) -> Vec<String> {
    let ShardReport { shard, certified_height, volume_count, gaps } = report;
    let verdict = if gaps.is_empty() { "complete" } else { "incomplete" };
    let summary =
        format!("Shard {shard}: {verdict} up to height {certified_height}; live volumes: {volume_count}");
    [summary].into_iter().chain(gaps.iter().map(|gap| format!("  {gap}"))).collect()
}

pub fn run(Arguments { command: Command::Verify(arguments) }: Arguments) -> Result<()> {
    let (network, directory) = (arguments.network.load_network()?, arguments.network.get_directory());
    let shards: Vec<_> =
        network.shards().filter(|shard| arguments.shard.is_none_or(|id| id == shard.0)).collect();
    ensure!(!shards.is_empty(), "--shard must be below {}", network.shards().count());
    let archive = Archive::open(&choose_location(arguments.archive, directory)?, network.clone())?;
    archive.probe_reading()?;
    let credential = arguments.network.credential.load_credential(&network, directory)?;
    let session = arguments.network.connect()?;
    let (first_height, timeout) = (Height(arguments.from_height), Duration::from_secs(arguments.wait.into()));
    let (archive, client, credential) = (&archive, &session.client, &credential);
    let reports = std::thread::scope(|scope| {
        let spawn_check = |shard| {
            scope.spawn(move || {
                verify_shard(archive, client, credential.clone(), shard, first_height, timeout)
            })
        };
        let threads: Vec<_> = shards.into_iter().map(spawn_check).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().map_err(|_| anyhow!("a check has panicked"))?)
            .collect::<Result<Vec<_>>>()
    })?;
    session
        .options
        .print(reports.iter().flat_map(describe_report).collect::<Vec<_>>().join("\n"), &reports)?;
    let gap_count: usize = reports.iter().map(|report| report.gaps.len()).sum();
    ensure!(gap_count == 0, "the archive has gaps: {gap_count}");
    Ok(())
}
