//! `mojave gateway`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_client::{Client, ClientConfig};
use mojave_gateway::{Gateway, GatewayConfig};
use mojave_indexer::{DatabaseLocation, IndexReader};
use mojave_testbed::Interrupt;

use crate::session::load_network;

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
    /// The network directory, of which only genesis.json is read
    #[arg(long, value_name = "DIR", env = "MOJAVE_NETWORK", default_value = "mojave-network")]
    pub network: PathBuf,
    /// Accept this name in the Host header, besides localhost and IP addresses; may be repeated
    #[arg(long, value_name = "NAME")]
    allowed_host: Vec<String>,
}

impl ServerArguments {
    pub fn connect_client(&self) -> Result<Client> {
        let network = load_network(&self.network)?;
        let config = ClientConfig { max_in_flight: MAX_CALLS_IN_FLIGHT, ..ClientConfig::default() };
        Ok(Client::connect(network, config, None)?)
    }

    /// Serves until Ctrl-C, or until `check_health` fails.
    pub fn serve_api(
        self,
        listen_address: &str,
        database: Option<DatabaseLocation>,
        mut check_health: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
        mojave_testbed::raise_file_limit();
        let interrupt = Interrupt::install()?;
        let client = self.connect_client()?;
        let network_id = client.network().id;
        let gateway = start_gateway(client, listen_address, self.allowed_host, database)?;
        println!("id        {network_id}");
        println!("gateway   {}", gateway.get_url());
        while !interrupt.is_set() {
            check_health()?;
            std::thread::sleep(WATCH_INTERVAL);
        }
        Ok(())
    }
}

pub fn start_gateway(
    client: Client,
    listen_address: &str,
    allowed_hosts: Vec<String>,
    database: Option<DatabaseLocation>,
) -> Result<Gateway> {
    let open_index = |location: DatabaseLocation| {
        IndexReader::open(location.clone(), client.network())
            .with_context(|| format!("cannot read {location}"))
    };
    let index = database.map(open_index).transpose()?;
    Gateway::start(client, GatewayConfig { listen_address: listen_address.to_owned(), allowed_hosts, index })
}

pub fn run(arguments: Arguments) -> Result<()> {
    // Parsed here, since clap would print an invalid URL together with its password.
    let database = arguments.database.as_deref().map(str::parse).transpose()?;
    arguments.server.serve_api(&arguments.listen, database, || Ok(()))
}
