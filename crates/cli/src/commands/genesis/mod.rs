//! `mojave genesis`.

mod show;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use mojave_client::KeyFile;
use mojave_node::deployment::{
    ExchangeDirectory, HostDirectory, HostsFile, Placement, assemble_genesis, rederive_test_network,
};
use mojave_node::{load_network, save_genesis};
use mojave_types::Network;
use serde_json::json;

use crate::logging::print_notice;
use crate::standard_output::FormatArguments;

/// Place validators on hosts and write genesis.json.
///
/// The result depends on its inputs alone, so every operator runs it and compares the network id with the others.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    creation: Option<CreationArguments>,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Check a genesis.json, and print its network id, keys, supply, parameters and validators. It contacts no validator
    Show {
        /// The directory with genesis.json, or that file
        #[arg(long, value_name = "DIR", env = "MOJAVE_NETWORK", default_value = "mojave-network")]
        network: PathBuf,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keys").required(true).args(["exchange", "test_network"]))]
struct CreationArguments {
    /// The hosts file.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// The directory in which to write genesis.json.
    #[arg(long)]
    directory: PathBuf,
    /// The exchange directory of a finished ceremony.
    #[arg(long, value_name = "DIRECTORY")]
    exchange: Option<PathBuf>,
    /// Derives all keys, with no ceremony, and writes them too. Anyone can compute them.
    #[arg(long)]
    test_network: bool,
    /// With --test-network, writes the validator keys of this host only.
    #[arg(long, value_name = "NAME", conflicts_with = "exchange")]
    host: Option<String>,
}

pub fn run(Arguments { command, creation, format }: Arguments) -> Result<()> {
    match command {
        Some(Command::Show { network }) => {
            show::print_genesis(&*crate::session::load_network(&network)?, format)
        }
        None => create_genesis(creation.context("pass --hosts and --directory")?, format),
    }
}

fn create_genesis(arguments: CreationArguments, format: FormatArguments) -> Result<()> {
    let file = HostsFile::load(&arguments.hosts)?;
    let placement = Placement::compute(&file)?;
    let directory = HostDirectory(arguments.directory);
    let network = match arguments.exchange {
        Some(path) => {
            let network = assemble_genesis(&file, &placement, &ExchangeDirectory::new(path, &file.name))?;
            merge_existing_genesis(&directory, network)?
        }
        None => write_test_keys(&file, &placement, &directory, arguments.host.as_deref())?,
    };
    save_genesis(directory.get_genesis_path(), &network.genesis)?;

    let (max_per_site, max_faulty) = (placement.max_per_site, network.committee_size.max_faulty());
    if max_per_site > max_faulty {
        print_notice(format_args!(
            "warning: a site has {max_per_site} validators of one committee, but a committee tolerates \
             {max_faulty} faults; the loss of that site stops the shard"
        ));
    }
    let path = directory.get_genesis_path();
    let text = format!("wrote {}\nnetwork id: {}", path.display(), network.id);
    format.print(text, json!({ "file": path.to_string_lossy(), "network": network.id }))
}

/// Returns `network` with the restores of the genesis in `directory`. Addresses may be replaced, since they are not part of
/// the network id. Anything else would orphan the data.
fn merge_existing_genesis(directory: &HostDirectory, mut network: Network) -> Result<Network> {
    let path = directory.get_genesis_path();
    if path.exists() {
        let existing = load_network(&path)?;
        let existing_id = existing.id;
        ensure!(
            existing_id == network.id,
            "{} belongs to network {existing_id}, not {}; use another directory",
            path.display(),
            network.id
        );
        network.genesis.restores = existing.genesis.restores.clone();
        network.genesis.governance = existing.genesis.governance.clone();
    }
    Ok(network)
}

fn write_test_keys(
    file: &HostsFile,
    placement: &Placement,
    directory: &HostDirectory,
    host: Option<&str>,
) -> Result<Network> {
    let host_index = host.map(|name| file.find_host(name)).transpose()?;
    let existing = load_network(directory.get_genesis_path()).ok();
    let test_network =
        rederive_test_network(file, placement, existing.as_ref().map(|network| &network.genesis))?;
    let network = merge_existing_genesis(directory, test_network.network)?;
    let validators = placement.committees.iter().flatten().zip(test_network.validator_keys.iter().flatten());
    for (assignment, keys) in validators {
        let path = directory.get_key_path(assignment.id);
        if host_index.is_none_or(|index| index == assignment.host_index) && !path.exists() {
            keys.save(path)?;
        }
    }
    let key_directory = directory.0.join("keys");
    std::fs::create_dir_all(&key_directory)?;
    for (name, account, secret_key) in test_network.role_keys {
        let path = key_directory.join(format!("{name}.key"));
        if !path.exists() {
            KeyFile { account, secret_key }.save(path)?;
        }
    }
    Ok(network)
}
