//! The optional HTTP listener for `/health`, `/ready` and `/metrics`.
//!
//! It runs on its own thread and asks the protocol thread for a sample per request, so it costs nothing between
//! requests, and an answer proves that the protocol thread is running.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use mojave_network::Waker;
use mojave_types::ValidatorId;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use super::metrics::{Sample, encode_metrics};

/// Beyond it, the oldest connection is closed, so idle ones neither use up the descriptors nor block a scrape.
pub(super) const MAX_MONITOR_CONNECTIONS: usize = 32;
/// The time for the head of each request, including the wait for it on an idle connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PENDING_REQUESTS: usize = 16;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The protocol thread's side of the listener.
pub(super) struct Monitor(mpsc::Receiver<oneshot::Sender<Sample>>);

#[derive(Clone)]
struct Sampler {
    id: ValidatorId,
    requests: mpsc::Sender<oneshot::Sender<Sample>>,
    waker: Waker,
}

type Failure = (StatusCode, &'static str);

impl Monitor {
    pub fn start(address: SocketAddr, id: ValidatorId, waker: Waker) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(tokio::net::TcpListener::bind(address));
        let listener = listener.with_context(|| format!("cannot listen on {address} for metrics"))?;
        let (requests, receiver) = mpsc::channel(MAX_PENDING_REQUESTS);
        let router = Router::new()
            .route("/health", get(get_health))
            .route("/ready", get(get_readiness))
            .route("/metrics", get(get_metrics))
            .with_state(Sampler { id, requests, waker });
        let serve = move || runtime.block_on(serve_connections(listener, router));
        std::thread::Builder::new().name("monitor".to_owned()).spawn(serve)?;
        Ok(Self(receiver))
    }

    pub fn answer_requests(&mut self, mut take_sample: impl FnMut() -> Sample) {
        let mut sample = None;
        for _ in 0..MAX_PENDING_REQUESTS {
            let Ok(reply) = self.0.try_recv() else { return };
            // The HTTP request may have timed out.
            reply.send(sample.get_or_insert_with(&mut take_sample).clone()).ok();
        }
    }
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

impl Sampler {
    async fn take_sample(&self) -> Result<Sample, Failure> {
        let request = async {
            let (reply, receiver) = oneshot::channel();
            self.requests.send(reply).await.ok()?;
            self.waker.wake();
            receiver.await.ok()
        };
        let sample = tokio::time::timeout(SAMPLE_TIMEOUT, request).await.ok().flatten();
        sample.ok_or((StatusCode::SERVICE_UNAVAILABLE, "the protocol thread does not answer\n"))
    }
}

async fn get_health(State(sampler): State<Sampler>) -> Result<&'static str, Failure> {
    sampler.take_sample().await.map(|_| "ok\n")
}

async fn get_readiness(State(sampler): State<Sampler>) -> Result<&'static str, Failure> {
    let is_ready = sampler.take_sample().await?.status.is_ready;
    is_ready
        .then_some("ready\n")
        .ok_or((StatusCode::SERVICE_UNAVAILABLE, "recovering, catching up or out of disk space\n"))
}

async fn get_metrics(State(sampler): State<Sampler>) -> Result<impl IntoResponse, Failure> {
    let sample = sampler.take_sample().await?;
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], encode_metrics(sampler.id, sample)))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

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
