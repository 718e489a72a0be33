//! `mojave indexer`.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_client::Client;
use mojave_gateway::Role;
use mojave_indexer::{ArchivedSource, DatabaseLocation, FollowerOptions, IndexWriter, Indexer};

use super::gateway::ServerArguments;
use crate::session::{load_network, locate_network};

pub const DEFAULT_DATABASE_NAME: &str = "index.sqlite";

/// Follow the certified logs into a database, and serve statements, ticket histories and a change feed
///
/// It serves the whole API of `mojave gateway`. A restart continues where the database ends.
#[derive(clap::Args)]
pub struct Arguments {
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
    /// Continue after blocks that no validator has any more; statements will lack their entries
    #[arg(long)]
    skip_gaps: bool,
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

/// `client` should serve nothing else: its thread verifies every block.
pub fn start_indexer(
    client: Client,
    archive: Option<Archive>,
    database: &DatabaseLocation,
    options: FollowerOptions,
) -> Result<Indexer> {
    let writer =
        IndexWriter::open(database, client.network()).with_context(|| format!("cannot open {database}"))?;
    Ok(match archive {
        Some(archive) => Indexer::start(Arc::new(ArchivedSource::new(archive, client)), writer, options),
        None => Indexer::start(Arc::new(client), writer, options),
    })
}

pub fn run(arguments: Arguments) -> Result<()> {
    let database = arguments.database.locate_database(&arguments.server.network)?;
    let options = FollowerOptions { skip_gaps: arguments.skip_gaps };
    let network = load_network(&arguments.server.network)?;
    let client = Client::connect(network.clone(), arguments.server.build_client_config(&network)?, None)?;
    let archive = arguments.archive.map(|location| Archive::open(&location, network.clone())).transpose()?;
    let mut indexer = start_indexer(client, archive, &database, options)?;
    arguments.server.serve_api(Role::Indexer, network, arguments.listen, Some(database), || {
        Ok(indexer.require_running()?)
    })
}
