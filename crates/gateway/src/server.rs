//! Starts and stops the HTTP server.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use axum::serve::ListenerExt;
use mojave_client::Client;
use mojave_indexer::IndexReader;
use tokio::sync::watch;

use crate::routes::build_router;

/// The most index queries at a time, and so the most database connections.
const MAX_INDEX_QUERIES: usize = 16;
/// The most threads that parse and serialize.
const MAX_WORKER_THREADS: usize = 4;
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
    stop_sender: watch::Sender<bool>,
    thread: Option<JoinHandle<()>>,
}

impl Gateway {
    pub fn start(client: Client, config: GatewayConfig) -> anyhow::Result<Self> {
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
        let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
        let index = config.index.map(Arc::new);
        let router = build_router(client, index.clone(), config.allowed_hosts);
        let (stop_sender, stop_receiver) = watch::channel(false);
        let thread = std::thread::spawn(move || {
            let wait_for_stop =
                |mut receiver: watch::Receiver<bool>| async move { drop(receiver.changed().await) };
            runtime.block_on(async {
                let server = axum::serve(listener, router)
                    .with_graceful_shutdown(wait_for_stop(stop_receiver.clone()));
                let server_task = tokio::spawn(server.into_future());
                wait_for_stop(stop_receiver).await;
                drop(tokio::time::timeout(DRAIN_TIMEOUT, server_task).await);
            });
            // A PostgreSQL connection blocks when it is dropped, which is not allowed inside the runtime.
            drop(runtime);
            drop(index);
        });
        Ok(Self { address, stop_sender, thread: Some(thread) })
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.stop_sender.send_replace(true);
        drop(self.thread.take().map(JoinHandle::join));
    }
}
