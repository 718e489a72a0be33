//! Downloads from many sources at once, within one memory budget and in the order of the subjects.
//!
//! One job runs at a time and takes the work of all downloads, so they share its syncs.

mod chunks;
mod manifest;
mod relays;
mod requests;
mod source;
mod transfer;

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::checkpoint::ManifestPage;
use mojave_types::{Micros, ValidatorId};

pub use self::relays::{MAX_RELAYED_CHUNK_COUNT, Relays};
use self::requests::RequestTable;
use self::transfer::{ChunkVerdict, Transfer};
pub use self::transfer::{Download, MAX_SMALL_BUCKET_BYTES};
use crate::chunk::parts::split_tag;
use crate::config::{Config, compute_deadline};
use crate::ingestion::{Work, WorkResult};
use crate::message::{ChunkInfo, Subject};
use crate::output::Outbox;
use crate::pacer::{Direction, Pacer};

/// With more to download than this, the links of the first f+1 exporters would be the limit.
const MAX_EXPORTER_BACKLOG_BYTES: u64 = 8 << 20;

/// How many more bytes downloads may write to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskBudget {
    /// For a bucket whose move can still wait or be aborted.
    pub optional_bytes: u64,
    /// For a snapshot or a bucket without which execution cannot continue.
    pub urgent_bytes: u64,
}

impl DiskBudget {
    fn get_bytes(&self, is_urgent: bool) -> u64 {
        if is_urgent { self.urgent_bytes } else { self.optional_bytes }
    }
}

pub struct Downloader {
    config: Arc<Config>,
    transfers: BTreeMap<Subject, Transfer>,
    requests: RequestTable,
    next_serial: u64,
    /// The size of the chunks in the job, if one is running.
    ingesting_bytes: Option<usize>,
    /// The size of all chunks of buckets that were received or found in the store.
    pub staged_bytes: u64,
    disk_budget: DiskBudget,
    /// Whether the budget was used up for a download at its last update.
    lacks_disk_space: bool,
}

impl Downloader {
    pub fn new(config: Arc<Config>) -> Self {
        let requests = RequestTable::new(config.tuning.clone(), config.network.committee_size);
        Self {
            config,
            transfers: BTreeMap::new(),
            requests,
            next_serial: 0,
            ingesting_bytes: None,
            staged_bytes: 0,
            disk_budget: DiskBudget { optional_bytes: u64::MAX, urgent_bytes: u64::MAX },
            lacks_disk_space: false,
        }
    }

    pub fn set_disk_budget(&mut self, budget: DiskBudget, outbox: &mut Outbox) {
        let lacked_disk_space = self.lacks_disk_space;
        self.lacks_disk_space =
            self.transfers.values().any(|transfer| budget.get_bytes(transfer.is_urgent) == 0);
        if self.lacks_disk_space && !lacked_disk_space {
            tracing::warn!(?budget, "a download waits for disk space; free some, or abort the move");
        }
        if std::mem::replace(&mut self.disk_budget, budget) != budget && !self.transfers.is_empty() {
            outbox.schedule_poll(0);
        }
    }

    /// Returns the known size of a running download.
    pub fn get_size_bytes(&self, subject: Subject) -> Option<u64> {
        self.transfers.get(&subject).map(|transfer| transfer.size_bytes)
    }

    /// Returns the limits on all requested and unwritten chunks, for a download that is not urgent and one that is.
    fn compute_buffer_limits(&self) -> [usize; 2] {
        let buffer_bytes = self.config.tuning.max_buffered_bytes as u64;
        [false, true].map(|is_urgent| self.disk_budget.get_bytes(is_urgent).min(buffer_bytes) as usize)
    }

    pub fn start(&mut self, download: Download, now: Micros) {
        self.next_serial += 1;
        let backups_start_at = now.saturating_add(self.config.get_backup_export_delay());
        let (subject, size) = (download.subject, self.config.network.committee_size);
        self.transfers
            .insert(subject, Transfer::new(download, size, self.next_serial, backups_start_at, now));
    }

    /// Adds sources that are asked if the first ones fail or the subject is large, and at once if `is_urgent`.
    pub fn add_backup_sources(
        &mut self,
        subject: Subject,
        ids: impl Iterator<Item = ValidatorId>,
        is_urgent: bool,
    ) {
        self.transfers.entry(subject).and_modify(|transfer| transfer.add_backup_sources(ids, is_urgent));
    }

    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.transfers.values_mut().for_each(|transfer| transfer.forget_source(peer));
    }

    /// Reports that this shard has certified the root of the manifest of `subject`.
    pub fn set_root(&mut self, subject: Subject, root: Digest) {
        self.transfers
            .entry(subject)
            .and_modify(|transfer| transfer.manifest.set_root(self.config.id.shard, root));
    }

    pub fn handle_certified_page(
        &mut self,
        from: ValidatorId,
        subject: Subject,
        page: ManifestPage,
        now: Micros,
    ) {
        if let Some(transfer) = self.transfers.get_mut(&subject) {
            self.requests.record_page(from);
            transfer.add_certified_page(from, page, now);
        }
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(Subject) -> bool) {
        self.transfers.retain(|subject, _| !is_cancelled(*subject));
        self.requests.cancel_requests(|_, subject| is_cancelled(subject));
        if self.transfers.is_empty() {
            self.requests = RequestTable::new(self.config.tuning.clone(), self.config.network.committee_size);
        }
    }

    /// Returns when an incomplete urgent download last made progress. See `Transfer::stall_start`.
    pub fn get_stall_start(&self) -> Option<Micros> {
        let waiting =
            self.transfers.values().filter(|transfer| transfer.is_urgent && !transfer.is_received());
        waiting.map(|transfer| transfer.stall_start).max()
    }

    pub fn observe_partial_frames(&mut self, get_read_time: impl Fn(ValidatorId) -> Option<Micros>) {
        for transfer in self.transfers.values_mut() {
            let read_times = transfer.list_awaited_sources().filter_map(&get_read_time);
            transfer.partial_frame_at = read_times.fold(transfer.partial_frame_at, Micros::max);
        }
    }

    pub fn get_partial_frame_time(&self) -> Micros {
        self.transfers.values().map(|transfer| transfer.partial_frame_at).max().unwrap_or(0)
    }

    /// Returns whether a source has refused an urgent download since its last progress.
    pub fn has_refusal(&self) -> bool {
        self.transfers
            .values()
            .any(|transfer| transfer.is_urgent && transfer.refused_at >= transfer.stall_start)
    }

    /// Returns whether all correct sources may have refused an urgent download.
    pub fn may_lack_correct_source(&self) -> bool {
        self.transfers.values().any(|transfer| transfer.is_urgent && transfer.may_lack_correct_source())
    }

    /// Returns whether 2f peers refuse a required bucket. 2f+1 members have attested to it, so one of those has deleted it.
    pub fn lacks_deleted_bucket(&self) -> bool {
        let min_refusal_count = 2 * self.config.network.committee_size.max_faulty();
        self.transfers.iter().any(|(subject, transfer)| {
            subject.get_move_id().is_some()
                && transfer.is_urgent
                && transfer.count_refusing_sources(self.config.id.shard) >= min_refusal_count
        })
    }

    pub fn is_ingesting(&self) -> bool {
        self.ingesting_bytes.is_some()
    }

    fn count_held_bytes(&self) -> usize {
        self.transfers.values().map(|transfer| transfer.chunks.count_received_bytes()).sum::<usize>()
            + self.ingesting_bytes.unwrap_or(0)
    }

    pub fn handle_page(
        &mut self,
        from: ValidatorId,
        subject: Subject,
        first_index: u32,
        page: Vec<ChunkInfo>,
        now: Micros,
    ) {
        if let Some(transfer) = self.transfers.get_mut(&subject) {
            self.requests.record_page(from);
            transfer.add_page(from, first_index, page, self.config.tuning.request_timeout, now);
        }
    }

    /// A chunk counts however late it is, so no timeout can prevent progress. Returns it if it must be relayed.
    pub fn handle_chunk(
        &mut self,
        from: ValidatorId,
        subject: Subject,
        tag: u32,
        mut bytes: Vec<u8>,
        now: Micros,
    ) -> Option<Vec<u8>> {
        let (index, part_index) = split_tag(tag);
        let was_requested = self.requests.record_reply(from, (subject, index), now);
        let (held_bytes, limits) = (self.count_held_bytes(), self.compute_buffer_limits());
        let transfer = (self.transfers.get_mut(&subject))
            .filter(|transfer| was_requested || held_bytes < limits[usize::from(transfer.is_urgent)])?;
        if part_index.is_some() {
            bytes = transfer.accept_part(from, (tag, bytes), was_requested, now)?;
        }
        let size_bytes = bytes.len() as u64;
        match transfer.accept_chunk(from, index, bytes, now) {
            ChunkVerdict::Accepted { relayed_copy } => {
                self.staged_bytes += subject.get_move_id().map_or(0, |_| size_bytes);
                return relayed_copy;
            }
            ChunkVerdict::Ignored => {}
            ChunkVerdict::Corrupt => {
                tracing::warn!(source = %from, ?subject, index, "a downloaded chunk does not match its digest");
                let cancelled =
                    self.requests.cancel_requests(|source, other| (source, other) == (from, subject));
                for index in cancelled.into_iter().map(|(_, index)| index).chain([index]) {
                    transfer.chunks.retry_chunk(index);
                }
            }
        }
        None
    }

    pub fn handle_unavailable(
        &mut self,
        from: ValidatorId,
        subject: Subject,
        index: Option<u32>,
        now: Micros,
    ) {
        let Some(transfer) = self.transfers.get_mut(&subject) else { return };
        let compute_retry_time = |time| compute_deadline(time, self.config.tuning.retry_delay, 0);
        transfer.refused_at = now;
        transfer.set_refusing(from, true);
        match index.map(|tag| split_tag(tag).0) {
            None => transfer.handle_unavailable_manifest(from, compute_retry_time(now), now),
            Some(index) if let Some(sent_at) = self.requests.remove_request(from, (subject, index)) => {
                // A peer that has held the request for that long may have the chunk at any moment.
                transfer.record_failure(from, index, compute_retry_time(sent_at), now);
                if from.shard != self.config.id.shard {
                    transfer.handle_busy_source(now);
                }
            }
            Some(_) => {}
        }
    }

    /// Returns until when the small buckets that have arrived wait for the others, to share their syncs.
    fn get_batch_deadline(&self) -> Option<Micros> {
        let mut small = self.transfers.values().filter(|transfer| transfer.is_deferrable());
        let received = small.clone().filter(|transfer| transfer.is_received());
        let first_received_at = received.map(|transfer| transfer.progressed_at).min()?;
        let can_grow = small.any(|transfer| !transfer.is_received())
            && self.count_held_bytes() < self.config.tuning.max_buffered_bytes / 4;
        can_grow.then(|| first_received_at.saturating_add(self.config.tuning.max_batch_delay))
    }

    /// Returns the work for the next job, or `None` if one is running or there is nothing to do.
    pub fn take_works(&mut self, now: Micros, outbox: &mut Outbox) -> Option<Vec<Work>> {
        if self.ingesting_bytes.is_some() {
            return None;
        }
        let is_batch_open =
            self.get_batch_deadline().is_some_and(|deadline| !outbox.poll_timer(deadline, now));
        let buffer_bytes = self.config.tuning.max_buffered_bytes;
        let (held_bytes, limits) = (self.count_held_bytes(), self.compute_buffer_limits());
        let works: Vec<Work> = (self.transfers.values_mut())
            .filter(|transfer| !(is_batch_open && transfer.is_deferrable() && transfer.is_received()))
            .filter_map(|transfer| {
                let is_buffer_full = held_bytes >= limits[usize::from(transfer.is_urgent)] / 2;
                transfer.take_work(buffer_bytes.div_ceil(6), is_buffer_full)
            })
            .collect();
        let chunks = works.iter().flat_map(|work| &work.runs).flat_map(|run| &run.chunks);
        self.ingesting_bytes = (!works.is_empty()).then(|| chunks.map(Vec::len).sum());
        self.ingesting_bytes.map(|_| works)
    }

    /// Returns the downloads that the job has completed.
    pub fn finish_works(&mut self, results: Vec<WorkResult>, now: Micros) -> Vec<Subject> {
        let written_bytes = self.ingesting_bytes.take().unwrap_or(0) as u64;
        for budget_bytes in [&mut self.disk_budget.optional_bytes, &mut self.disk_budget.urgent_bytes] {
            *budget_bytes = budget_bytes.saturating_sub(written_bytes);
        }
        let mut completed = Vec::new();
        for WorkResult { subject, serial, are_held, is_complete } in results {
            if let Some(transfer) =
                self.transfers.get_mut(&subject).filter(|transfer| transfer.serial == serial)
            {
                let held_count =
                    are_held.iter().filter(|is_held| **is_held && subject.get_move_id().is_some()).count();
                self.staged_bytes += (held_count * self.config.tuning.chunk_bytes) as u64;
                (transfer.progressed_at, transfer.stall_start) = (now, now);
                transfer.chunks.apply_comparison(are_held);
                completed.extend(is_complete.then_some(subject));
            }
        }
        self.cancel(|subject| completed.contains(&subject));
        completed
    }

    pub fn poll(&mut self, pacer: &mut Pacer, now: Micros, outbox: &mut Outbox) {
        if self.transfers.is_empty() {
            return;
        }
        let backlog_bytes: u64 = self.transfers.values().map(|transfer| transfer.size_bytes).sum();
        for transfer in self.transfers.values_mut() {
            transfer.needs_all_links |= backlog_bytes > MAX_EXPORTER_BACKLOG_BYTES;
            transfer.request_manifest(&self.requests, self.config.tuning.request_timeout, now, outbox);
        }
        loop {
            self.request_chunks(pacer, now, outbox);
            let expired = self.requests.take_expired(now, outbox);
            if expired.is_empty() {
                return;
            }
            for (source, (subject, index)) in expired {
                self.transfers
                    .entry(subject)
                    .and_modify(|transfer| transfer.record_failure(source, index, now, now));
            }
        }
    }

    /// Serves the urgent downloads, then the chunks that others may wait for, and then the relayed ones, each in order.
    /// A download may request less than half of the buffer, so one with slow sources does not stop the rest.
    fn request_chunks(&mut self, pacer: &mut Pacer, now: Micros, outbox: &mut Outbox) {
        let buffer_bytes = self.config.tuning.max_buffered_bytes;
        let limits = self.compute_buffer_limits();
        let mut requested_sizes = self.requests.count_requested_bytes();
        let mut used_bytes = self.count_held_bytes() + requested_sizes.values().sum::<usize>();
        for (is_urgent, is_relayed) in [(true, false), (false, false), (false, true)] {
            for (subject, transfer) in
                self.transfers.iter_mut().filter(|(_, transfer)| transfer.is_urgent == is_urgent)
            {
                let requested_bytes = requested_sizes.entry(*subject).or_default();
                // A relay's own pacer limits its replies, and a request may wait there in vain.
                while !transfer.chunks.unrequested.is_empty()
                    && used_bytes < limits[usize::from(is_urgent)]
                    && *requested_bytes <= buffer_bytes * 3 / 8
                    && (is_relayed || pacer.poll_credit(Direction::Download, now, outbox))
                    && let Some(request) = match is_relayed {
                        true => transfer.find_relayed_request(&self.requests, now, outbox),
                        false => transfer.find_direct_request(&self.requests, now, outbox),
                    }
                {
                    let size_bytes = transfer.request_chunk(request, &mut self.requests, now, outbox);
                    if !is_relayed {
                        pacer.spend_bytes(Direction::Download, size_bytes, now, outbox);
                    }
                    used_bytes += size_bytes;
                    *requested_bytes += size_bytes;
                }
            }
        }
    }
}
