//! One download: its sources, its manifest so far, and its chunks.

use std::collections::BTreeMap;

use mojave_types::checkpoint::ManifestPage;
use mojave_types::{CommitteeSize, Micros, ShardId, ValidatorId};

use super::chunks::ChunkTable;
use super::manifest::ManifestAssembler;
use super::relays::{MAX_RELAYED_CHUNK_COUNT, Relays, Route};
use super::requests::RequestTable;
use super::source::{Source, choose_source, compute_rendezvous_weight};
use crate::chunk::parts::{PartVerdict, split_tag};
use crate::chunk::{KeyRange, Selection};
use crate::ingestion::Work;
use crate::message::{ChunkInfo, Message, Subject};
use crate::output::Outbox;
use crate::sections::{SectionSet, get_section};

/// A bucket up to this size shares its ingestion, its table and its checkpoint with others.
pub const MAX_SMALL_BUCKET_BYTES: u64 = 4 << 20;
/// The first sources keep the backups from scanning as long as the manifest grows at this rate, which is 20 MB/s.
const MIN_SCANNED_BYTES_PER_MICROSECOND: u64 = 20;
/// Sources that may all be faulty must deliver at this rate, which is 1 MB/s and a quarter of the pacer's lowest.
const MIN_UNTRUSTED_BYTES_PER_MICROSECOND: u64 = 1;

/// The parameters of a new download.
pub struct Download {
    pub subject: Subject,
    /// The subject's rows in the local store.
    pub selection: Selection,
    /// The complete manifest if it is known, and otherwise empty.
    pub manifest: Vec<ChunkInfo>,
    /// Whether chunks must be compared with the store before they are requested.
    pub may_hold_rows: bool,
    pub first_sources: Vec<ValidatorId>,
    pub relays: Option<Relays>,
    pub is_urgent: bool,
}

pub enum ChunkVerdict {
    /// It has the chunk if the committee may ask this validator for it.
    Accepted {
        relayed_copy: Option<Vec<u8>>,
    },
    Ignored,
    Corrupt,
}

pub struct Transfer {
    subject: Subject,
    pub serial: u64,
    selection: Selection,
    may_hold_rows: bool,
    sources: BTreeMap<ValidatorId, Source>,
    committee_size: CommitteeSize,
    /// They are not asked once execution waits for the download.
    relays: Option<Relays>,
    /// When the first backup source is asked too. At 0, all are.
    backups_start_at: Micros,
    /// Whether the backup sources are asked for chunks from the start.
    pub needs_all_links: bool,
    pub manifest: ManifestAssembler,
    /// The size of the chunks in the manifest so far.
    pub size_bytes: u64,
    pub chunks: ChunkTable,
    /// Whether execution waits for it.
    pub is_urgent: bool,
    pub progressed_at: Micros,
    /// The time from which it counts as stalled. That is `progressed_at`, except that sources that may all be faulty
    /// advance it only in proportion to their bytes. They could otherwise send one chunk per timeout.
    pub stall_start: Micros,
    /// When an awaited source last delivered part of a frame, which is its reply or precedes that.
    pub partial_frame_at: Micros,
    /// When a source last refused a request or sent a corrupt chunk.
    pub refused_at: Micros,
}

impl Transfer {
    pub fn new(
        download: Download,
        committee_size: CommitteeSize,
        serial: u64,
        backups_start_at: Micros,
        now: Micros,
    ) -> Self {
        let Download { subject, selection, manifest, may_hold_rows, first_sources, relays, is_urgent } =
            download;
        let mut transfer = Self {
            subject,
            serial,
            selection,
            may_hold_rows,
            sources: first_sources.into_iter().map(|id| (id, Source::default())).collect(),
            committee_size,
            relays,
            backups_start_at,
            manifest: ManifestAssembler::new(manifest),
            needs_all_links: false,
            size_bytes: 0,
            chunks: ChunkTable::default(),
            is_urgent,
            progressed_at: now,
            stall_start: now,
            partial_frame_at: 0,
            refused_at: 0,
        };
        transfer.adopt_entries(0, now);
        transfer
    }

    pub fn add_backup_sources(&mut self, ids: impl Iterator<Item = ValidatorId>, is_urgent: bool) {
        for id in ids {
            self.sources.entry(id).or_insert(Source { is_backup: true, ..Source::default() });
        }
        if is_urgent {
            (self.is_urgent, self.backups_start_at) = (true, 0);
        }
    }

    pub fn is_received(&self) -> bool {
        self.chunks.has_all(&self.manifest.chunks)
    }

    fn is_small_bucket(&self) -> bool {
        self.subject.get_move_id().is_some() && self.size_bytes <= MAX_SMALL_BUCKET_BYTES
    }

    /// Returns whether it is a small bucket that execution does not wait for.
    pub fn is_deferrable(&self) -> bool {
        !self.is_urgent && self.is_small_bucket()
    }

    /// Asks the first sources, and from `backups_start_at` on one more backup per half `timeout`. Each costs the source a scan,
    /// which delays its other buckets, so all members rank the backups alike.
    pub fn request_manifest(
        &mut self,
        requests: &RequestTable,
        timeout: Micros,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        if self.manifest.is_complete() {
            return;
        }
        let usable = self.sources.iter().filter(|(_, source)| !source.is_corrupt);
        let (mut backups, first_sources): (Vec<_>, Vec<_>) = usable.partition(|(_, source)| source.is_backup);
        if self.backups_start_at > 0 && !self.is_urgent {
            let get_start_time =
                |rank| self.backups_start_at.saturating_add((timeout / 2).saturating_mul(rank));
            let count = (0..backups.len() as u64)
                .take_while(|rank| outbox.poll_timer(get_start_time(*rank), now))
                .count();
            if count > 0 {
                let number = self.get_chunk_number(0);
                backups.sort_by_key(|(id, _)| {
                    (!requests.has_replied(**id), compute_rendezvous_weight(number, **id))
                });
            }
            backups.truncate(count);
        }
        for (id, _) in first_sources.into_iter().chain(backups) {
            self.manifest.poll_source(*id, (self.subject, &self.selection.sections), timeout, now, outbox);
        }
    }

    pub fn add_page(
        &mut self,
        from: ValidatorId,
        first_index: u32,
        page: Vec<ChunkInfo>,
        request_timeout: Micros,
        now: Micros,
    ) {
        self.set_refusing(from, false);
        let known_count = self.manifest.chunks.len();
        self.manifest.add_page(from, first_index as usize, page, self.committee_size.weak_quorum());
        self.adopt_entries(known_count, now);
        if self.manifest.has_conflict() {
            self.backups_start_at = 0;
        } else if self.is_small_bucket() && self.manifest.has_unconfirmed_end(MAX_SMALL_BUCKET_BYTES) {
            // One exporter has shown that the flush and the scan can be done by now, and a further scan is cheap.
            self.backups_start_at = self.backups_start_at.min(now.saturating_add(request_timeout));
        }
    }

    pub fn add_certified_page(&mut self, from: ValidatorId, page: ManifestPage, now: Micros) {
        let known_count = self.manifest.chunks.len();
        if self.manifest.add_certified_page(page) {
            self.set_refusing(from, false);
            self.adopt_entries(known_count, now);
        }
    }

    fn adopt_entries(&mut self, first_index: usize, now: Micros) {
        for size_bytes in self.manifest.chunks[first_index..].iter().map(|chunk| u64::from(chunk.size_bytes))
        {
            self.size_bytes += size_bytes;
            self.backups_start_at =
                self.backups_start_at.saturating_add(size_bytes / MIN_SCANNED_BYTES_PER_MICROSECOND);
            (self.progressed_at, self.stall_start) = (now, now);
            self.relays.iter_mut().for_each(|relays| _ = relays.started_at.get_or_insert(now));
        }
        if !self.may_hold_rows {
            self.chunks.compare_with_empty_store(&self.manifest.chunks);
        }
    }

    pub fn handle_unavailable_manifest(&mut self, from: ValidatorId, retry_at: Micros, now: Micros) {
        if self.sources.contains_key(&from) {
            self.manifest.handle_unavailable(from, retry_at);
            self.backups_start_at = self.backups_start_at.min(now);
        }
    }

    fn find_source(&mut self, id: ValidatorId) -> Option<&mut Source> {
        let relay = self.relays.as_mut().and_then(|relays| relays.members.get_mut(&id));
        self.sources.get_mut(&id).or(relay)
    }

    pub fn forget_source(&mut self, id: ValidatorId) {
        self.manifest.forget_source(id);
        self.sources
            .entry(id)
            .and_modify(|source| *source = Source { is_backup: source.is_backup, ..Source::default() });
    }

    pub fn set_refusing(&mut self, id: ValidatorId, is_refusing: bool) {
        self.sources.entry(id).and_modify(|source| source.is_refusing = is_refusing);
    }

    pub fn count_refusing_sources(&self, shard: ShardId) -> usize {
        self.sources.iter().filter(|(id, source)| id.shard == shard && source.is_refusing).count()
    }

    /// Returns whether at most f sources of each shard are left that neither refuse it nor are corrupt.
    pub fn may_lack_correct_source(&self) -> bool {
        let usable = self.sources.iter().filter(|(_, source)| !source.is_corrupt && !source.is_refusing);
        let shards = usable.map(|(id, _)| id.shard);
        let count_sources = |shard| shards.clone().filter(|other| *other == shard).count();
        shards.clone().all(|shard| count_sources(shard) <= self.committee_size.max_faulty())
    }

    /// Returns the sources that are expected to send a chunk or the next entry of the manifest.
    pub fn list_awaited_sources(&self) -> impl Iterator<Item = ValidatorId> {
        let usable = self.sources.iter().filter(|(_, source)| !source.is_corrupt && !source.is_refusing);
        usable.map(|(id, _)| *id).filter(|id| self.chunks.has_missing() || self.manifest.awaits_entry(*id))
    }

    /// Notes that `from` has not delivered the chunk at `index`.
    pub fn record_failure(&mut self, from: ValidatorId, index: u32, retry_at: Micros, now: Micros) {
        self.chunks.retry_chunk(index);
        if let Some(source) = self.find_source(from) {
            (source.failed_at, source.retry_at) = (now, retry_at);
        }
    }

    /// A source refuses a chunk while it serves earlier moves. More relays would then only add to its queue.
    pub fn handle_busy_source(&mut self, now: Micros) {
        if let Some(relays) = &mut self.relays {
            (relays.started_at, self.needs_all_links) = (Some(now), true);
        }
    }

    /// Returns the chunk once `from` has sent its last part. Until then, the chunk is requested again.
    pub fn accept_part(
        &mut self,
        from: ValidatorId,
        (tag, part): (u32, Vec<u8>),
        was_requested: bool,
        now: Micros,
    ) -> Option<Vec<u8>> {
        let (index, _) = split_tag(tag);
        let chunk = self.manifest.chunks.get(index as usize).filter(|_| self.chunks.is_missing(index))?;
        let size_bytes = chunk.size_bytes as usize;
        let source = self.find_source(from).filter(|source| !source.is_corrupt)?;
        match source.partial_chunks.add_part(tag, part, size_bytes) {
            PartVerdict::Complete(bytes) => return Some(bytes),
            PartVerdict::Incomplete if was_requested => self.chunks.retry_chunk(index),
            PartVerdict::Unexpected if was_requested => self.record_failure(from, index, now, now),
            PartVerdict::Incomplete | PartVerdict::Unexpected => {}
        }
        None
    }

    /// Verifies a chunk and keeps it if it is missing. After a corrupt one, its source is ignored.
    pub fn accept_chunk(
        &mut self,
        from: ValidatorId,
        index: u32,
        bytes: Vec<u8>,
        now: Micros,
    ) -> ChunkVerdict {
        let expected = self.manifest.chunks.get(index as usize).filter(|_| self.chunks.is_missing(index));
        let expected = expected.cloned();
        let Some((source, expected)) =
            self.find_source(from).filter(|source| !source.is_corrupt).zip(expected)
        else {
            return ChunkVerdict::Ignored;
        };
        if !expected.matches(&bytes) {
            (source.is_corrupt, self.refused_at) = (true, now);
            return ChunkVerdict::Corrupt;
        }
        source.is_refusing = false;
        let relayed_copy = (self.relays.is_some() && index < MAX_RELAYED_CHUNK_COUNT).then(|| bytes.clone());
        self.chunks.insert_verified(index, bytes);
        self.sources.values_mut().for_each(|source| source.partial_chunks.remove_chunk(index));
        self.progressed_at = now;
        let credit = u64::from(expected.size_bytes) / MIN_UNTRUSTED_BYTES_PER_MICROSECOND;
        self.stall_start = match self.may_lack_correct_source() {
            true => self.stall_start.saturating_add(credit).min(now),
            false => now,
        };
        ChunkVerdict::Accepted { relayed_copy }
    }

    fn get_chunk_number(&self, index: u32) -> u64 {
        u64::from(self.subject.get_move_id().map_or(0, |id| id.0)) << 32 | u64::from(index)
    }

    fn choose_route(&self, index: u32, requests: &RequestTable, now: Micros, outbox: &mut Outbox) -> Route {
        let relays = self.relays.as_ref().filter(|_| !self.is_urgent && index < MAX_RELAYED_CHUNK_COUNT);
        relays.map_or(Route::Direct, |relays| {
            relays.choose_route(self.get_chunk_number(index), requests, self.progressed_at, now, outbox)
        })
    }

    /// Returns the first unrequested chunk that this validator must fetch itself, if a source has room for it.
    pub fn find_direct_request(
        &self,
        requests: &RequestTable,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Option<(u32, ValidatorId)> {
        let is_direct =
            |index: &u32| matches!(self.choose_route(*index, requests, now, outbox), Route::Direct);
        let index = self.chunks.unrequested.iter().copied().find(is_direct)?;
        let uses_backups = self.needs_all_links || outbox.poll_timer(self.backups_start_at, now);
        let sources = self.sources.iter().filter(|(_, source)| uses_backups || !source.is_backup);
        // Each source that is down would cost a timeout, which is longer than the whole download of a small bucket.
        let is_preferred = |id| !self.is_small_bucket() || requests.has_replied(id);
        let chunk_number = self.get_chunk_number(index);
        Some((
            index,
            choose_source(sources, is_preferred, chunk_number, requests, self.progressed_at, now, outbox)?,
        ))
    }

    /// Returns the first unrequested chunk whose relay has room for it.
    pub fn find_relayed_request(
        &self,
        requests: &RequestTable,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Option<(u32, ValidatorId)> {
        self.chunks.unrequested.range(..MAX_RELAYED_CHUNK_COUNT).find_map(|&index| {
            let Route::Relayed(relay) = self.choose_route(index, requests, now, outbox) else { return None };
            Some((index, relay?))
        })
    }

    /// Requests the chunk at `index` from `source`, and returns its size.
    pub fn request_chunk(
        &mut self,
        (index, source): (u32, ValidatorId),
        requests: &mut RequestTable,
        now: Micros,
        outbox: &mut Outbox,
    ) -> usize {
        let subject = self.subject;
        self.chunks.unrequested.remove(&index);
        let KeyRange { start, end } = KeyRange::for_chunk(&self.manifest.chunks, index as usize);
        let sections = match subject {
            Subject::Snapshot(_) => {
                let end_section = end.map_or(u64::MAX, |key| get_section(&key) + 1);
                self.selection.sections.clip(get_section(&start)..end_section)
            }
            Subject::Move(_) => SectionSet::default(),
        };
        let size_bytes = self.manifest.chunks[index as usize].size_bytes as usize;
        let (tag, size_bytes) = (self.find_source(source))
            .map_or((index, size_bytes), |source| source.partial_chunks.plan_request(index, size_bytes));
        requests.insert_request(source, (subject, index), size_bytes, now);
        outbox.send(source, Message::GetChunk { subject, index: tag, start_key: start, sections });
        size_bytes
    }

    /// Returns what the next job must do. Received chunks wait until `run_bytes` of them make one table, unless
    /// `is_buffer_full`. It must not be called again before that job has completed.
    pub fn take_work(&mut self, run_bytes: usize, is_buffer_full: bool) -> Option<Work> {
        let (manifest, is_received) = (&self.manifest.chunks, self.is_received());
        let has_small_bucket = is_received
            && self.is_small_bucket()
            && self.chunks.count_received_bytes() as u64 == self.size_bytes;
        // A job that took the whole buffer would stop the download until it ends.
        let has_run = is_buffer_full || self.chunks.count_ordered_bytes() >= run_bytes;
        let target_bytes = if is_received { usize::MAX } else { usize::from(has_run) * run_bytes };
        let runs = self.chunks.take_runs(manifest, &self.selection, target_bytes);
        let uncompared = self.chunks.list_uncompared(manifest);
        (is_received || !runs.is_empty() || !uncompared.is_empty()).then(|| Work {
            subject: self.subject,
            serial: self.serial,
            selection: self.selection.clone(),
            uncompared,
            runs,
            final_manifest: is_received.then(|| manifest.clone()),
            has_small_bucket,
        })
    }
}
