//! Assembles a manifest. With a certified root, any one member can send its pages. Otherwise an entry is true once f+1
//! validators of one committee have sent it, which they do while they are still scanning.

use std::collections::{BTreeMap, VecDeque};

use mojave_crypto::Digest;
use mojave_flow::RetryTimer;
use mojave_types::checkpoint::{ManifestPage, ManifestVerifier};
use mojave_types::{Micros, ShardId, ValidatorId};

use crate::chunk::is_manifest_complete;
use crate::config::create_request_backoff;
use crate::message::{ChunkInfo, MAX_PAGE_CHUNK_COUNT, Message, Subject};
use crate::output::Outbox;
use crate::sections::SectionSet;

/// What one source has sent.
#[derive(Default)]
struct Listing {
    /// Its entries after the confirmed ones. There are fewer than two pages.
    unconfirmed: VecDeque<ChunkInfo>,
    requested_index: usize,
    request_timer: RetryTimer,
    /// Whether it knows the sections of the subject.
    has_scan: bool,
}

struct CertifiedRoot {
    /// The shard that has certified it, whose validators are asked for pages instead of entries.
    shard: ShardId,
    digest: Digest,
    verifier: ManifestVerifier,
}

pub struct ManifestAssembler {
    root: Option<CertifiedRoot>,
    /// The confirmed entries.
    pub chunks: Vec<ChunkInfo>,
    listings: BTreeMap<ValidatorId, Listing>,
}

impl ManifestAssembler {
    pub fn new(chunks: Vec<ChunkInfo>) -> Self {
        Self { root: None, chunks, listings: BTreeMap::new() }
    }

    pub fn set_root(&mut self, shard: ShardId, digest: Digest) {
        if self.root.is_none() {
            self.root = Some(CertifiedRoot { shard, digest, verifier: ManifestVerifier::new(digest) });
            self.listings.retain(|source, _| source.shard != shard);
        }
    }

    /// Adds `page` if it is the next one under the root, and returns whether it is.
    pub fn add_certified_page(&mut self, page: ManifestPage) -> bool {
        let Some(root) = &mut self.root else { return false };
        let first_index = root.verifier.get_next_page_index().unwrap_or(0) * MAX_PAGE_CHUNK_COUNT;
        if !root.verifier.push_page(&page) {
            return false;
        }
        let known_count = self.chunks.len() - first_index;
        self.chunks.extend(page.chunks.into_iter().skip(known_count));
        self.listings.clear();
        true
    }

    pub fn is_complete(&self) -> bool {
        is_manifest_complete(&self.chunks)
    }

    /// Returns whether `source` was asked for the next entry, and has not sent it.
    pub fn awaits_entry(&self, source: ValidatorId) -> bool {
        self.listings.get(&source).is_some_and(|listing| listing.unconfirmed.is_empty())
    }

    /// Returns whether a source has sent the last entry, and at most `max_bytes` of its chunks are unconfirmed.
    pub fn has_unconfirmed_end(&self, max_bytes: u64) -> bool {
        self.listings.values().any(|Listing { unconfirmed, .. }| {
            unconfirmed.back().is_some_and(|chunk| chunk.end_key.is_none())
                && unconfirmed.iter().map(|chunk| u64::from(chunk.size_bytes)).sum::<u64>() <= max_bytes
        })
    }

    /// Returns whether two sources differ on the next entry.
    pub fn has_conflict(&self) -> bool {
        let mut entries = self.listings.values().filter_map(|listing| listing.unconfirmed.front());
        entries.next().is_some_and(|first| entries.any(|entry| entry != first))
    }

    /// Asks `source` for its next entries, or repeats the request after `timeout`.
    pub fn poll_source(
        &mut self,
        source: ValidatorId,
        (subject, sections): (Subject, &SectionSet),
        timeout: Micros,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let listing = self
            .listings
            .entry(source)
            .or_insert_with(|| Listing { request_timer: RetryTimer::fire_at(0), ..Listing::default() });
        if listing.unconfirmed.len() >= MAX_PAGE_CHUNK_COUNT
            || listing.unconfirmed.back().is_some_and(|chunk| chunk.end_key.is_none())
        {
            return;
        }
        if outbox.timers.poll_retry(&mut listing.request_timer, create_request_backoff(timeout), now) {
            if let Some(root) = self.root.as_ref().filter(|root| root.shard == source.shard) {
                let page_index = root.verifier.get_next_page_index().unwrap_or(0) as u32;
                return outbox
                    .send(source, Message::GetPage { subject, manifest_root: root.digest, page_index });
            }
            listing.requested_index = self.chunks.len() + listing.unconfirmed.len();
            let sections = (!listing.has_scan && subject.get_move_id().is_none()).then(|| sections.clone());
            let first_index = listing.requested_index as u32;
            outbox.send(source, Message::GetManifest { subject, first_index, sections });
        }
    }

    pub fn forget_source(&mut self, source: ValidatorId) {
        self.listings.remove(&source);
    }

    pub fn handle_unavailable(&mut self, from: ValidatorId, retry_at: Micros) {
        if let Some(listing) = self.listings.get_mut(&from) {
            (listing.has_scan, listing.request_timer.deadline) = (false, Some(retry_at));
        }
    }

    /// Adds a page, however late it is, and confirms what `weak_quorum` sources now agree on.
    pub fn add_page(
        &mut self,
        from: ValidatorId,
        first_index: usize,
        page: Vec<ChunkInfo>,
        weak_quorum: usize,
    ) {
        let Some(listing) = self.listings.get_mut(&from) else { return };
        let Some(known_count) = (self.chunks.len() + listing.unconfirmed.len()).checked_sub(first_index)
        else {
            return;
        };
        if first_index + page.len() > listing.requested_index {
            (listing.has_scan, listing.request_timer) = (true, RetryTimer::fire_at(0));
        }
        if listing.unconfirmed.len() < MAX_PAGE_CHUNK_COUNT {
            listing.unconfirmed.extend(page.into_iter().skip(known_count));
        }
        while let Some(entry) = self.find_confirmed_entry(weak_quorum) {
            self.chunks.push(entry);
            self.listings.values_mut().for_each(|listing| drop(listing.unconfirmed.pop_front()));
            if self.is_complete() {
                self.listings.clear();
            }
        }
    }

    fn find_confirmed_entry(&self, weak_quorum: usize) -> Option<ChunkInfo> {
        let entries = self
            .listings
            .iter()
            .filter_map(|(source, listing)| Some((source.shard, listing.unconfirmed.front()?)));
        let is_confirmed = |entry: &_| entries.clone().filter(|other| other == entry).count() >= weak_quorum;
        entries.clone().find(is_confirmed).map(|(_, entry)| entry.clone())
    }
}
