//! `mojave host`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mojave_node::deployment::HostDirectory;
use mojave_node::{
    Marker, ValidatorKeys, build_missing_genesis_store, create_own_command,
    initialize_missing_data_directory, load_network, repair_genesis_store, supervise_processes,
};
use mojave_types::{Network, ValidatorId};

use super::validator::{Settings, exit_if_halted, parse_behavior};
use crate::standard_output::{FormatArguments, print_result};

/// Run all validators of this host, each as a process, and restart those that exit.
#[derive(clap::Args)]
#[command(mut_arg("json", |argument| argument.requires("initialize")))]
pub struct Arguments {
    /// The directory with genesis.json and validators/SHARD-INDEX/validator.key.
    #[arg(long)]
    directory: PathBuf,
    /// Creates the data directories and exits. Use it once, before the network's first start, and never to replace
    /// a lost disk: it tells each validator that it has not voted before.
    #[arg(long)]
    initialize: bool,
    #[command(flatten)]
    format: FormatArguments,
    /// Serves /metrics, /health and /ready for each validator, on consecutive ports from this one.
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// Gives this Byzantine behavior, such as withhold, to some validators. Test networks only.
    #[arg(long, requires = "byzantine_count", value_parser = |text: &str| parse_behavior(text).map(|_| text.to_owned()))]
    behavior: Option<String>,
    /// In each committee, the validators with an index below this get --behavior.
    #[arg(long, value_name = "COUNT", requires = "behavior")]
    byzantine_count: Option<u8>,
    #[command(flatten)]
    settings: Settings,
}

pub fn run(arguments: Arguments) -> Result<()> {
    arguments.settings.initialize_logging();
    let directory = HostDirectory(arguments.directory.clone());
    let network = load_network(directory.get_genesis_path())?;
    ensure!(
        network.genesis.is_test_network
            || (arguments.behavior.is_none() && !arguments.settings.requires_test_network()),
        "--max-protocol-version, --behavior and --emulate-link require a test network, but {:?} is a real one",
        network.genesis.name
    );
    let validators = directory.list_validators()?;
    let is_running = |id: &ValidatorId| !network.is_omitted_by_restore(id.shard);
    ensure!(
        validators.iter().any(is_running),
        "all validators in {} belong to shards that had retired before the last restore",
        directory.0.display()
    );
    for id in validators.iter().filter(|id| is_running(id)) {
        let key_path = directory.get_key_path(*id);
        let (owner, _) = ValidatorKeys::load_for_network(&key_path, &network)?;
        ensure!(owner == *id, "{} holds the keys of validator {owner}", key_path.display());
        build_missing_genesis_store(&network, id.shard, &directory.get_genesis_store(id.shard))?;
    }
    if arguments.initialize {
        return initialize_validators(&network, &directory, &validators, arguments.format);
    }
    arguments.settings.require_archive(&network)?;
    ensure!(
        !Marker::for_initialization(&directory.0).exists()?,
        "the initialization of {} was interrupted; run it again with --initialize",
        directory.0.display()
    );
    let commands = validators
        .iter()
        .enumerate()
        .filter(|(_, id)| is_running(id))
        .map(|(ordinal, id)| Ok((id.to_string(), build_command(&arguments, &directory, *id, ordinal)?)));
    exit_if_halted(supervise_processes(commands.collect::<Result<_>>()?)?);
    Ok(())
}

/// A new volume has only the `lost+found` of its file system.
fn has_data(path: &Path) -> Result<bool> {
    Ok(path.try_exists()?
        && path.read_dir()?.any(|entry| !entry.is_ok_and(|entry| entry.file_name() == "lost+found")))
}

/// Resumes an interrupted run. No validator of the host starts before the end, so none has voted.
fn initialize_validators(
    network: &Arc<Network>,
    directory: &HostDirectory,
    validators: &[ValidatorId],
    format: FormatArguments,
) -> Result<()> {
    let marker = Marker::for_initialization(&directory.0);
    for path in validators.iter().map(|id| directory.get_data_directory(*id)) {
        ensure!(
            marker.exists()? || !has_data(&path)?,
            "{} is not empty; --initialize is for a first start only",
            path.display()
        );
    }
    marker.create("`mojave host --initialize` has not finished")?;
    // An unwritable output fails the command, but does not interrupt the initialization.
    let mut output_result = Ok(());
    for id in validators {
        let genesis_store = directory.get_genesis_store(id.shard);
        repair_genesis_store(network, id.shard, &genesis_store)?;
        initialize_missing_data_directory(network, *id, &directory.get_data_directory(*id), &genesis_store)?;
        if !format.json {
            output_result = output_result.and(print_result(format!("initialized validator {id}")));
        }
    }
    marker.remove()?;
    if format.json {
        let ids: Vec<_> = validators.iter().map(ToString::to_string).collect();
        return format.print("", serde_json::json!({ "validators": ids }));
    }
    output_result
}

fn build_command(
    arguments: &Arguments,
    directory: &HostDirectory,
    id: ValidatorId,
    ordinal: usize,
) -> Result<Command> {
    let mut command = create_own_command()?;
    command.args(["validator", "--stop-at-eof"]).args(arguments.settings.to_arguments());
    command.arg("--genesis").arg(directory.get_genesis_path());
    command.arg("--key").arg(directory.get_key_path(id));
    command.arg("--data-directory").arg(directory.get_data_directory(id));
    command.arg("--genesis-store").arg(directory.get_genesis_store(id.shard));
    if let Some(first_address) = arguments.metrics_listen {
        let port = u16::try_from(usize::from(first_address.port()) + ordinal)
            .with_context(|| format!("--metrics-listen {first_address} leaves no port for validator {id}"))?;
        command.arg(format!("--metrics-listen={}", SocketAddr::new(first_address.ip(), port)));
    }
    if let Some(behavior) =
        arguments.behavior.as_ref().filter(|_| Some(id.index.0) < arguments.byzantine_count)
    {
        command.arg(format!("--behavior={behavior}"));
    }
    Ok(command)
}
