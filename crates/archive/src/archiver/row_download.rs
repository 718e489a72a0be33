//! Copies the rows of a checkpoint or of a staged bucket from a committee to the archive.
//!
//! Each page and chunk comes from whichever member first sends a valid one, so no member can delay the copy or restart it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use mojave_crypto::Digest;
use mojave_sync::{PartVerdict, PartialChunks};
use mojave_types::checkpoint::{ChunkInfo, ManifestPage, ManifestVerifier};
use mojave_types::inputs::{InputReply, InputRequest};
use mojave_types::{MAX_REPLY_FRAME_BYTES, ValidatorId};
use rand::seq::SliceRandom;

use super::input_client::{CallGroup, InputClient, REPLY_TIMEOUT, RESEND_INTERVAL, SourceRanking};
use crate::inputs::ArchivedInputs;

/// The chunks that one downloader requests at once, of 256 KiB each.
const MAX_REQUEST_COUNT: usize = 48;
/// Each requests a chunk, and then writes it.
const MAX_WORKER_COUNT: usize = 64;
const POLL_TIMEOUT: Duration = Duration::from_millis(50);
/// A member that has replied without the part may be computing a manifest, or be busy.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Without a reply, a request goes to a further member after this time, which then doubles.
const FIRST_EXTENSION_DELAY: Duration = Duration::from_secs(1);
/// Only a row of protocol 5 makes a larger chunk. The other fields of a reply are far smaller than the rest of its frame.
const MAX_WHOLE_CHUNK_BYTES: usize = MAX_REPLY_FRAME_BYTES - (1 << 10);
/// It doubles whenever all members have failed.
const FIRST_PART_TIMEOUT: Duration = Duration::from_secs(5);

/// What the downloads of one committee share.
pub struct RowDownloader {
    pub client: Arc<InputClient>,
    ranking: Mutex<SourceRanking>,
    request_count: Mutex<usize>,
    request_ended: Condvar,
}

fn lock_ignoring_poison<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl RowDownloader {
    pub fn new(client: Arc<InputClient>) -> Self {
        Self {
            client,
            ranking: Mutex::default(),
            request_count: Mutex::new(0),
            request_ended: Condvar::new(),
        }
    }

    fn run_within_limit<T>(&self, send_request: impl FnOnce() -> T) -> T {
        let is_full = |count: &mut usize| *count >= MAX_REQUEST_COUNT;
        let count = self.request_ended.wait_while(lock_ignoring_poison(&self.request_count), is_full);
        *count.unwrap_or_else(PoisonError::into_inner) += 1;
        let result = send_request();
        *lock_ignoring_poison(&self.request_count) -= 1;
        self.request_ended.notify_one();
        result
    }
}

pub struct RowDownload<'a> {
    downloader: &'a RowDownloader,
    /// The root of the manifest, or the key of an export. It names the directory of the chunks.
    root: Digest,
    /// All members, of which the first `source_count` are asked.
    members: Vec<ValidatorId>,
    source_count: AtomicUsize,
    /// A part is unobtainable once 2f+1 members have replied without it, and this time has passed.
    absence_timeout: Duration,
    has_failed: AtomicBool,
}

impl<'a> RowDownload<'a> {
    /// It begins with `source_count` members, and prefers `holders`. Each source leases the rows, and hashes a checkpoint.
    pub fn new(
        downloader: &'a RowDownloader,
        root: Digest,
        (holders, source_count): (&[ValidatorId], usize),
        absence_timeout: Duration,
    ) -> Self {
        let mut members = downloader.client.members.clone();
        members.shuffle(&mut rand::rng());
        members.sort_by_key(|id| !holders.contains(id));
        let source_count = source_count.min(members.len()).into();
        Self { downloader, root, members, source_count, absence_timeout, has_failed: false.into() }
    }

    /// Returns the first reply to `request` that `verify_reply` accepts, or `None` if that part is unobtainable.
    fn fetch_part<T>(
        &self,
        request: InputRequest,
        mut verify_reply: impl FnMut(InputReply) -> Option<T>,
    ) -> Option<T> {
        let RowDownloader { client, ranking, .. } = self.downloader;
        let calls = CallGroup::new(client.clone());
        let (mut hedge_at, mut extension_delay) = (calls.started_at, FIRST_EXTENSION_DELAY);
        let (mut request_times, mut lacking_members) = (BTreeMap::new(), BTreeSet::new());
        // When each member that was asked may be asked again.
        let mut retry_times = BTreeMap::new();
        // This request is small, and leases the rows.
        if let InputRequest::GetPage { index: 0, .. } = request {
            let sources = &self.members[..self.source_count.load(Ordering::Relaxed)];
            calls.send_request(sources.iter().copied(), request);
            request_times.extend(sources.iter().map(|id| (*id, calls.started_at)));
            retry_times.extend(sources.iter().map(|id| (*id, calls.started_at + RESEND_INTERVAL)));
        }
        while !self.has_failed.load(Ordering::Relaxed) {
            let (now, elapsed) = (Instant::now(), calls.started_at.elapsed());
            let is_absent = lacking_members.len() >= client.network.committee_size.quorum();
            if elapsed >= self.absence_timeout + if is_absent { Duration::ZERO } else { REPLY_TIMEOUT } {
                break;
            }
            let mut source_count = self.source_count.load(Ordering::Relaxed);
            if elapsed >= extension_delay.min(self.absence_timeout) {
                (source_count, extension_delay) =
                    ((source_count + 1).min(self.members.len()), extension_delay.saturating_mul(2));
                self.source_count.fetch_max(source_count, Ordering::Relaxed);
            }
            if hedge_at <= now {
                let mut ranking = lock_ignoring_poison(ranking);
                let is_due = |id: &ValidatorId| retry_times.get(id).is_none_or(|time| *time <= now);
                let sources = self.members[..source_count].iter().copied().filter(is_due);
                if let Some(source) =
                    sources.min_by_key(|id| (request_times.get(id).copied(), ranking.get_rank(*id)))
                {
                    let unanswered_count =
                        request_times.keys().filter(|id| !lacking_members.contains(*id)).count();
                    calls.send_request([source], request);
                    request_times.insert(source, now);
                    // A repetition costs a whole reply, which a slow link may still be delivering.
                    retry_times.insert(source, now + RESEND_INTERVAL.max(elapsed));
                    hedge_at = now + ranking.record_request(source, unanswered_count as u32);
                }
            }
            let Some((source, reply)) = calls.receive_reply(POLL_TIMEOUT) else { continue };
            if let Some(part) = verify_reply(reply) {
                if let (InputRequest::GetChunk { .. } | InputRequest::GetExportChunk { .. }, Some(time)) =
                    (request, request_times.get(&source))
                {
                    lock_ignoring_poison(ranking).record_success(source, time.elapsed(), 1);
                }
                return Some(part);
            }
            lacking_members.insert(source);
            hedge_at = Instant::now();
            retry_times.insert(source, hedge_at + RETRY_DELAY);
        }
        None
    }

    /// Asks each member in turn for all parts of a chunk that exceeds a reply, since only the whole can be verified.
    fn fetch_large_chunk(
        &self,
        index: u32,
        chunk: &ChunkInfo,
        build_request: impl Fn(u32) -> InputRequest,
    ) -> Option<Vec<u8>> {
        let fetch_from = |source: &ValidatorId, timeout| {
            let (mut parts, size_bytes) = (PartialChunks::default(), chunk.size_bytes as usize);
            loop {
                let (calls, (tag, _)) =
                    (CallGroup::new(self.downloader.client.clone()), parts.plan_request(index, size_bytes));
                calls.send_request([*source], build_request(tag));
                let (_, InputReply::Chunk(part)) = calls.receive_reply(timeout)? else { return None };
                if let PartVerdict::Complete(bytes) = parts.add_part(tag, part, size_bytes) {
                    return chunk.matches(&bytes).then_some(bytes);
                }
            }
        };
        let (deadline, mut timeout) =
            (Instant::now() + self.absence_timeout + REPLY_TIMEOUT, FIRST_PART_TIMEOUT);
        while Instant::now() < deadline {
            if let Some(bytes) = self.members.iter().find_map(|source| fetch_from(source, timeout)) {
                return Some(bytes);
            }
            timeout = REPLY_TIMEOUT.min(2 * timeout);
            std::thread::sleep(RETRY_DELAY);
        }
        None
    }

    /// Stores `chunks`, which are those from `first_index` on. Returns false if one is unobtainable.
    pub fn copy_chunks(
        &self,
        inputs: &ArchivedInputs<'_>,
        (first_index, chunks): (usize, &[ChunkInfo]),
        build_request: impl Fn(u32) -> InputRequest + Sync,
    ) -> Result<bool> {
        let next_index = AtomicUsize::new(0);
        let copy_remaining_chunks = || -> Result<bool> {
            while let offset = next_index.fetch_add(1, Ordering::Relaxed)
                && let Some(chunk) = chunks.get(offset)
            {
                let index = first_index + offset;
                let verify_reply = |reply| match reply {
                    InputReply::Chunk(bytes) if chunk.matches(&bytes) => Some(bytes),
                    _ => None,
                };
                let request = build_request(index as u32);
                let bytes = self.downloader.run_within_limit(|| match chunk.size_bytes as usize {
                    ..=MAX_WHOLE_CHUNK_BYTES => self.fetch_part(request, verify_reply),
                    _ => self.fetch_large_chunk(index as u32, chunk, &build_request),
                });
                let result =
                    bytes.map(|bytes| inputs.store_chunk_with_retries(self.root, index, &bytes)).transpose();
                if !matches!(result, Ok(Some(()))) {
                    self.has_failed.store(true, Ordering::Relaxed);
                    return result.map(|_| false);
                }
            }
            Ok(true)
        };
        std::thread::scope(|scope| {
            let spawn_worker = |_| std::thread::Builder::new().spawn_scoped(scope, copy_remaining_chunks);
            // This thread does the work of any that cannot be spawned.
            let workers = Vec::from_iter((1..chunks.len().min(MAX_WORKER_COUNT)).flat_map(spawn_worker));
            let mut is_complete = copy_remaining_chunks()?;
            for worker in workers {
                is_complete &= worker.join().map_err(|_| anyhow!("the copy of a chunk has panicked"))??;
            }
            Ok(is_complete)
        })
    }

    fn fetch_pages(&self) -> Option<Vec<ManifestPage>> {
        let (mut verifier, mut pages) = (ManifestVerifier::new(self.root), Vec::new());
        while let Some(index) = verifier.get_next_page_index() {
            let verify_reply = |reply| match reply {
                InputReply::Page(page) if verifier.push_page(&page) => Some(page),
                _ => None,
            };
            pages.push(
                self.fetch_part(
                    InputRequest::GetPage { root: self.root, index: index as u32 },
                    verify_reply,
                )?,
            );
        }
        Some(pages)
    }

    /// Returns the size of the rows, or `None` if a part is unobtainable. Their use must be recorded already.
    /// `link_chunks` returns how many of the first chunks need no copy.
    pub fn copy_rows(
        self,
        inputs: &ArchivedInputs<'_>,
        link_chunks: impl FnOnce(&[ChunkInfo]) -> Result<usize>,
    ) -> Result<Option<usize>> {
        let Some(pages) = self.fetch_pages() else { return Ok(None) };
        let chunks = Vec::from_iter(pages.iter().flat_map(|page| &page.chunks).cloned());
        let first_index = link_chunks(&chunks)?;
        let build_request = |index| InputRequest::GetChunk { root: self.root, index };
        if !self.copy_chunks(inputs, (first_index, &chunks[first_index..]), build_request)? {
            return Ok(None);
        }
        pages.iter().enumerate().try_for_each(|(index, page)| inputs.store_page(self.root, index, page))?;
        Ok(Some(chunks.iter().map(|chunk| chunk.size_bytes as usize).sum()))
    }
}
