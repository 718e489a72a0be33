//! `mojave gateway`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mojave_client::{Client, ClientConfig};
use mojave_gateway::{
    Authentication, CLIENT_COUNT, DEFAULT_MAX_INDEX_LAG, Gateway, GatewayConfig, MAX_TIMEOUT_MS, Role,
    TlsFiles, TokenFile, TokenSet,
};
use mojave_indexer::{DatabaseLocation, IndexError, IndexReader};
use mojave_network::LinkEmulation;
use mojave_node::Interrupt;
use mojave_types::Network;

use crate::credential::CredentialArguments;
use crate::environment::TOKEN_VARIABLE;
use crate::governance::ServiceNetwork;
use crate::session::{load_network, locate_network};
use crate::standard_output::print_progress;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// The most unresolved requests and reads. Further ones get `overloaded`.
const MAX_CALLS_IN_FLIGHT: usize = 200_000;

/// Serve the HTTP API and the dashboard until Ctrl-C
///
/// The gateway holds no account keys. Off loopback it needs a token, from MOJAVE_GATEWAY_TOKEN or --token-file. It
/// serves HTTP/1.1 and HTTP/2 on one port, with TLS if it has --tls-certificate.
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
    /// Require one of the tokens in this file, one per line; an edit applies at once [default: MOJAVE_GATEWAY_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Accept calls without a token; whoever can connect then reads every account. With --token-file, a wrong token is
    /// still refused, and /metrics counts the calls without one
    #[arg(long)]
    allow_anonymous: bool,
    /// Serve HTTPS with the PEM certificate chain in this file; a renewal applies at once
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The PEM private key of --tls-certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Answer history queries with `unavailable` while the index is further behind the ledger
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_MAX_INDEX_LAG.as_secs(),
        value_parser = clap::value_parser!(u64).range(1..))]
    max_index_lag_s: u64,
    /// Delay what is sent to validators: round trip in ms, jitter in ms, loss in percent. Test networks only
    #[arg(long, value_name = "RTT,JITTER,LOSS")]
    emulate_link: Option<LinkEmulation>,
}

impl ServerArguments {
    pub fn build_client_config(&self, network: &Network) -> Result<ClientConfig> {
        let credential = self.credential.load_credential(network, locate_network(&self.network).0)?;
        Ok(ClientConfig { credential, timeout: MAX_TIMEOUT_MS * 1000, ..ClientConfig::default() })
    }

    pub fn connect_network(&self) -> Result<ServiceNetwork> {
        let (network, directory) = (load_network(&self.network)?, locate_network(&self.network).0);
        let credential = self.credential.read_credential(&network, directory)?;
        let config = ClientConfig { credential, timeout: MAX_TIMEOUT_MS * 1000, ..ClientConfig::default() };
        ServiceNetwork::connect(network, Some(directory), config, self.emulate_link)
    }

    /// Serves until Ctrl-C, or until `check_health` fails. That function gets the network with the current shards.
    ///
    /// When the shards change, a new server takes over the socket, the TLS certificate and the tokens, and reads no file.
    pub fn serve_api(
        self,
        role: Role,
        mut service: ServiceNetwork,
        listen_address: String,
        database: Option<DatabaseLocation>,
        mut check_health: impl FnMut(&Arc<Network>) -> Result<()>,
    ) -> Result<()> {
        crate::logging::configure_logging().with_ansi(false).init();
        mojave_node::raise_file_limit();
        let (network, interrupt) = (&service.network.clone(), Interrupt::install()?);
        let index = database.clone().map(|database| open_index(database, network)).transpose()?;
        let config = ClientConfig {
            max_in_flight: MAX_CALLS_IN_FLIGHT / CLIENT_COUNT,
            ..self.build_client_config(network)?
        };
        let connect_client = |network: &Arc<Network>| {
            anyhow::Ok(Client::connect(network.clone(), config.clone(), self.emulate_link)?)
        };
        let token_file = self.token_file.map(TokenFile::open).transpose()?;
        let authentication = match load_authentication(token_file.as_ref())? {
            Authentication::LoopbackOnly if self.allow_anonymous => Authentication::Anonymous,
            Authentication::Tokens(tokens) if self.allow_anonymous && token_file.is_some() => {
                Authentication::OptionalTokens(tokens)
            }
            authentication => authentication,
        };
        let tls_paths = self.tls_certificate.zip(self.tls_key);
        let tls_files = tls_paths.map(|(certificate, key)| TlsFiles::open(certificate, key)).transpose()?;
        let mut gateway_config = GatewayConfig {
            role,
            listen_address,
            allowed_hosts: self.allowed_host,
            authentication,
            tls_identity: tls_files.as_ref().map(TlsFiles::get_identity),
            index,
            max_index_lag: Duration::from_secs(self.max_index_lag_s),
            prepare_worker: crate::allocator::enable_thread_cache,
            ..GatewayConfig::default()
        };
        let mut gateway = Gateway::start(|| connect_client(network), gateway_config.clone())?;
        let mut reload_tokens = token_file.map(TokenFile::into_reloader).transpose()?;
        let mut reload_certificate = tls_files.map(TlsFiles::into_reloader).transpose()?;
        print_progress(format!("id        {}\ngateway   {}", network.id, gateway.get_url()));
        while !interrupt.is_set() {
            if let Some(network) = service.network.find_grown_network() {
                service.network = network;
                let network = &service.network;
                gateway_config.index = database.clone().map(|database| IndexReader::new(database, network));
                gateway = gateway.start_successor(|| connect_client(network), gateway_config.clone())?;
                tracing::info!("serving the current shards, since the ledger has added or retired one");
            }
            check_health(&service.network)?;
            reload_tokens.iter_mut().for_each(|reload| reload());
            reload_certificate.iter_mut().for_each(|reload| reload());
            std::thread::sleep(WATCH_INTERVAL);
        }
        Ok(())
    }
}

pub fn load_authentication(token_file: Option<&TokenFile>) -> Result<Authentication> {
    if let Some(file) = token_file {
        return Ok(Authentication::Tokens(file.get_tokens()));
    }
    let Some(text) = std::env::var_os(TOKEN_VARIABLE) else { return Ok(Authentication::LoopbackOnly) };
    let tokens = TokenSet::default();
    tokens.replace_tokens(&text.to_string_lossy()).with_context(|| format!("cannot use {TOKEN_VARIABLE}"))?;
    ensure!(!tokens.is_empty(), "{TOKEN_VARIABLE} is set, but has no token");
    Ok(Authentication::Tokens(tokens))
}

/// Only a database that is known to be the wrong one is an error, since payments must not depend on the index.
pub fn open_index(database: DatabaseLocation, network: &Network) -> Result<IndexReader> {
    let index = IndexReader::new(database.clone(), network);
    match index.get_status() {
        Ok(_) => {}
        Err(error @ (IndexError::WrongNetwork { .. } | IndexError::WrongFormat(_))) => {
            return Err(error).with_context(|| format!("cannot read {database}"));
        }
        Err(error) => {
            tracing::warn!(%error, "cannot read {database}; history is unavailable until that succeeds")
        }
    }
    Ok(index)
}

pub fn run(arguments: Arguments) -> Result<()> {
    // Parsed here, since clap would print an invalid URL together with its password.
    let database = arguments.database.as_deref().map(str::parse).transpose()?;
    let service = arguments.server.connect_network()?;
    arguments.server.serve_api(Role::Gateway, service, arguments.listen, database, |_| Ok(()))
}
