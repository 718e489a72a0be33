//! The open chunk requests of all downloads, with a window per source and a timeout that follows the reply times.

use std::collections::BTreeMap;

use mojave_flow::{DelayEstimator, select_common_delay};
use mojave_types::{CommitteeSize, Micros, ShardId, ValidatorId};

use crate::config::{Tuning, compute_deadline};
use crate::message::{MAX_OPEN_REQUEST_COUNT, Subject};
use crate::output::Outbox;

const INITIAL_WINDOW_CHUNK_COUNT: usize = 4;
/// One source's window is at most this fraction of the download buffer.
const WINDOWS_PER_BUFFER: usize = 12;
/// A source that has timed out is avoided for up to two to this power request timeouts.
const MAX_AVOIDANCE_DOUBLING_COUNT: u32 = 5;

/// A chunk of a download.
pub type ChunkKey = (Subject, u32);

struct Request {
    size_bytes: usize,
    sent_at: Micros,
}

#[derive(Default)]
struct Peer {
    requests: BTreeMap<ChunkKey, Request>,
    /// The size of its punctual replies since its last timeout, by which its window has grown.
    delivered_bytes: usize,
    /// The timeouts since its last reply.
    miss_count: u32,
    avoided_until: Micros,
    /// The first request that timed out since its last reply, and when it was sent. Its reply is still measured.
    overdue: Option<(ChunkKey, Micros)>,
    reply_times: DelayEstimator,
    /// Whether it has sent a chunk or a part of a manifest.
    has_replied: bool,
}

pub struct RequestTable {
    tuning: Tuning,
    peers: BTreeMap<ValidatorId, Peer>,
    size: CommitteeSize,
    /// Since when requests have been sent without any reply.
    unanswered_since: Option<Micros>,
}

impl RequestTable {
    pub fn new(tuning: Tuning, size: CommitteeSize) -> Self {
        Self { tuning, peers: BTreeMap::new(), size, unanswered_since: None }
    }

    /// Returns the size of the requested chunks of each subject.
    pub fn count_requested_bytes(&self) -> BTreeMap<Subject, usize> {
        let mut sizes = BTreeMap::new();
        for ((subject, _), request) in self.peers.values().flat_map(|peer| &peer.requests) {
            *sizes.entry(*subject).or_default() += request.size_bytes;
        }
        sizes
    }

    /// Returns whether `source` may get another request. If it is avoided, a poll is scheduled for the end of that.
    pub fn poll_window(&self, source: ValidatorId, now: Micros, outbox: &mut Outbox) -> bool {
        let Some(peer) = self.peers.get(&source) else { return true };
        let window_bytes = (INITIAL_WINDOW_CHUNK_COUNT * self.tuning.chunk_bytes + peer.delivered_bytes)
            .min(self.tuning.max_buffered_bytes / WINDOWS_PER_BUFFER);
        // A source that has missed a request must answer one before it gets more.
        let has_room = peer.miss_count == 0
            && peer.requests.len() < MAX_OPEN_REQUEST_COUNT
            && peer.requests.values().map(|request| request.size_bytes).sum::<usize>() < window_bytes;
        outbox.poll_timer(peer.avoided_until, now) && (has_room || peer.requests.is_empty())
    }

    /// Returns whether a request to `source` has timed out since its last reply.
    pub fn has_timed_out(&self, source: ValidatorId) -> bool {
        self.peers.get(&source).is_some_and(|peer| peer.miss_count > 0)
    }

    pub fn has_replied(&self, source: ValidatorId) -> bool {
        self.peers.get(&source).is_some_and(|peer| peer.has_replied)
    }

    pub fn record_page(&mut self, source: ValidatorId) {
        self.peers.entry(source).or_default().has_replied = true;
    }

    pub fn insert_request(&mut self, source: ValidatorId, key: ChunkKey, size_bytes: usize, now: Micros) {
        self.peers.entry(source).or_default().requests.insert(key, Request { size_bytes, sent_at: now });
        self.unanswered_since.get_or_insert(now);
    }

    /// Ends a request that `source` cannot serve, and returns when it was sent if it was open.
    pub fn remove_request(&mut self, source: ValidatorId, key: ChunkKey) -> Option<Micros> {
        Some(self.peers.get_mut(&source)?.requests.remove(&key)?.sent_at)
    }

    /// Records that `source` has sent a chunk, and returns whether its request was open.
    pub fn record_reply(&mut self, source: ValidatorId, key: ChunkKey, now: Micros) -> bool {
        let Some(peer) = self.peers.get_mut(&source) else { return false };
        let request = peer.requests.remove(&key);
        let overdue_since = peer.overdue.filter(|(overdue_key, _)| *overdue_key == key).map(|(_, time)| time);
        let Some(sent_at) = overdue_since.or(request.as_ref().map(|request| request.sent_at)) else {
            return false;
        };
        peer.has_replied = true;
        peer.delivered_bytes += request.as_ref().map_or(0, |request| request.size_bytes);
        (peer.miss_count, peer.avoided_until, peer.overdue, self.unanswered_since) = (0, 0, None, None);
        peer.reply_times.record_sample(now.saturating_sub(sent_at));
        request.is_some()
    }

    /// Removes and returns the requests for which `is_cancelled` holds.
    pub fn cancel_requests(&mut self, is_cancelled: impl Fn(ValidatorId, Subject) -> bool) -> Vec<ChunkKey> {
        let mut keys = Vec::new();
        for (source, peer) in &mut self.peers {
            let requests = peer.requests.extract_if(.., |(subject, _), _| is_cancelled(*source, *subject));
            keys.extend(requests.map(|(key, _)| key));
        }
        keys
    }

    /// Returns the timeout for each shard with open requests, and whether over f of its sources are silent. The timeout
    /// follows a reply time that f sources cannot raise.
    fn compute_timeouts(&self) -> BTreeMap<ShardId, (Micros, bool)> {
        let mut timeouts = BTreeMap::new();
        for (source, _) in self.peers.iter().filter(|(_, peer)| !peer.requests.is_empty()) {
            timeouts.entry(source.shard).or_insert_with(|| {
                let members = self.peers.iter().filter(|(id, _)| id.shard == source.shard);
                let silent_count = members.clone().filter(|(_, peer)| peer.miss_count > 0).count();
                let medians = members.filter_map(|(_, peer)| peer.reply_times.get_median());
                let delay = select_common_delay(medians, self.size);
                let timeout = self.tuning.request_timeout.saturating_add(delay.saturating_mul(3));
                (timeout, silent_count > self.size.max_faulty())
            });
        }
        timeouts
    }

    /// Removes and returns the overdue requests. While no source replies, the timeout grows with that silence, once a correct
    /// source is among the silent ones. Up to f may be down, which says nothing about the link.
    pub fn take_expired(&mut self, now: Micros, outbox: &mut Outbox) -> Vec<(ValidatorId, ChunkKey)> {
        let timeouts = self.compute_timeouts();
        let mut expired = Vec::new();
        for (source, peer) in &mut self.peers {
            let Some(&(timeout, is_link_slow)) = timeouts.get(&source.shard) else { continue };
            let is_overdue = |_: &ChunkKey, request: &mut Request| {
                let silence = request.sent_at.saturating_sub(self.unanswered_since.unwrap_or(now));
                let timeout = if is_link_slow { timeout.max(3 * silence) } else { timeout };
                outbox.poll_timer(compute_deadline(request.sent_at, timeout, 0), now)
            };
            let overdue =
                peer.requests.extract_if(.., is_overdue).inspect(|(key, _)| expired.push((*source, *key)));
            let Some((key, request)) = overdue.min_by_key(|(_, request)| request.sent_at) else { continue };
            peer.overdue.get_or_insert((key, request.sent_at));
            if peer.avoided_until <= now {
                peer.avoided_until = compute_deadline(now, self.tuning.request_timeout, peer.miss_count);
                peer.miss_count = (peer.miss_count + 1).min(MAX_AVOIDANCE_DOUBLING_COUNT);
                peer.delivered_bytes = 0;
            }
        }
        expired
    }
}
