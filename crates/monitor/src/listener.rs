//! A small HTTP server for a process that has none of its own.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::task::JoinHandle;

/// Beyond it, the oldest connection is closed, so idle ones neither use up the descriptors nor block a scrape.
pub const MAX_MONITOR_CONNECTIONS: usize = 32;
/// The time for the head of each request, including the wait for it on an idle connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// Serves `router` on a thread of its own until the process ends, and returns the bound address.
pub fn start_listener(address: SocketAddr, router: Router) -> Result<SocketAddr> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind(address));
    let listener = listener.with_context(|| format!("cannot listen on {address} for metrics"))?;
    let address = listener.local_addr()?;
    let serve = move || runtime.block_on(serve_connections(listener, router));
    std::thread::Builder::new().name("monitor".to_owned()).spawn(serve)?;
    Ok(address)
}

async fn serve_connections(mut listener: tokio::net::TcpListener, router: Router) {
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(REQUEST_TIMEOUT).max_buf_size(MAX_REQUEST_BYTES);
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        // Unlike tokio's, this method waits and retries after an error.
        let (stream, _) = axum::serve::Listener::accept(&mut listener).await;
        connections.retain(|connection| !connection.is_finished());
        let is_full = connections.len() >= MAX_MONITOR_CONNECTIONS;
        if let Some(oldest) = connections.pop_front_if(|_| is_full) {
            oldest.abort();
            // Its socket is closed when the task has ended.
            oldest.await.ok();
        }
        let service = TowerToHyperService::new(router.clone());
        connections.push_back(tokio::spawn(builder.serve_connection(TokioIo::new(stream), service)));
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use axum::routing::get;

    use super::*;

    #[test]
    fn idle_connections_are_closed_and_do_not_block_a_request() {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        runtime.spawn(serve_connections(listener, Router::new().route("/health", get(async || "ok\n"))));
        let mut streams = VecDeque::new();
        for _ in 0..520 {
            streams.push_back(TcpStream::connect(address).unwrap());
            if streams.len() > MAX_MONITOR_CONNECTIONS {
                let mut oldest = streams.pop_front().unwrap();
                oldest.set_read_timeout(Some(REQUEST_TIMEOUT / 2)).unwrap();
                assert_eq!(oldest.read(&mut [0]).unwrap(), 0);
            }
        }
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").unwrap();
        assert!(std::io::read_to_string(stream).unwrap().starts_with("HTTP/1.0 200"));
    }
}
