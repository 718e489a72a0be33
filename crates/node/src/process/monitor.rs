//! The optional HTTP listener for `/health`, `/ready` and `/metrics`.
//!
//! It runs on its own thread and asks the protocol thread for a sample per request, so it costs nothing between
//! requests, and an answer proves that the protocol thread is running.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use mojave_monitor::{METRICS_CONTENT_TYPE, get_start_time_s, start_listener};
use mojave_network::Waker;
use mojave_types::ValidatorId;
use tokio::sync::{mpsc, oneshot};

use super::metrics::{Sample, encode_metrics};

const SAMPLE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PENDING_REQUESTS: usize = 16;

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
        get_start_time_s();
        let (requests, receiver) = mpsc::channel(MAX_PENDING_REQUESTS);
        let router = Router::new()
            .route("/health", get(get_health))
            .route("/ready", get(get_readiness))
            .route("/metrics", get(get_metrics))
            .with_state(Sampler { id, requests, waker });
        start_listener(address, router)?;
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
    let sample = sampler.take_sample().await?;
    let reason = match sample.status.unconfirmed_clock_jump_ms {
        0 => "recovering, catching up, cut off or out of disk space\n",
        _ => "no other clock confirms the wall clock; correct it, or run `mojave status` if it is right\n",
    };
    sample.is_ready().then_some("ready\n").ok_or((StatusCode::SERVICE_UNAVAILABLE, reason))
}

async fn get_metrics(State(sampler): State<Sampler>) -> Result<impl IntoResponse, Failure> {
    let sample = sampler.take_sample().await?;
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], encode_metrics(sampler.id, sample)))
}
