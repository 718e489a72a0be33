//! `mojave archive`.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use mojave_archive::{
    Archive, ArchiveLocation, ShardReport, find_record_gaps, find_snapshot_gaps, verify_shard,
};
use mojave_crypto::PublicKey;
use mojave_node::deployment::HostDirectory;
use mojave_restore::entry_replay::{SnapshotSource, store_snapshot};
use mojave_restore::{PlanOptions, has_checkpoints, rehearse_restore};
use mojave_types::Height;

use super::archiver::choose_location;
use super::restore::entry_replay::{describe_start, run_replay};
use super::restore::{describe_plan, require_complete_rehearsal, run_with_progress};
use crate::session::NetworkArguments;

/// Check the archive of blocks and sealed records, or add a snapshot to it
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Read and verify every certified block, every live volume and the inputs of a restore, and name each gap
    Verify(VerifyArguments),
    /// Replay the archive, and store the state of all shards in it, so that `mojave restore` need not start at block 1
    ///
    /// It continues from the last snapshot of the same credential, which must be from `credential issue --archiver`. It needs
    /// space for the state in the network directory. If the archive has neither such a snapshot nor the first blocks, it takes the
    /// state from the validators. From protocol 5 on it stores nothing, and equals `mojave restore --dry-run`.
    Snapshot(SnapshotArguments),
}

#[derive(clap::Args)]
struct SnapshotArguments {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* variables [default: archive in the network directory]
    #[arg(long, value_name = "DIR|URL", env = "MOJAVE_ARCHIVE")]
    archive: Option<ArchiveLocation>,
    /// Take the state from the validators, so that a restore needs no block that the archive has lost
    #[arg(long)]
    from_validators: bool,
    /// Also continue from a snapshot of this key. Pass the previous key once after a renewal of the credential
    #[arg(long, value_name = "PUBLIC_KEY", conflicts_with = "from_validators")]
    snapshot_signer: Option<PublicKey>,
    #[command(flatten)]
    network: NetworkArguments,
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
    /// How long the archiver may take to store the newest blocks, volumes and inputs
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    wait: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

fn describe_report(report: &ShardReport) -> Vec<String> {
    let ShardReport { shard, certified_height, recovery_height, is_retired, volume_count, gaps } = report;
    let verdict = if gaps.is_empty() { "complete" } else { "incomplete" };
    let mut summary = format!("Shard {shard}: {verdict} up to height {certified_height}; ");
    summary += &if *is_retired { "retired".to_owned() } else { format!("live volumes: {volume_count}") };
    summary.extend(recovery_height.map(|height| format!("; a restore reaches height {height}")));
    [summary].into_iter().chain(gaps.iter().map(|gap| format!("  {gap}"))).collect()
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Verify(arguments) => verify_archive(arguments),
        Command::Snapshot(arguments) => take_snapshot(arguments),
    }
}

fn take_snapshot(
    SnapshotArguments { archive, from_validators, snapshot_signer, network: options }: SnapshotArguments,
) -> Result<()> {
    let (network, directory) = (options.load_network()?, options.get_directory());
    let location = choose_location(archive, directory)?;
    let credential = options.credential.load_credential(&network, directory)?;
    if has_checkpoints(&location, &network)? {
        let plan_options = PlanOptions {
            directory: HostDirectory(directory.to_owned()),
            archive: location,
            archived_restores: None,
            max_discarded_block_count: 0,
            max_missing_validator_count: 0,
            allows_imbalance: false,
            excluded_validators: Vec::new(),
            source: None,
        };
        let report = run_with_progress(|progress| rehearse_restore(&plan_options, progress))?;
        let text = format!(
            "{}\nNo snapshot is needed, since the archiver stores checkpoints.",
            describe_plan(&report)
        );
        options.print(text, &report)?;
        return require_complete_rehearsal(&report, 0);
    }
    let credential =
        credential.context("pass --credential with a file from `mojave credential issue --archiver`")?;
    // The log tells the operator when to pause the clients, and when they may continue.
    crate::logging::configure_logging().with_ansi(false).init();
    let source = match from_validators {
        true => SnapshotSource::Validators,
        false => SnapshotSource::Archive { previous_signer: snapshot_signer },
    };
    let report = run_replay(|show_progress| {
        store_snapshot(&network, &location, &credential, directory, source, show_progress)
    })?;
    let mut lines = describe_start(&report.start);
    lines.push(format!(
        "Stored a snapshot of {} bytes, up to the heights {:?}",
        report.size_bytes, report.heights
    ));
    lines.push(format!("Restore from it with --snapshot-signer {}", report.signer));
    options.print(lines.join("\n"), &report)
}

fn verify_archive(arguments: VerifyArguments) -> Result<()> {
    let (network, directory) = (arguments.network.load_network()?, arguments.network.get_directory());
    let location = choose_location(arguments.archive, directory)?;
    let open_archive = |network| {
        let archive = Archive::open(&location, network)?.without_later_restores();
        archive.probe_reading().map(|()| archive)
    };
    open_archive(network.clone())?;
    let credential = arguments.network.credential.load_command_credential(&network, directory)?;
    let session = arguments.network.connect_with_governance()?;
    // The ledger may have added or retired shards that genesis.json does not know of.
    let network = session.client.network();
    let shards: Vec<_> =
        network.shards().filter(|shard| arguments.shard.is_none_or(|id| id == shard.0)).collect();
    ensure!(!shards.is_empty(), "--shard must be below {}", network.shards().count());
    let archive = open_archive(network.clone())?;
    let (first_height, timeout) = (Height(arguments.from_height), Duration::from_secs(arguments.wait.into()));
    let (archive, client, credential) = (&archive, &session.client, &credential);
    let mut reports = std::thread::scope(|scope| {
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
    if arguments.shard.is_none() {
        reports[0].gaps.extend(find_snapshot_gaps(archive)?);
        reports[0].gaps.extend(find_record_gaps(archive)?);
    }
    session
        .options
        .print(reports.iter().flat_map(describe_report).collect::<Vec<_>>().join("\n"), &reports)?;
    let gap_count: usize = reports.iter().map(|report| report.gaps.len()).sum();
    ensure!(gap_count == 0, "the archive has gaps: {gap_count}");
    Ok(())
}
