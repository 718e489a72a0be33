//! Shares the quorum reads of an event's seats among all callers, so that validators do the same work for any number.

mod encoding;
pub mod snapshot;

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hashlink::LinkedHashMap;
use mojave_types::{Answer, EventId, MIN_AVAILABILITY_PROTOCOL, Query};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

pub use self::encoding::accepts_gzip;
use self::snapshot::Snapshot;
use crate::access::CallerId;
use crate::error::{ApiError, Code};
use crate::services::Services;

/// The reads of one page start at least this far apart.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// Reads overlap, so that the age of an answer is one latency and one interval, and not two latencies.
const MAX_READS_IN_PROGRESS: usize = 4;
pub const MAX_AGE_MS: u64 = 10_000;
const MAX_FEED_COUNT: usize = 4096;
const MAX_CACHE_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PageId {
    pub event: EventId,
    pub page: u32,
}

/// The result of a linearizable read, so it was current at some time after `started_at`.
#[derive(Clone)]
pub struct Refresh {
    pub started_at: Instant,
    pub result: Result<Arc<Snapshot>, ApiError>,
}

#[derive(Default)]
struct FeedState {
    newest_refresh: Option<Refresh>,
    /// A failed read does not remove it, since it may still be recent enough for a caller.
    newest_snapshot: Option<(Instant, Arc<Snapshot>)>,
}

/// One page's newest reads. Each call that waits for a newer one holds a receiver of `state`.
#[derive(Default)]
pub struct Feed {
    state: watch::Sender<FeedState>,
    demand: Notify,
}

/// The least recently used feed comes first.
#[derive(Default)]
pub struct AvailabilityCache(Mutex<LinkedHashMap<PageId, Arc<Feed>>>);

impl AvailabilityCache {
    /// Returns the feed of `id`, and asks it for a refresh. A new feed's reads count as those of `caller`.
    pub fn request_feed(services: &Arc<Services>, caller: CallerId, id: PageId) -> Arc<Feed> {
        let mut feeds = services.availability.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(feed) = feeds.to_back(&id) {
            feed.demand.notify_one();
            return feed.clone();
        }
        let mut size_bytes: usize = feeds.values().map(|feed| feed.measure_size()).sum();
        while (feeds.len() >= MAX_FEED_COUNT || size_bytes > MAX_CACHE_BYTES)
            && let Some((_, feed)) = feeds.pop_front()
        {
            size_bytes = size_bytes.saturating_sub(feed.measure_size());
            feed.demand.notify_one();
        }
        let feed = Arc::new(Feed::default());
        feed.demand.notify_one();
        feeds.insert(id, feed.clone());
        tokio::spawn(feed.clone().run_refreshes(services.clone(), caller, id));
        feed
    }

    /// Removes `feed` unless a call holds it. Returns whether only its task still does.
    fn remove_unused_feed(&self, id: PageId, feed: &Arc<Feed>) -> bool {
        let mut feeds = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if Arc::strong_count(feed) == 2 && feeds.get(&id).is_some_and(|cached| Arc::ptr_eq(cached, feed)) {
            feeds.remove(&id);
        }
        Arc::strong_count(feed) == 1
    }
}

async fn read_page(services: &Services, caller: CallerId, id: PageId) -> Result<Snapshot, ApiError> {
    let genesis_version = services.client.network().genesis.protocol_version;
    let version = services.monitor.get_topology().protocol_version.unwrap_or(genesis_version);
    if version < MIN_AVAILABILITY_PROTOCOL {
        let message = format!(
            "availability needs protocol {MIN_AVAILABILITY_PROTOCOL}, and the newest that this gateway has seen active \
             is {version}; run `mojave protocol activate`, or read /seats"
        );
        return Err(ApiError::new(Code::Unavailable, message));
    }
    let help = "Quorum reads that refreshed the availability of an event.";
    services.status.add_count("availability_refreshes", help, vec![], 1);
    let PageId { event, page } = id;
    let query = Query::Availability { event, page };
    let (client, _slot) = services.select_page_client(caller);
    let read = services.read_bucket(query.get_bucket(), || client.read(query)).await?;
    let message = match read.answer {
        Answer::Availability(Some(availability)) if page < availability.page_count.max(1) => {
            return Ok(Snapshot::new(read.shard, read.height, availability));
        }
        Answer::Availability(Some(availability)) => {
            format!("page is {page}, and the event has {} pages, from 0", availability.page_count)
        }
        _ => format!("account {} has no event {}", event.issuer, event.number),
    };
    Err(ApiError::new(Code::NotFound, message))
}

impl FeedState {
    /// Returns whether the read replaces the newest one.
    fn record_read(&mut self, started_at: Instant, result: Result<Snapshot, ApiError>) -> bool {
        let previous = self.newest_snapshot.as_ref().map(|(_, snapshot)| snapshot);
        let is_outdated = self.newest_refresh.as_ref().is_some_and(|newest| started_at < newest.started_at)
            || previous.zip(result.as_ref().ok()).is_some_and(|(previous, snapshot)| {
                // Overlapping reads may return their heights in either order.
                started_at < previous.received_at
                    && (snapshot.shard != previous.shard || snapshot.height < previous.height)
            });
        if !is_outdated {
            let result = result.map(|snapshot| Arc::new(snapshot.link_to(previous.map(Arc::as_ref))));
            if let Ok(snapshot) = &result {
                self.newest_snapshot = Some((started_at, snapshot.clone()));
            }
            self.newest_refresh = Some(Refresh { started_at, result });
        }
        !is_outdated
    }

    /// Returns the newest snapshot, or else error, whose read started at `min_start` or later.
    fn find_refresh(&self, min_start: Instant) -> Option<Refresh> {
        let snapshot = self.newest_snapshot.as_ref().filter(|(started_at, _)| *started_at >= min_start);
        let refresh = snapshot
            .map(|(started_at, snapshot)| Refresh { started_at: *started_at, result: Ok(snapshot.clone()) });
        refresh.or_else(|| self.newest_refresh.clone().filter(|refresh| refresh.started_at >= min_start))
    }
}

impl Feed {
    fn measure_size(&self) -> usize {
        self.state.borrow().newest_snapshot.as_ref().map_or(0, |(_, snapshot)| snapshot.estimate_size())
    }

    /// Starts a read per interval in which a call arrived or waited, and ends once the feed is unused.
    async fn run_refreshes(self: Arc<Self>, services: Arc<Services>, caller: CallerId, id: PageId) {
        let mut reads = FuturesUnordered::new();
        let (mut next_read_at, mut is_requested) = (Instant::now(), false);
        loop {
            let is_due =
                (is_requested || self.state.receiver_count() > 0) && reads.len() < MAX_READS_IN_PROGRESS;
            let idle_timeout = Duration::from_millis(MAX_AGE_MS);
            tokio::select! {
                () = self.demand.notified(), if !is_requested => is_requested = true,
                () = sleep_until(next_read_at), if is_due => {
                    if Arc::strong_count(&self) == 1 {
                        return;
                    }
                    // A call that has got its answer meanwhile needs no further read.
                    if std::mem::take(&mut is_requested) || self.state.receiver_count() > 0 {
                        let (started_at, services) = (Instant::now(), &services);
                        next_read_at = started_at + REFRESH_INTERVAL;
                        reads.push(async move { (started_at, read_page(services, caller, id).await) });
                    }
                }
                Some((started_at, result)) = reads.next() => {
                    self.state.send_if_modified(|state| state.record_read(started_at, result));
                }
                () = tokio::time::sleep(idle_timeout) => {
                    if services.availability.remove_unused_feed(id, &self) {
                        return;
                    }
                }
            }
        }
    }

    /// Waits for a read that started at `min_start` or later.
    pub async fn wait_for_refresh(&self, min_start: Instant) -> Refresh {
        if let Some(refresh) = self.state.borrow().find_refresh(min_start) {
            return refresh;
        }
        let mut receiver = self.state.subscribe();
        self.demand.notify_one();
        loop {
            if let Some(refresh) = receiver.borrow_and_update().find_refresh(min_start) {
                return refresh;
            }
            // `self` has the sender, so this cannot fail.
            _ = receiver.changed().await;
        }
    }
}
