//! Which shards are stopped, so that no call waits for one and keeps a connection of its caller's pool.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mojave_types::ShardId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::sample::Sampler;
use crate::error::{ApiError, Code};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// `retry_after_ms` is half of the outage so far, within this range.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];

#[derive(Default)]
pub struct ShardOutage {
    /// When the current outage was detected.
    started_at: watch::Sender<Option<Instant>>,
    /// Whether the shard has certified a caller's request since the last check.
    has_progress: AtomicBool,
}

impl ShardOutage {
    pub fn record_progress(&self) {
        self.has_progress.store(true, Ordering::Relaxed);
    }

    /// An outage starts once a quorum read is overdue, and no request was certified for as long, since an overloaded
    /// shard may delay reads. It ends with either answer.
    pub async fn follow_shard(&self, sampler: &Sampler, shard: ShardId) {
        let mut progressed_at = Instant::now();
        loop {
            sleep(CHECK_INTERVAL).await;
            if self.has_progress.swap(false, Ordering::Relaxed) {
                progressed_at = Instant::now();
            }
            let answered_at =
                sampler.get_answer_time(shard).map_or(progressed_at, |time| time.max(progressed_at));
            let is_silent =
                sampler.is_read_overdue(shard) && answered_at.elapsed() > sampler.get_read_timeout(shard);
            self.started_at.send_if_modified(|started_at| {
                // Before any shard has answered, the network may only be distant.
                let detected_at = (is_silent && sampler.has_any_answer()).then(Instant::now);
                let current = started_at.filter(|time| *time > answered_at).or(detected_at);
                std::mem::replace(started_at, current) != current
            });
        }
    }

    pub fn get_error(&self, shard: ShardId) -> Option<ApiError> {
        self.started_at.borrow().map(|started_at| create_outage_error(shard, started_at))
    }

    pub async fn wait_for_error(&self, shard: ShardId) -> ApiError {
        let mut receiver = self.started_at.subscribe();
        let started_at = receiver.wait_for(Option::is_some).await.ok().and_then(|time| *time);
        create_outage_error(shard, started_at.expect("self holds the sender"))
    }
}

fn create_outage_error(shard: ShardId, started_at: Instant) -> ApiError {
    let message = format!("shard {shard} has no quorum; repeat the call, since a request may still settle");
    let delay = (started_at.elapsed() / 2).clamp(RETRY_DELAYS[0], RETRY_DELAYS[1]);
    ApiError::new(Code::Unavailable, message).with_cause("stopped_shard").with_retry_delay(delay)
}
