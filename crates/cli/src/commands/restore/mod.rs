//! `mojave restore`.

pub(super) mod entry_replay;
mod plan_report;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use mojave_archive::ArchiveLocation;
use mojave_crypto::PublicKey;
use mojave_node::deployment::HostDirectory;
use mojave_node::load_network;
use mojave_restore::{
    ArchivedRestores, PlanOptions, PlanReport, RestoreProgress, SourceNetwork, rehearse_restore,
    restore_host, restore_network,
};
use mojave_testbed::Progress;
use mojave_types::ClientCredential;

pub(super) use self::plan_report::{describe_plan, require_complete_rehearsal};
use super::archiver::choose_location;
use crate::credential::CredentialArguments;
use crate::standard_output::print_result;
use crate::terminal::Terminal;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    /// Collect what the hosts have left, find the cut, and have them install it. It needs the operator's key
    Plan,
    #[value(hide = true)]
    Cleanup,
}

/// Rebuild the network from the archive and the remaining disks, after more than f disks of a committee are lost
///
/// Stop all hosts. Run `mojave restore` on each, where it waits, and `mojave restore plan` once. In a directory with all
/// validators, `mojave restore` does both. Old data directories are renamed, not deleted.
#[derive(clap::Args)]
pub struct Arguments {
    role: Option<Role>,
    /// The directory with genesis.json, and on a host with validators/SHARD-INDEX/validator.key
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* variables [default: archive in --directory]
    #[arg(long, value_name = "DIR|URL", env = "MOJAVE_ARCHIVE")]
    archive: Option<ArchiveLocation>,
    /// Only replay the archive, and fail unless it reproduces every archived block. It needs no key, and the network may run
    #[arg(long, conflicts_with_all = ["nonces", "as_new_network"])]
    dry_run: bool,
    /// For a drill: copy the ledger of the network with this genesis to the validators of --directory, under a new network id
    #[arg(long, value_name = "GENESIS_FILE", conflicts_with = "nonces")]
    as_new_network: Option<PathBuf>,
    /// The archive of the network to copy, which is only read [default: --archive]
    #[arg(long, value_name = "DIR|URL", requires = "as_new_network")]
    source_archive: Option<ArchiveLocation>,
    /// Restore even if this many certified blocks are discarded, with their payments. A host counts only its own blocks
    /// whose loss it cannot verify as unavoidable
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    max_discarded_blocks: u64,
    /// Restore a ledger on which `mojave audit` has failed before, although value in flight is on no channel, or a shard has
    /// received from a second chain
    #[arg(long, conflicts_with = "nonces")]
    allow_imbalance: bool,
    /// Plan without this many validators of each committee, at most f, once they have been silent for 10 s
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with = "nonces")]
    max_missing_validators: usize,
    /// Plan without these validators whatever they answer, at most f per committee. Name all validators of a faulty host
    #[arg(long, value_name = "SHARD-INDEX", value_delimiter = ',', value_parser = parse_validator, conflicts_with_all = ["nonces", "dry_run"])]
    exclude: Vec<mojave_types::ValidatorId>,
    /// What to do with a restore that the archive records and genesis.json lacks: adopt a real one, or ignore a drill
    #[arg(long, value_name = "ACTION", value_parser = ["adopt", "ignore"])]
    archived_restores: Option<String>,
    /// Only before protocol 5: the output of `mojave restore-nonces` on the hosts of at least 2f+1 validators of each
    /// committee. Each host then replays the entries by itself, with the same file
    #[arg(long, value_name = "FILE", conflicts_with = "role")]
    nonces: Option<PathBuf>,
    /// Only before protocol 5: start from the newest snapshot that this key has signed. `mojave archive snapshot` prints it
    #[arg(long, value_name = "PUBLIC_KEY")]
    snapshot_signer: Option<PublicKey>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    credential: CredentialArguments,
}

fn parse_validator(text: &str) -> Result<mojave_types::ValidatorId, String> {
    mojave_node::deployment::parse_validator_id(text)
        .ok_or_else(|| "expected SHARD-INDEX, such as 0-3".to_owned())
}

/// Runs `work` on another thread, and shows its progress until it ends. Ctrl-C cancels it.
pub(super) fn run_with_progress<T: Send>(
    work: impl FnOnce(&RestoreProgress) -> Result<T> + Send,
) -> Result<T> {
    mojave_node::raise_file_limit();
    let (terminal, progress, mut shown_stage) =
        (Terminal::open()?, RestoreProgress::default(), String::new());
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| work(&progress));
        while !thread.is_finished() {
            let (stage, detail) = (progress.get_stage(), progress.describe_detail());
            if stage != shown_stage {
                terminal.show_stage(&stage);
                shown_stage = stage;
            } else if !detail.is_empty() {
                terminal.show_detail(&detail);
            }
            if terminal.interrupt.is_set() {
                progress.cancel();
            }
            std::thread::sleep(PROGRESS_INTERVAL);
        }
        thread.join().map_err(|_| anyhow!("the restore has panicked"))?
    })
}

/// Runs the plan, and the only host beside it.
fn restore_single_host(
    options: &PlanOptions,
    credential: &ClientCredential,
    progress: &RestoreProgress,
) -> Result<PlanReport> {
    let host_progress = RestoreProgress::default();
    std::thread::scope(|scope| {
        let host = scope.spawn(|| {
            // Its operator has given the consent to the plan.
            restore_host(&options.directory, &options.archive, u64::MAX, &host_progress)
                .inspect_err(|_| progress.cancel())
        });
        let result = restore_network(options, credential, progress);
        let has_host_ended = host.is_finished() || result.as_ref().is_err_and(|_| progress.is_cancelled());
        host_progress.cancel();
        match host.join().map_err(|_| anyhow!("the restore has panicked"))? {
            Err(error) if has_host_ended && result.is_err() => Err(error),
            _ => result,
        }
    })
}

impl Arguments {
    fn build_plan_options(&self) -> Result<PlanOptions> {
        let archive = choose_location(self.archive.clone(), &self.directory)?;
        let load_source = |path: &PathBuf| {
            let archive = self.source_archive.clone().unwrap_or_else(|| archive.clone());
            anyhow::Ok(SourceNetwork { network: load_network(path)?, archive })
        };
        let parse_action =
            |action| if action == "adopt" { ArchivedRestores::Adopt } else { ArchivedRestores::Ignore };
        Ok(PlanOptions {
            directory: HostDirectory(self.directory.clone()),
            source: self.as_new_network.as_ref().map(load_source).transpose()?,
            archive,
            archived_restores: self.archived_restores.as_deref().map(parse_action),
            max_discarded_block_count: self.max_discarded_blocks,
            allows_imbalance: self.allow_imbalance,
            max_missing_validator_count: self.max_missing_validators,
            excluded_validators: Vec::from_iter(std::collections::BTreeSet::from_iter(self.exclude.clone())),
        })
    }

    fn print_report(&self, text: String, report: &impl serde::Serialize) -> Result<()> {
        print_result(if self.json { serde_json::to_string_pretty(report)? } else { text })
    }

    fn run_host(&self, options: &PlanOptions) -> Result<()> {
        ensure!(
            self.max_missing_validators == 0
                && !self.allow_imbalance
                && self.exclude.is_empty()
                && self.archived_restores.is_none()
                && self.as_new_network.is_none(),
            "a host takes only --directory, --archive and --max-discarded-blocks; give the other options to `mojave restore plan`"
        );
        let report = run_with_progress(|progress| {
            restore_host(&options.directory, &options.archive, self.max_discarded_blocks, progress)
        })?;
        self.print_report(
            format!("Restored. Restore {} has the id {}.", report.generation, report.generation_id),
            &report,
        )
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(Role::Cleanup) = arguments.role {
        return mojave_restore::delete_after_input(&arguments.directory);
    }
    let options = arguments.build_plan_options()?;
    // A pair shows only what both stores have, so it would discard the blocks that one has lost.
    let source = options.source.as_ref().map_or(&options.archive, |source| &source.archive);
    ensure!(
        arguments.dry_run || source.list_stores().len() == 1,
        "a restore reads one store, got {source}; name the one that `mojave restore --dry-run` shows to reach further"
    );
    if let Some(nonces) = &arguments.nonces {
        return entry_replay::run(&arguments, nonces, options);
    }
    if arguments.dry_run {
        let report = run_with_progress(|progress| rehearse_restore(&options, progress))?;
        arguments.print_report(describe_plan(&report), &report)?;
        return require_complete_rehearsal(&report, arguments.max_discarded_blocks);
    }
    let network = load_network(options.directory.get_genesis_path())?;
    if arguments.role.is_none() {
        let validators = options.directory.list_validators()?;
        if network.live_validators().any(|id| !validators.contains(&id)) {
            return arguments.run_host(&options);
        }
    }
    let credential = arguments
        .credential
        .with_operator_key(&arguments.directory)
        .load_credential(&network, &arguments.directory)?;
    let credential = credential.context("pass --credential with the operator's key file")?;
    let restore = if arguments.role.is_some() { restore_network } else { restore_single_host };
    let report = run_with_progress(|progress| restore(&options, &credential, progress))?;
    arguments.print_report(describe_plan(&report), &report)?;
    plan_report::require_restored(&report)
}
