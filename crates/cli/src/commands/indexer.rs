//! `mojave indexer`.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_client::Client;
use mojave_gateway::Role;
use mojave_indexer::{
    ArchivedSource, BlockSource, DEFAULT_PARTITION_ENTRY_COUNT, DatabaseLocation, IndexWriter, Indexer,
    create_backup, restore_backup,
};
use mojave_types::Network;

use super::gateway::ServerArguments;
use crate::session::{load_network, locate_network};
use crate::standard_output::FormatArguments;

pub const DEFAULT_DATABASE_NAME: &str = "index.sqlite";

/// Follow the certified logs into a database, and serve statements, ticket histories and a change feed
///
/// It serves the whole API of `mojave gateway`. A restart continues where the database ends.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    server: ServerArguments,
    /// The address to listen on; port 0 selects a free one
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8641")]
    listen: String,
    #[command(flatten)]
    database: DatabaseArgument,
    /// Read old blocks straight from this archive, a directory or s3://BUCKET/PREFIX, instead of through validators
    #[arg(long, value_name = "DIR|URL", env = "MOJAVE_ARCHIVE")]
    archive: Option<ArchiveLocation>,
    /// Delete older entries, and keep the balances at the first remaining one [default: keep all]
    #[arg(long, value_name = "DAYS", env = "MOJAVE_INDEX_RETENTION_DAYS", value_parser = parse_retention)]
    retention_days: Option<Duration>,
    /// The entries in each new partition of a PostgreSQL index
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_PARTITION_ENTRY_COUNT, value_parser = clap::value_parser!(u64).range(1..))]
    partition_entry_count: u64,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Copy a SQLite index to a new file, also while its indexer runs
    Backup(BackupArguments),
    /// Replace or create a SQLite index from a backup. Stop its indexer first; gateways may keep running
    Restore(BackupArguments),
}

#[derive(clap::Args)]
struct BackupArguments {
    /// The backup
    file: PathBuf,
    /// The network directory, of which only genesis.json is read
    #[arg(long, value_name = "DIR", env = "MOJAVE_NETWORK", default_value = "mojave-network")]
    network: PathBuf,
    #[command(flatten)]
    database: DatabaseArgument,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct DatabaseArgument {
    /// The index: a SQLite file or a postgresql:// URL [default: index.sqlite in the network directory]
    #[arg(long, value_name = "FILE|URL", env = "MOJAVE_DATABASE", hide_env_values = true)]
    database: Option<String>,
}

impl DatabaseArgument {
    pub fn locate_database(&self, network_path: &Path) -> Result<DatabaseLocation> {
        Ok(match &self.database {
            Some(text) => text.parse()?,
            None => DatabaseLocation::Sqlite(locate_network(network_path).0.join(DEFAULT_DATABASE_NAME)),
        })
    }
}

fn parse_retention(text: &str) -> Result<Duration> {
    let retention = Duration::try_from_secs_f64(text.parse::<f64>()? * 86_400.0).ok();
    retention.filter(|retention| retention.as_secs() > 0).context("expected a positive number of days")
}

/// `client` should serve nothing else: its thread verifies every block.
pub fn start_indexer(
    client: Client,
    archive: Option<Archive>,
    database: &DatabaseLocation,
    configure: impl FnOnce(&mut IndexWriter),
) -> Result<Indexer> {
    let mut writer =
        IndexWriter::open(database, client.network()).with_context(|| format!("cannot open {database}"))?;
    configure(&mut writer);
    for shard in writer.list_incomplete_retired_shards(client.network()).iter().filter(|_| archive.is_none())
    {
        // The log is not set up yet.
        crate::logging::print_notice(format_args!(
            "the index lacks blocks of retired shard {shard}; if its validators have stopped, pass --archive"
        ));
    }
    Ok(Indexer::start(build_source(client, archive), writer))
}

/// Makes a running indexer continue with the shards of `client`.
pub fn follow_shards(indexer: &Indexer, client: Client, archive: Option<Archive>) {
    let network = client.network().clone();
    indexer.replace_source(build_source(client, archive), &network);
}

fn build_source(client: Client, archive: Option<Archive>) -> Arc<dyn BlockSource> {
    match archive {
        Some(archive) => Arc::new(ArchivedSource::new(archive, client)),
        None => Arc::new(client),
    }
}

fn run_command(command: &Command) -> Result<()> {
    let (Command::Backup(arguments) | Command::Restore(arguments)) = command;
    let (database, file) = (arguments.database.locate_database(&arguments.network)?, &arguments.file);
    let network = load_network(&arguments.network)?;
    let (result, direction) = match command {
        Command::Backup(_) => {
            (create_backup(&database, &network, file), format!("{database} to {}", file.display()))
        }
        Command::Restore(_) => {
            (restore_backup(&database, &network, file), format!("{} to {database}", file.display()))
        }
    };
    let entry_count = result.with_context(|| format!("cannot copy {direction}"))?;
    let text = format!("copied {entry_count} entries from {direction}");
    arguments.format.print(text, serde_json::json!({"entry_count": entry_count}))
}

pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(command) = &arguments.command {
        return run_command(command);
    }
    let database = arguments.database.locate_database(&arguments.server.network)?;
    let service = arguments.server.connect_network()?;
    let mut indexed_network = service.network.clone();
    let config = arguments.server.build_client_config(&indexed_network)?;
    let open_sources = |network: &Arc<Network>| {
        let archive = arguments.archive.as_ref().map(|location| Archive::open(location, network.clone()));
        anyhow::Ok((Client::connect(network.clone(), config.clone(), None)?, archive.transpose()?))
    };
    let (client, archive) = open_sources(&indexed_network)?;
    let mut indexer = start_indexer(client, archive, &database, |writer| {
        writer.set_retention(arguments.retention_days);
        writer.set_partition_entry_count(
            NonZeroU64::new(arguments.partition_entry_count).unwrap_or(NonZeroU64::MIN),
        );
    })?;
    arguments.server.serve_api(Role::Indexer, service, arguments.listen, Some(database), |network| {
        if !Arc::ptr_eq(network, &indexed_network) {
            let (client, archive) = open_sources(network)?;
            follow_shards(&indexer, client, archive);
            indexed_network = network.clone();
        }
        Ok(indexer.require_running()?)
    })
}
