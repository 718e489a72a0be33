//! Starts and stops the HTTP server.

use std::net::TcpListener;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, ensure};
use hyper_util::server::graceful::GracefulShutdown;
use mojave_client::Client;
use mojave_indexer::IndexReader;
use mojave_types::Network;
use rustix::process::{Resource, getrlimit};
use tokio::sync::oneshot;

use crate::access::{AccessPolicy, Authentication};
use crate::connections::{ConnectionLimits, accept_connections, bind_listener};
use crate::guard::Guard;
use crate::overview::Monitor;
use crate::readiness::{Role, build_monitor_routes};
use crate::routes::build_router;
use crate::services::{BUSY_CLIENT_COUNT, LIGHT_CLIENT_COUNT, Services};
use crate::tls::TlsIdentity;

pub const CLIENT_COUNT: usize = LIGHT_CLIENT_COUNT + BUSY_CLIENT_COUNT;
pub const DEFAULT_MAX_INDEX_LAG: Duration = Duration::from_secs(10);
/// The most threads that parse and serialize.
const MAX_WORKER_THREADS: usize = 8;
/// The descriptors kept for pollers, files and database connections.
const RESERVED_DESCRIPTOR_COUNT: usize = 128;
/// How long calls in progress may take after a stop.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct GatewayConfig {
    pub role: Role,
    /// `host:port`. Port 0 selects a free one.
    pub listen_address: String,
    /// The names accepted in the `Host` header, besides `localhost` and IP addresses.
    pub allowed_hosts: Vec<String>,
    pub authentication: Authentication,
    /// With it, the gateway serves only HTTPS.
    pub tls_identity: Option<TlsIdentity>,
    /// Without it, the history routes answer `index_not_configured`.
    pub index: Option<IndexReader>,
    /// History is `unavailable` while the index lacks a block that is older than this.
    pub max_index_lag: Duration,
    pub limits: ConnectionLimits,
    /// Each thread that serves calls runs it whenever it wakes.
    pub prepare_worker: fn(),
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            role: Role::default(),
            listen_address: "127.0.0.1:0".to_owned(),
            allowed_hosts: Vec::new(),
            authentication: Authentication::default(),
            tls_identity: None,
            index: None,
            max_index_lag: DEFAULT_MAX_INDEX_LAG,
            limits: ConnectionLimits::default(),
            prepare_worker: || {},
        }
    }
}

/// A running server. Dropping it stops the server.
pub struct Gateway {
    url: String,
    /// A successor accepts from it too. It closes before the drain, so that new connections are refused.
    listener: Option<TcpListener>,
    /// Dropping it ends the accept loop.
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

/// Returns the descriptors that callers may use without taking those of the connections to validators.
fn count_spare_descriptors(network: &Network) -> usize {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let reserved_count = RESERVED_DESCRIPTOR_COUNT + (CLIENT_COUNT + 1) * network.validators().count();
    limit.saturating_sub(reserved_count).max(limit / 8)
}

impl Gateway {
    /// Calls `connect_client` [`CLIENT_COUNT`] times, and once more for monitoring.
    pub fn start(
        connect_client: impl Fn() -> anyhow::Result<Client>,
        config: GatewayConfig,
    ) -> anyhow::Result<Self> {
        let listener = bind_listener(&config.listen_address)
            .with_context(|| format!("cannot listen on {}", config.listen_address))?;
        Self::serve_listener(listener, connect_client, config)
    }

    /// Starts another server on the same socket, so that dropping this one refuses no connection.
    pub fn start_successor(
        &self,
        connect_client: impl Fn() -> anyhow::Result<Client>,
        config: GatewayConfig,
    ) -> anyhow::Result<Self> {
        let listener = self.listener.as_ref().context("the gateway has stopped")?;
        Self::serve_listener(listener.try_clone()?, connect_client, config)
    }

    fn serve_listener(
        listener: TcpListener,
        connect_client: impl Fn() -> anyhow::Result<Client>,
        config: GatewayConfig,
    ) -> anyhow::Result<Self> {
        let GatewayConfig {
            role,
            listen_address,
            allowed_hosts,
            authentication,
            tls_identity,
            index,
            max_index_lag,
            mut limits,
            prepare_worker,
        } = config;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS))
            .thread_name("gateway")
            .on_thread_unpark(prepare_worker)
            .enable_all()
            .build()?;
        let acceptor =
            runtime.block_on(async { tokio::net::TcpListener::from_std(listener.try_clone()?) })?;
        let address = listener.local_addr()?;
        ensure!(
            address.ip().to_canonical().is_loopback()
                || !matches!(authentication, Authentication::LoopbackOnly),
            "{listen_address} is not a loopback address, so the gateway needs a token; set MOJAVE_GATEWAY_TOKEN, for \
             example to the output of `openssl rand -hex 32`"
        );
        let tls_acceptor = tls_identity.map(TlsIdentity::into_acceptor).transpose()?;
        let has_tls = tls_acceptor.is_some();
        let clients: Vec<_> = (0..CLIENT_COUNT).map(|_| connect_client()).collect::<anyhow::Result<_>>()?;
        let network = clients[0].network().clone();
        limits.max_connections = limits.max_connections.min(count_spare_descriptors(&network));
        let monitor = Monitor::start(runtime.handle(), connect_client()?, clients.clone());
        let services =
            Arc::new(Services::new(clients, monitor, index, max_index_lag, limits.max_connections));
        let monitor_routes = build_monitor_routes(services.clone(), role, authentication.clone());
        let guard = Guard::new(
            network.id,
            AccessPolicy { allowed_hosts, authentication, has_tls },
            services.call_counts.clone(),
            services.monitor.traffic.clone(),
            limits,
            build_router(services, monitor_routes),
        );
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            runtime.block_on(async {
                let shutdown = GracefulShutdown::new();
                tokio::select! {
                    () = accept_connections(acceptor, guard, tls_acceptor, limits, &shutdown) => {}
                    _ = stop_receiver => {}
                }
                drop(tokio::time::timeout(DRAIN_TIMEOUT, shutdown.shutdown()).await);
            });
            // An index query may be waiting for its database.
            runtime.shutdown_background();
        });
        let url = format!("{}://{address}", if has_tls { "https" } else { "http" });
        Ok(Self { url, listener: Some(listener), stop_sender: Some(stop_sender), thread: Some(thread) })
    }

    pub fn get_url(&self) -> String {
        self.url.clone()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        (self.listener, self.stop_sender) = (None, None);
        drop(self.thread.take().map(JoinHandle::join));
    }
}
