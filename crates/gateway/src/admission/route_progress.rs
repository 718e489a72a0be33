//! Tells a stalled route, on which no saved request ends, from an overloaded one, on which they end late.
//!
//! The gateway cancels a late request whose caller does not wait, and so would not see it end. It keeps a few as probes.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

use super::Route;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ProgressKey {
    pub route: Route,
    /// A round trip also needs the channel in the opposite direction.
    pub is_round_trip: bool,
}

#[derive(Default)]
struct Progress {
    /// The late saved requests that the gateway still watches.
    late_count: usize,
    /// Since when there have been such requests, and no saved request has ended.
    idle_since: Option<Instant>,
    last_probe_at: Option<Instant>,
}

#[derive(Default)]
pub struct RouteProgress(Mutex<HashMap<ProgressKey, Progress>>);

impl RouteProgress {
    fn update_progress<T>(&self, key: ProgressKey, update: impl FnOnce(&mut Progress) -> T) -> T {
        update(self.0.lock().unwrap_or_else(PoisonError::into_inner).entry(key).or_default())
    }

    pub fn add_late_request(&self, key: ProgressKey, now: Instant) {
        self.update_progress(key, |progress| {
            progress.late_count += 1;
            progress.idle_since.get_or_insert(now);
        });
    }

    pub fn remove_late_request(&self, key: ProgressKey) {
        self.update_progress(key, |progress| {
            progress.late_count -= 1;
            progress.idle_since = progress.idle_since.filter(|_| progress.late_count > 0);
        });
    }

    /// Notes the final outcome of a saved request.
    pub fn record_completion(&self, key: ProgressKey, now: Instant) {
        self.update_progress(key, |progress| progress.idle_since = progress.idle_since.and(Some(now)));
    }

    /// Returns whether to go on watching a late request whose caller does not wait.
    pub fn try_start_probe(&self, key: ProgressKey, now: Instant) -> bool {
        self.update_progress(key, |progress| {
            let is_due = progress.last_probe_at.is_none_or(|time| now >= time + PROBE_INTERVAL);
            if is_due {
                progress.last_probe_at = Some(now);
            }
            is_due
        })
    }

    pub fn get_idle_duration(&self, key: ProgressKey, now: Instant) -> Duration {
        self.update_progress(key, |progress| progress.idle_since.map_or(Duration::ZERO, |time| now - time))
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::ShardId;

    use super::*;
    use crate::admission::RouteEnd;

    #[test]
    fn route_is_idle_only_while_late_requests_wait_and_none_ends() {
        let key = ProgressKey {
            route: (RouteEnd::new(ShardId(0)), RouteEnd::new(ShardId(1))),
            is_round_trip: false,
        };
        let (progress, started_at) = (RouteProgress::default(), Instant::now());
        let get_time = |seconds| started_at + Duration::from_secs(seconds);
        let get_idle_seconds = || progress.get_idle_duration(key, get_time(10)).as_secs();
        progress.record_completion(key, get_time(0));
        assert_eq!(get_idle_seconds(), 0);
        [1, 2].into_iter().for_each(|seconds| progress.add_late_request(key, get_time(seconds)));
        assert_eq!(get_idle_seconds(), 9);
        progress.record_completion(key, get_time(8));
        progress.remove_late_request(key);
        assert_eq!(get_idle_seconds(), 2);
        progress.remove_late_request(key);
        assert_eq!(get_idle_seconds(), 0);
        assert_eq!(
            [0, 0, 1].map(|seconds| progress.try_start_probe(key, get_time(seconds))),
            [true, false, true]
        );
    }
}
