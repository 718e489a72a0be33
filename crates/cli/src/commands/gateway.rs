//! `mojave gateway`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_client::{Client, ClientConfig};
use mojave_gateway::{CLIENT_COUNT, Gateway, GatewayConfig};
use mojave_indexer::{DatabaseLocation, IndexReader};
use mojave_testbed::{Interrupt, LocalNetwork};
use mojave_types::Network;

use crate::credential::CredentialArguments;
use crate::session::{load_network, locate_network};

pub const ANY_LOOPBACK_PORT: &str = "127.0.0.1:0";
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// The most unresolved requests and reads. Further ones get `overloaded`.
const MAX_CALLS_IN_FLIGHT: usize = 200_000;

/// Serve the HTTP API and the dashboard until Ctrl-C
///
/// The gateway holds no keys. It has no TLS or login: to expose it, put a reverse proxy in front of it.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    server: ServerArguments,
    /// The address to listen on; port 0 selects a free one
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8640")]
    listen: String,
    /// Also serve history from the SQLite file or postgresql:// URL that `mojave indexer` fills
    #[arg(long, value_name = "FILE|URL", env = "MOJAVE_DATABASE", hide_env_values = true)]
    database: Option<String>,
}

#[derive(clap::Args)]
pub struct ServerArguments {
    /// The network directory, of which only genesis.json and the credential are read
    #[arg(long, value_name = "DIR", env = "MOJAVE_NETWORK", default_value = "mojave-network")]
    pub network: PathBuf,
    #[command(flatten)]
    credential: CredentialArguments,
    /// Accept this name in the Host header, besides localhost and IP addresses; may be repeated
    #[arg(long, value_name = "NAME")]
    allowed_host: Vec<String>,
}

impl ServerArguments {
    pub fn build_client_config(&self, network: &Network) -> Result<ClientConfig> {
        let credential = self.credential.load_credential(network, locate_network(&self.network).0)?;
        Ok(ClientConfig { credential, ..ClientConfig::default() })
    }

    /// Serves until Ctrl-C, or until `check_health` fails.
    pub fn serve_api(
        self,
        network: Arc<Network>,
        listen_address: String,
        database: Option<DatabaseLocation>,
        mut check_health: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        crate::logging::configure_logging().with_ansi(false).init();
        mojave_testbed::raise_file_limit();
        let interrupt = Interrupt::install()?;
        let index = database.map(|database| open_index(database, &network)).transpose()?;
        let config = ClientConfig {
            max_in_flight: MAX_CALLS_IN_FLIGHT / CLIENT_COUNT,
            ..self.build_client_config(&network)?
        };
        let connect_client = || Ok(Client::connect(network.clone(), config.clone(), None)?);
        let gateway = Gateway::start(
            connect_client,
            GatewayConfig { listen_address, allowed_hosts: self.allowed_host, index },
        )?;
        println!("id        {}", network.id);
        println!("gateway   {}", gateway.get_url());
        while !interrupt.is_set() {
            check_health()?;
            std::thread::sleep(WATCH_INTERVAL);
        }
        Ok(())
    }
}

fn open_index(database: DatabaseLocation, network: &Network) -> Result<IndexReader> {
    IndexReader::open(database.clone(), network).with_context(|| format!("cannot read {database}"))
}

pub fn start_local_gateway(
    local: &LocalNetwork,
    listen_address: &str,
    database: Option<DatabaseLocation>,
) -> Result<Gateway> {
    let index = database.map(|database| open_index(database, local.get_network())).transpose()?;
    let config =
        GatewayConfig { listen_address: listen_address.to_owned(), allowed_hosts: Vec::new(), index };
    Gateway::start(|| local.connect_client(), config)
}

pub fn run(arguments: Arguments) -> Result<()> {
    // Parsed here, since clap would print an invalid URL together with its password.
    let database = arguments.database.as_deref().map(str::parse).transpose()?;
    let network = load_network(&arguments.server.network)?;
    arguments.server.serve_api(network, arguments.listen, database, || Ok(()))
}
