//! Downloads from many sources at once, within one memory budget, and ingests what has arrived.
//!
//! One ingestion job runs at a time and takes the chunks of all downloads, so they share its syncs.

mod transfer;

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::{ManifestId, Micros, ValidatorId, ValidatorIndex};

use self::transfer::{Transfer, Verdict};
pub use self::transfer::{Work, WorkKind};
use crate::checkpoint::{Checkpoint, StagedBucket};
use crate::config::{RateLimiter, compute_deadline, compute_transfer_time};
use crate::output::Outbox;
use crate::server::MAX_QUEUED_REQUEST_COUNT;
use crate::{Manifest, Message, Part, RowStore, Subject, Tuning, writes};

/// The chunks' worth of bytes that may be requested, received or being ingested.
const MAX_BUFFERED_CHUNK_COUNT: usize = 16;
/// The chunks' worth of bytes that may be requested from one source.
const MAX_SOURCE_CHUNK_COUNT: usize = 2;
/// A reply that arrives at a lower rate times out.
const MIN_SOURCE_BYTES_PER_S: u64 = 4_000_000;
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 10;
/// A silent or corrupt source is avoided for up to two to this power request timeouts.
const MAX_AVOIDANCE_DOUBLING_COUNT: u32 = 4;

pub struct IngestionResult {
    /// Each work, with the missing chunks if it was a probe.
    works: Vec<(Work, Vec<u32>)>,
    /// The buckets that are now complete, and the checkpoint that holds them.
    pub copies: Option<(Vec<StagedBucket>, Arc<Checkpoint>)>,
}

impl IngestionResult {
    /// Performs `works`. It blocks.
    pub fn ingest(store: &dyn RowStore, mut works: Vec<Work>) -> Self {
        writes::ingest_chunks(store, &mut works);
        let probe = |work: Work| {
            let missing_indexes = if work.kind == WorkKind::Probe {
                writes::list_missing_chunks(store, &work)
            } else {
                Vec::new()
            };
            (work, missing_indexes)
        };
        Self { works: works.into_iter().map(probe).collect(), copies: None }
    }
}

struct Request {
    size_bytes: usize,
    deadline: Micros,
}

#[derive(Default)]
struct Peer {
    requests: BTreeMap<(Subject, Part), Request>,
    /// The timeouts since its last valid reply.
    miss_count: u32,
    avoided_until: Micros,
}

impl Peer {
    fn count_requested_bytes(&self) -> usize {
        self.requests.values().map(|request| request.size_bytes).sum()
    }
}

pub struct Downloader {
    tuning: Tuning,
    transfers: BTreeMap<Subject, Transfer>,
    peers: BTreeMap<ValidatorId, Peer>,
    limiter: RateLimiter,
    next_serial: u64,
    /// The size of the chunks in the ingestion job, if one is running.
    ingesting_bytes: Option<usize>,
    deadline: Option<Micros>,
}

impl Downloader {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            transfers: BTreeMap::new(),
            peers: BTreeMap::new(),
            limiter: RateLimiter::default(),
            next_serial: 0,
            ingesting_bytes: None,
            deadline: None,
        }
    }

    /// Starts a download unless it is running. It asks the source with `first_index` first.
    pub fn start(
        &mut self,
        subject: Subject,
        manifest_id: ManifestId,
        manifest: Option<Arc<Manifest>>,
        first_index: ValidatorIndex,
        now: Micros,
    ) {
        self.next_serial += 1;
        self.transfers
            .entry(subject)
            .or_insert_with(|| Transfer::new(self.next_serial, manifest_id, manifest, first_index, now));
    }

    pub fn add_sources(
        &mut self,
        subject: Subject,
        sources: impl Iterator<Item = ValidatorId>,
        is_urgent: bool,
    ) {
        let Some(transfer) = self.transfers.get_mut(&subject) else { return };
        transfer.is_urgent |= is_urgent;
        for source in sources {
            transfer.sources.entry(source).or_default();
            self.peers.entry(source).or_default();
        }
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(Subject) -> bool) {
        self.transfers.retain(|subject, _| !is_cancelled(*subject));
        for peer in self.peers.values_mut() {
            peer.requests.retain(|(subject, _), _| !is_cancelled(*subject));
        }
    }

    /// Returns since when an urgent download has been waiting for its sources, and not for the disk.
    pub fn get_stall_start(&self) -> Option<Micros> {
        let waiting = self
            .transfers
            .values()
            .filter(|transfer| transfer.is_urgent && transfer.is_waiting_for_sources());
        waiting.map(|transfer| transfer.progressed_at).max().filter(|_| self.ingesting_bytes.is_none())
    }

    fn count_held_bytes(&self) -> usize {
        self.transfers.values().map(Transfer::count_received_bytes).sum::<usize>()
            + self.ingesting_bytes.unwrap_or(0)
    }

    fn get_budget_bytes(&self) -> usize {
        self.tuning.chunk_bytes.max(1).saturating_mul(MAX_BUFFERED_CHUNK_COUNT)
    }

    /// Handles a reply. `bytes` is `None` if the part is unavailable.
    pub fn handle_reply(
        &mut self,
        from: ValidatorId,
        subject: Subject,
        part: Part,
        bytes: Option<Vec<u8>>,
        now: Micros,
    ) {
        let has_room = self.count_held_bytes() < self.get_budget_bytes();
        let (Some(transfer), Some(peer)) = (self.transfers.get_mut(&subject), self.peers.get_mut(&from))
        else {
            return;
        };
        let was_requested = peer.requests.remove(&(subject, part)).is_some();
        if was_requested {
            transfer.retry_part(part);
        }
        if transfer.sources.get(&from).is_none_or(|ready_at| *ready_at == Micros::MAX)
            || !(was_requested || has_room)
        {
            return;
        }
        let Some(bytes) = bytes else {
            return transfer
                .delay_source(from, compute_deadline(now, self.tuning.retry_delay, 0).min(Micros::MAX - 1));
        };
        match transfer.accept_part(part, bytes, now) {
            Verdict::Accepted => {
                (peer.miss_count, peer.avoided_until) = (0, 0);
                transfer.sources.insert(from, 0);
            }
            Verdict::Unneeded => {}
            Verdict::Corrupt => {
                tracing::warn!(source = %from, ?subject, ?part, "a downloaded part does not match its digest");
                transfer.delay_source(from, Micros::MAX);
                peer.avoided_until =
                    compute_deadline(now, self.tuning.request_timeout, MAX_AVOIDANCE_DOUBLING_COUNT);
            }
        }
    }

    /// Returns until when the small buckets that have arrived wait for the others, to share their syncs.
    fn get_batch_deadline(&self) -> Option<Micros> {
        let mut small = self.transfers.values().filter(|transfer| transfer.is_deferrable());
        let received = small.clone().filter(|transfer| transfer.is_received());
        let first_received_at = received.map(|transfer| transfer.progressed_at).min()?;
        let can_grow = small.any(Transfer::is_waiting_for_sources)
            && self.count_held_bytes() < self.get_budget_bytes() / 4;
        can_grow.then(|| first_received_at.saturating_add(self.tuning.max_batch_delay))
    }

    /// Returns the work for the next ingestion job, or `None` if one is running or there is nothing to do.
    pub fn take_works(&mut self, now: Micros) -> Option<Vec<Work>> {
        if self.ingesting_bytes.is_some() {
            return None;
        }
        let is_batch_open = self.get_batch_deadline().is_some_and(|deadline| now < deadline);
        let works: Vec<Work> = self
            .transfers
            .iter_mut()
            .filter(|(_, transfer)| !(is_batch_open && transfer.is_deferrable() && transfer.is_received()))
            .filter_map(|(subject, transfer)| transfer.take_work(*subject))
            .collect();
        self.ingesting_bytes =
            (!works.is_empty()).then(|| works.iter().flat_map(|work| &work.chunks).map(Vec::len).sum());
        self.ingesting_bytes.map(|_| works)
    }

    /// Returns the downloads that the job has completed.
    pub fn finish_works(&mut self, result: IngestionResult, now: Micros) -> Vec<(Subject, Arc<Manifest>)> {
        self.ingesting_bytes = None;
        let mut completed = Vec::new();
        for (work, missing_indexes) in result.works {
            let Some(transfer) =
                self.transfers.get_mut(&work.subject).filter(|transfer| transfer.serial == work.serial)
            else {
                continue;
            };
            transfer.progressed_at = now;
            match work.kind {
                WorkKind::Probe => transfer.apply_probe(missing_indexes),
                WorkKind::Ingest => {}
                WorkKind::IngestLast => completed.push((work.subject, work.manifest)),
            }
        }
        self.cancel(|subject| completed.iter().any(|(completed_subject, _)| *completed_subject == subject));
        completed
    }

    pub fn poll(&mut self, now: Micros, outbox: &mut Outbox) {
        self.expire_requests(now);
        self.send_requests(now, outbox);
        self.deadline = self.compute_next_deadline(now);
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.deadline
    }

    /// A source with one overdue request loses all of them, because it answers in order.
    fn expire_requests(&mut self, now: Micros) {
        for (source, peer) in self
            .peers
            .iter_mut()
            .filter(|(_, peer)| peer.requests.values().any(|request| request.deadline <= now))
        {
            for (subject, part) in std::mem::take(&mut peer.requests).into_keys() {
                self.transfers.entry(subject).and_modify(|transfer| {
                    transfer.retry_part(part);
                    transfer.delay_source(*source, now);
                });
            }
            peer.avoided_until = compute_deadline(
                now,
                self.tuning.request_timeout,
                peer.miss_count.min(MAX_AVOIDANCE_DOUBLING_COUNT),
            );
            peer.miss_count = (peer.miss_count + 1).min(MAX_TIMEOUT_DOUBLING_COUNT);
        }
    }

    /// Sends one request per download and pass, so that a large download does not delay small ones.
    fn send_requests(&mut self, now: Micros, outbox: &mut Outbox) {
        let mut used_bytes =
            self.count_held_bytes() + self.peers.values().map(Peer::count_requested_bytes).sum::<usize>();
        let waiting = self.transfers.iter().filter(|(_, transfer)| !transfer.unrequested.is_empty());
        // Urgent ones go first, or a download that no source can serve could keep the budget from them for ever.
        let mut subjects: Vec<((bool, usize), Subject)> = waiting
            .map(|(subject, transfer)| ((!transfer.is_urgent, transfer.unrequested.len()), *subject))
            .collect();
        subjects.sort();
        while !subjects.is_empty() {
            subjects.retain(|(_, subject)| {
                let size_bytes = (used_bytes < self.get_budget_bytes())
                    .then(|| self.send_request(*subject, now, outbox))
                    .flatten();
                used_bytes += size_bytes.unwrap_or(0);
                size_bytes.is_some()
            });
        }
    }

    /// Requests the next part of `subject` from the least busy source, and returns its size. Sources that failed this
    /// download come last, the least recent failure first, so that every source is asked whatever the timers are.
    fn send_request(&mut self, subject: Subject, now: Micros, outbox: &mut Outbox) -> Option<usize> {
        let transfer = self.transfers.get_mut(&subject)?;
        if transfer.unrequested.is_empty() || (!transfer.is_urgent && self.limiter.get_ready_time() > now) {
            return None;
        }
        let max_source_bytes = self.tuning.chunk_bytes.max(1).saturating_mul(MAX_SOURCE_CHUNK_COUNT);
        let rank_source = |(source, ready_at): (&ValidatorId, &Micros)| {
            let peer = &self.peers[source];
            // A source that has missed a request must answer one before it gets more.
            let max_request_count = if peer.miss_count > 0 { 1 } else { MAX_QUEUED_REQUEST_COUNT };
            let requested_bytes = peer.count_requested_bytes();
            let is_usable = peer.avoided_until.max(*ready_at) <= now
                && peer.requests.len() < max_request_count
                && requested_bytes < max_source_bytes;
            // Small buckets all come from their first source, so a plan opens few connections.
            let chunk_count = requested_bytes / self.tuning.chunk_bytes.max(1);
            let distance = source.index.0.wrapping_sub(transfer.first_index.0);
            is_usable.then_some((*ready_at, peer.miss_count, chunk_count, distance, requested_bytes, *source))
        };
        let (_, miss_count, _, _, requested_bytes, source) =
            transfer.sources.iter().filter_map(rank_source).min()?;
        let part = transfer.unrequested.pop_first()?;
        let size_bytes = transfer.get_size_bytes(part);
        if !transfer.is_urgent {
            self.limiter.spend_bytes(size_bytes, self.tuning.max_staging_bytes_per_s, now);
        }
        let deadline = compute_deadline(now, self.tuning.request_timeout, miss_count)
            .saturating_add(compute_transfer_time(requested_bytes + size_bytes, MIN_SOURCE_BYTES_PER_S));
        self.peers.get_mut(&source)?.requests.insert((subject, part), Request { size_bytes, deadline });
        outbox.send(source, Message::Request { subject, part });
        Some(size_bytes)
    }

    fn compute_next_deadline(&self, now: Micros) -> Option<Micros> {
        let timeouts =
            self.peers.values().flat_map(|peer| peer.requests.values().map(|request| request.deadline));
        let ready_times =
            self.transfers.values().filter(|transfer| !transfer.unrequested.is_empty()).flat_map(
                |transfer| {
                    let allowed_at = if transfer.is_urgent { 0 } else { self.limiter.get_ready_time() };
                    transfer.sources.iter().map(move |(source, ready_at)| {
                        self.peers[source].avoided_until.max(*ready_at).max(allowed_at)
                    })
                },
            );
        timeouts
            .chain(ready_times)
            .chain(self.get_batch_deadline())
            .filter(|time| *time > now && *time != Micros::MAX)
            .min()
    }
}
