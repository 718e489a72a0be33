//! Repeats one call, and keeps its newest replies.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A reply is overdue after this time, or after `OVERDUE_FACTOR` times the previous latency if that is longer.
const MIN_OVERDUE_TIME: Duration = Duration::from_secs(2);
const OVERDUE_FACTOR: u32 = 4;

pub struct Reply<T> {
    pub value: T,
    pub received_at: Instant,
    pub latency: Duration,
}

struct ProbeState<T> {
    /// The start of the call in progress.
    sent_at: Option<Instant>,
    answered_at: Option<Instant>,
    /// Newest first. A call that failed has none.
    replies: [Option<Arc<Reply<T>>>; 2],
}

impl<T> ProbeState<T> {
    fn is_overdue(&self) -> bool {
        self.sent_at.is_some_and(|sent_at| sent_at.elapsed() > self.get_overdue_time())
    }

    fn get_overdue_time(&self) -> Duration {
        // The lower of two, since the reply that ends an outage says nothing about the delay.
        let latency = self.replies.iter().flatten().map(|reply| reply.latency).min().unwrap_or_default();
        MIN_OVERDUE_TIME.max(latency * OVERDUE_FACTOR)
    }
}

async fn time_call<T>(call: impl Future<Output = Option<T>>) -> Option<Reply<T>> {
    let sent_at = Instant::now();
    Some(Reply { value: call.await?, received_at: Instant::now(), latency: sent_at.elapsed() })
}

/// Runs beside an overdue call, whose retries back off, so that a recovery is seen at once.
async fn repeat_call<T, F: Future<Output = Option<T>>>(start_call: &impl Fn() -> F) -> Reply<T> {
    let mut deadline = Instant::now() + MIN_OVERDUE_TIME;
    loop {
        sleep_until(deadline).await;
        deadline = Instant::now() + MIN_OVERDUE_TIME;
        if let Ok(Some(reply)) = tokio::time::timeout_at(deadline, time_call(start_call())).await {
            return reply;
        }
    }
}

/// An overdue call continues, so the probe works at any network delay.
pub struct Probe<T>(watch::Receiver<ProbeState<T>>);

impl<T: Send + Sync + 'static> Probe<T> {
    pub fn start<F: Future<Output = Option<T>> + Send>(
        runtime: &Handle,
        start_call: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        let (sender, receiver) = watch::channel(ProbeState {
            sent_at: Some(Instant::now()),
            answered_at: None,
            replies: [None, None],
        });
        runtime.spawn(async move {
            while !sender.is_closed() {
                let sent_at = Instant::now();
                sender.send_modify(|state| state.sent_at = Some(sent_at));
                let reply = tokio::select! {
                    reply = time_call(start_call()) => reply,
                    reply = repeat_call(&start_call) => Some(reply),
                };
                sender.send_modify(|state| {
                    let answered_at = reply.as_ref().map(|reply| reply.received_at).or(state.answered_at);
                    *state = ProbeState {
                        sent_at: None,
                        answered_at,
                        replies: [reply.map(Arc::new), state.replies[0].take()],
                    };
                });
                sleep_until(sent_at + SAMPLE_INTERVAL).await;
            }
        });
        Self(receiver)
    }

    /// Waits until the first call has ended or is overdue. `started_at` is when the probe started.
    pub async fn wait_for_first_call(&self, started_at: Instant) {
        let mut receiver = self.0.clone();
        let has_ended = receiver.wait_for(|state| state.sent_at.is_none() || state.replies[0].is_some());
        drop(tokio::time::timeout_at(started_at + MIN_OVERDUE_TIME, has_ended).await);
    }

    pub fn get_overdue_time(&self) -> Duration {
        self.0.borrow().get_overdue_time()
    }

    pub fn is_overdue(&self) -> bool {
        self.0.borrow().is_overdue()
    }

    pub fn get_answer_time(&self) -> Option<Instant> {
        self.0.borrow().answered_at
    }

    /// Returns the newest reply and the one before it, or neither if the next one is overdue.
    pub fn get_replies(&self) -> [Option<Arc<Reply<T>>>; 2] {
        let state = self.0.borrow();
        if state.is_overdue() { [None, None] } else { state.replies.clone() }
    }
}
