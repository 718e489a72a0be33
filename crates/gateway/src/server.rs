//! Starts and stops the HTTP server.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use mojave_client::Client;
use mojave_indexer::IndexReader;
use tokio::sync::{Semaphore, oneshot};

use crate::routes::build_router;

/// Batches take turns on this many clients. A block's results arrive all at once, and each client verifies its share
/// on its own thread (`journal/gateway-latency.md`).
pub const CLIENT_COUNT: usize = 4;
/// The most index queries at a time, and so the most database connections.
const MAX_INDEX_QUERIES: usize = 16;
/// The most threads that parse and serialize.
const MAX_WORKER_THREADS: usize = 8;
/// Further connections wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 8192;
/// The buffer of one connection, and so the longest head of a call.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// A connection is closed if the head of its next call takes longer to arrive.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// How long calls in progress may take after a stop.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

pub struct GatewayConfig {
    /// `host:port`. Port 0 selects a free one.
    pub listen_address: String,
    /// The names accepted in the `Host` header, besides `localhost` and IP addresses.
    pub allowed_hosts: Vec<String>,
    /// Without it, the history routes answer `index_not_configured`.
    pub index: Option<IndexReader>,
}

/// A running server. Dropping it stops the server.
pub struct Gateway {
    address: SocketAddr,
    /// Dropping it ends the accept loop.
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

async fn accept_connections(
    mut listener: tokio::net::TcpListener,
    router: Router,
    connections: Arc<GracefulShutdown>,
) {
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        // Unlike tokio's, this method waits and retries after an error.
        let (stream, _) = axum::serve::Listener::accept(&mut listener).await;
        drop(stream.set_nodelay(true));
        let service = TowerToHyperService::new(router.clone());
        let connection = connections.watch(builder.serve_connection(TokioIo::new(stream), service));
        tokio::spawn(async move { drop((connection.await, slot)) });
    }
}

impl Gateway {
    /// Calls `connect_client` [`CLIENT_COUNT`] times.
    pub fn start(
        connect_client: impl Fn() -> anyhow::Result<Client>,
        config: GatewayConfig,
    ) -> anyhow::Result<Self> {
        let clients = (0..CLIENT_COUNT).map(|_| connect_client()).collect::<anyhow::Result<_>>()?;
        let listener = TcpListener::bind(&config.listen_address)
            .with_context(|| format!("cannot listen on {}", config.listen_address))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS))
            .max_blocking_threads(MAX_INDEX_QUERIES)
            .thread_name("gateway")
            .enable_all()
            .build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let index = config.index.map(Arc::new);
        let router = build_router(clients, index.clone(), config.allowed_hosts);
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            let connections = Arc::new(GracefulShutdown::new());
            let accept_task = runtime.spawn(accept_connections(listener, router, connections.clone()));
            runtime.block_on(async {
                drop(stop_receiver.await);
                accept_task.abort();
                drop(accept_task.await);
                if let Some(connections) = Arc::into_inner(connections) {
                    drop(tokio::time::timeout(DRAIN_TIMEOUT, connections.shutdown()).await);
                }
            });
            // A PostgreSQL connection blocks when it is dropped, which is not allowed inside the runtime.
            drop(runtime);
            drop(index);
        });
        Ok(Self { address, stop_sender: Some(stop_sender), thread: Some(thread) })
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.stop_sender = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}
