//! The archive as its readers see it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mojave_crypto::Digest;
use mojave_flow::RateLimiter;
use mojave_network::Clock;
use mojave_types::archive::{ArchiveError, ArchiveReader, ConfirmedBlocks, SegmentId};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{AuthenticatedClient, BlockHeader, BlockId, CertifiedBlock, Height, Network, ShardId};

use crate::location::ArchiveLocation;
use crate::objects::{DamagedObject, Objects, ignore_damage};
use crate::restores::OutdatedGenesis;
use crate::segments::{Certificates, ListingCache, Segments};
use crate::volumes::ArchivedVolume;

/// Empty objects, one per format that was written. They tell an archive that lacks a block from a wrong or unmounted
/// location.
const MARKER_NAME: &str = "format-2";
const OLD_MARKER_NAME: &str = "format-1";
/// The archiver writes and lists it to test the store. Its directory has no other object.
const PROBE_NAME: (&str, &str) = ("probe", "empty");
/// A full store may still accept an empty object.
const CAPACITY_PROBE_NAME: &str = "capacity-probe";
const CAPACITY_PROBE_BYTES: usize = 256 << 10;
const MIN_PROBE_DELAY: Duration = Duration::from_secs(2);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(600);
const MAX_LOG_LINES_PER_S: u64 = 1;
/// With their delays, the retries of one operation span 7.5 s.
pub(crate) const MAX_RETRY_COUNT: u32 = 4;

pub struct Archive {
    pub(crate) objects: Objects,
    pub(crate) location: ArchiveLocation,
    /// Each store of a pair by itself, which serves clients and repairs while the other is down or lacks an object.
    pair_stores: Vec<Archive>,
    cache: ListingCache,
    /// It is empty without [`Self::with_uncertified_blocks`].
    pub(crate) uncertified_blocks: BTreeMap<(ShardId, Height), CertifiedBlock>,
    /// The result of `Network::count_handovers` when this process last stored them.
    pub(crate) stored_handover_counts: Mutex<Vec<u32>>,
    /// See [`Self::with_expected_marker`].
    pub(crate) expects_marker: bool,
    has_met_later_restore: AtomicBool,
    clock: Clock,
    log_limiter: Mutex<RateLimiter>,
}

impl Archive {
    /// It sends no request, so it succeeds while the store is down.
    pub fn open(location: &ArchiveLocation, network: Arc<Network>) -> Result<Self> {
        let convert_pair = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            name.into_string().ok().zip(value.into_string().ok())
        };
        Self::open_with_variables(location, network, &std::env::vars_os().filter_map(convert_pair).collect())
    }

    /// Takes the `AWS_*` settings from `variables` instead of the environment.
    pub fn open_with_variables(
        location: &ArchiveLocation,
        network: Arc<Network>,
        variables: &BTreeMap<String, String>,
    ) -> Result<Self> {
        let objects = Objects::open(location, network, variables);
        Ok(Self::new(
            location.clone(),
            objects.with_context(|| format!("cannot open the archive {location}"))?,
        ))
    }

    fn new(location: ArchiveLocation, objects: Objects) -> Self {
        Self {
            pair_stores: objects
                .split_pair()
                .into_iter()
                .map(|(location, objects)| Self::new(location, objects))
                .collect(),
            objects,
            location,
            cache: ListingCache::default(),
            uncertified_blocks: BTreeMap::new(),
            stored_handover_counts: Mutex::default(),
            expects_marker: false,
            has_met_later_restore: false.into(),
            clock: Clock::new(),
            log_limiter: Mutex::new(RateLimiter::new(MAX_LOG_LINES_PER_S, 1)),
        }
    }

    /// Returns another handle of the same stores, with its own caches.
    pub fn duplicate_handle(&self) -> Self {
        Self::new(self.location.clone(), self.objects.clone())
    }

    /// Repeats each operation that the store fails. It serves work that takes hours, and that an error ends.
    pub fn with_retries(mut self) -> Self {
        self.objects.max_retry_count = MAX_RETRY_COUNT;
        self.pair_stores = self.pair_stores.into_iter().map(Self::with_retries).collect();
        self
    }

    /// Tells an archiver that has restarted itself that an empty location has lost its objects, and is not a new one.
    pub fn with_expected_marker(mut self, expects_marker: bool) -> Self {
        self.expects_marker = expects_marker;
        self
    }

    /// Ignores the restores that genesis lacks, and their blocks. It serves a process that learns the current generation from
    /// validators, so that a drill that writes to the same archive cannot stop it.
    pub fn without_later_restores(mut self) -> Self {
        self.objects.ignores_later_restores = true;
        self.pair_stores = self.pair_stores.into_iter().map(Self::without_later_restores).collect();
        self
    }

    /// Returns whether a read has failed because the archive has a restore that genesis lacks.
    pub fn has_met_later_restore(&self) -> bool {
        self.has_met_later_restore.load(Ordering::Relaxed)
    }

    /// Makes [`Self::read_verified_blocks`] and [`Self::find_last_height`] continue with the blocks that only f+1 validators
    /// have signed. Those may not be final while a committee runs, so it serves only a restore. `start_headers` are those
    /// from which it replays, indexed by shard.
    pub fn with_uncertified_blocks(mut self, start_headers: &[BlockHeader]) -> Result<Self, ArchiveError> {
        for shard in self.objects.network.clone().shards() {
            let result = self.get_segments(shard).read_uncertified_chain(start_headers.get(shard.index()));
            for block in self.report_error(self.confirm_absence(result, |_| true))? {
                self.uncertified_blocks.insert((shard, block.certificate.header.height), block);
            }
        }
        Ok(self)
    }

    /// Returns the blocks that [`Self::with_uncertified_blocks`] has added, in ascending order.
    pub fn iter_uncertified_ids(&self) -> impl Iterator<Item = BlockId> {
        self.uncertified_blocks.values().map(|block| block.certificate.header.compute_id())
    }

    /// Returns the uncertified blocks of `shard` above [`Self::find_last_height`], with `None` for a damaged one. A missing
    /// or damaged object separates them from the verified chain, so a restore discards them.
    pub fn read_unlinked_blocks(
        &self,
        shard: ShardId,
    ) -> Result<BTreeMap<Height, Option<CertifiedBlock>>, ArchiveError> {
        let (segments, last_height) = (self.get_segments(shard), self.find_last_height(shard)?);
        let last_hash = match self.uncertified_blocks.get(&(shard, last_height)) {
            Some(block) => Ok(Some(block.certificate.header.compute_hash())),
            None => segments.read_header_hash(last_height),
        };
        let result = last_hash.and_then(|last_hash| segments.read_unlinked_blocks(last_height, last_hash));
        self.report_error(self.confirm_absence(result, |_| true))
    }

    /// Returns consecutive blocks from `first_height` that verify against genesis, or none if the archive lacks that
    /// height. It reads several segments at once.
    pub fn read_verified_blocks(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Vec<CertifiedBlock>, ArchiveError> {
        if let Some(block) = self.uncertified_blocks.get(&(shard, first_height)) {
            return Ok(vec![block.clone()]);
        }
        let result = self.get_segments(shard).read_range(first_height, Certificates::Verify);
        self.report_error(self.confirm_absence(result, Vec::is_empty))
    }

    /// Like [`Self::read_verified_blocks`], but several times faster for small blocks. Headers, entries and events are
    /// verified, but most blocks through a successor, so their own signatures must not be used as proofs.
    pub fn read_verified_chain(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Vec<CertifiedBlock>, ArchiveError> {
        let result = self.get_segments(shard).read_verified_chain(first_height);
        self.report_error(self.confirm_absence(result, Vec::is_empty))
    }

    /// Returns the last height of `shard` that the archive is known to have had, whether or not it is still readable.
    pub fn find_last_height(&self, shard: ShardId) -> Result<Height, ArchiveError> {
        let result = self.confirm_absence(self.get_segments(shard).find_last_named_height(), |_| true);
        let uncertified = self.uncertified_blocks.range((shard, Height(0))..=(shard, Height::MAX));
        Ok(uncertified.map(|((_, height), _)| *height).fold(self.report_error(result)?, Height::max))
    }

    /// Checks that this network's archive is at the location, and that it can be listed and read.
    pub fn probe_reading(&self) -> Result<()> {
        let probe = || {
            self.pair_stores.iter().try_for_each(Self::probe_reading)?;
            if let ArchiveLocation::Directory(path) = &self.location {
                std::fs::read_dir(path).context("cannot open the directory")?;
            }
            self.objects.list_objects(PROBE_NAME.0, |_, _| None::<()>)?;
            self.require_marker()?;
            self.load_handovers()?;
            self.require_current_genesis()
        };
        probe().with_context(|| format!("the archive {} is not readable", self.location))
    }

    /// Logs an error until [`Self::probe_reading`] succeeds. It serves readers that must start while the store is down.
    pub fn probe_in_background(self: &Arc<Self>) {
        let (archive, span) = (Arc::downgrade(self), tracing::Span::current());
        std::thread::spawn(move || {
            let (_span, mut delay) = (span.entered(), MIN_PROBE_DELAY);
            // An archiver that starts at the same time has yet to write the marker.
            std::thread::sleep(delay);
            while let Some(Err(error)) = archive.upgrade().map(|archive| archive.probe_reading()) {
                tracing::error!("{error:#}");
                delay = (4 * delay).min(MAX_PROBE_DELAY);
                std::thread::sleep(delay);
            }
        });
    }

    /// Checks that the store has every operation that archiving needs.
    pub(crate) fn probe_writing(&self) -> Result<()> {
        if !self.pair_stores.is_empty() {
            return self.pair_stores.iter().try_for_each(Self::probe_writing);
        }
        let (directory, file_name) = PROBE_NAME;
        let probe = || {
            if let ArchiveLocation::Directory(path) = &self.location
                && let Some(parent) = path.parent()
            {
                ensure!(parent.try_exists()?, "its parent directory {} does not exist", parent.display());
            }
            let name = format!("{directory}/{file_name}");
            self.objects.write(&name, Default::default())?;
            ensure!(
                self.objects.read(&name, 0)?.is_some(),
                "the store has accepted {name}, but does not return it"
            );
            let names = self.objects.list_objects(directory, |name, _| (name == file_name).then_some(()))?;
            ensure!(!names.is_empty(), "the store has accepted {name}, but does not list it");
            Ok(())
        };
        probe().with_context(|| format!("the archive {} is not usable", self.location))
    }

    /// Like [`Self::probe_writing`], but it also needs some free space.
    pub(crate) fn probe_capacity(&self) -> Result<()> {
        self.probe_writing()?;
        let result = self.objects.write(CAPACITY_PROBE_NAME, vec![0; CAPACITY_PROBE_BYTES].into());
        // A store may refuse deletions.
        _ = self.objects.delete(CAPACITY_PROBE_NAME);
        result.with_context(|| format!("the archive {} is not usable", self.location))
    }

    pub(crate) fn is_pair(&self) -> bool {
        !self.pair_stores.is_empty()
    }

    /// Returns each store of a pair by itself.
    pub(crate) fn into_stores(self) -> Vec<Self> {
        self.pair_stores
    }

    pub(crate) fn has_marker(&self) -> Result<bool> {
        Ok(self.has_object(MARKER_NAME)? || self.has_object(OLD_MARKER_NAME)?)
    }

    /// Writes the marker of this format unless it exists, and returns whether the location had no marker at all.
    pub(crate) fn create_marker(&self) -> Result<bool> {
        if self.has_object(MARKER_NAME)? {
            return Ok(false);
        }
        for store in &self.pair_stores {
            if !store.has_object(MARKER_NAME)? {
                tracing::warn!(location = %store.location, "this store of the archive has no marker");
            }
        }
        let is_new = !self.has_object(OLD_MARKER_NAME)?;
        self.objects.write(MARKER_NAME, Default::default())?;
        Ok(is_new)
    }

    fn has_object(&self, name: &str) -> Result<bool> {
        Ok(ignore_damage(self.objects.read(name, 0))?.is_some())
    }

    fn require_marker(&self) -> Result<()> {
        ensure!(
            self.has_marker()?,
            "no archiver of network {} has written to it, or it is not mounted",
            self.objects.network.id
        );
        Ok(())
    }

    /// Returns `result`. If that `implies_absence` of an object, the archive must still be at its location afterwards.
    pub(crate) fn confirm_absence<T>(
        &self,
        result: Result<T>,
        implies_absence: impl FnOnce(&T) -> bool,
    ) -> Result<T> {
        let value = result?;
        if implies_absence(&value) {
            self.require_marker()?;
        }
        Ok(value)
    }

    pub(crate) fn list_stores(&self) -> &[Self] {
        if self.pair_stores.is_empty() { std::slice::from_ref(self) } else { &self.pair_stores }
    }

    /// Returns the first value that a store has. It returns `None` only if every store has answered.
    fn read_from_any_store<T>(
        &self,
        read: impl Fn(&Self) -> Result<Option<T>>,
    ) -> Result<Option<T>, ArchiveError> {
        let mut absence = Ok(None);
        for store in self.list_stores() {
            match store.report_error(read(store)) {
                Ok(Some(value)) => return Ok(Some(value)),
                result => absence = absence.and(result),
            }
        }
        absence
    }

    pub(crate) fn get_segments(&self, shard: ShardId) -> Segments<'_> {
        Segments { objects: &self.objects, cache: &self.cache, shard }
    }

    pub(crate) fn get_volume(&self, root: Digest) -> ArchivedVolume<'_> {
        ArchivedVolume { objects: &self.objects, root }
    }

    pub(crate) fn report_error<T>(&self, result: Result<T>) -> Result<T, ArchiveError> {
        result.map_err(|error| {
            self.has_met_later_restore.fetch_or(error.is::<OutdatedGenesis>(), Ordering::Relaxed);
            let message = format!("archive {}: {error:#}", self.location);
            if self.log_limiter.lock().unwrap_or_else(PoisonError::into_inner).try_spend(1, self.clock.now())
            {
                tracing::warn!("{message}");
            }
            match error.is::<DamagedObject>() {
                true => ArchiveError::Damaged(message),
                false => ArchiveError::Unreachable(message),
            }
        })
    }
}

impl ArchiveReader for Archive {
    fn read_segment(&self, shard: ShardId, id: &SegmentId) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        let segments = self.get_segments(shard);
        self.report_error(segments.read_segment(&segments.get_name(*id)))
    }

    fn find_blocks(
        &self,
        shard: ShardId,
        first_height: Height,
        is_accepted: &dyn Fn(&AuthenticatedClient) -> bool,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        self.report_error(self.get_segments(shard).read_blocks(first_height, is_accepted))
    }

    fn find_next_segment(&self, shard: ShardId, height: Height) -> Result<Option<Height>, ArchiveError> {
        // The first check covers the read that has found no block at `height`.
        let result = self.require_marker().and_then(|()| self.get_segments(shard).find_next_start(height));
        self.report_error(self.confirm_absence(result, |_| true))
    }

    fn read_blocks_from_any_store(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        self.read_from_any_store(|store| store.get_segments(shard).read_blocks(first_height, &|_| true))
    }

    fn find_next_segment_in_any_store(
        &self,
        shard: ShardId,
        height: Height,
    ) -> Result<Option<Height>, ArchiveError> {
        let heights = self.list_stores().iter().map(|store| store.find_next_segment(shard, height));
        Ok(heights.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().min())
    }

    fn read_header_path(
        &self,
        shard: ShardId,
        height: Height,
    ) -> Result<Option<mojave_types::HeaderPath>, ArchiveError> {
        self.read_from_any_store(|store| store.build_header_path(shard, height))
    }

    fn read_nodes(&self, root: &Digest, key: VolumeKey) -> Result<Vec<ProvenPages>, ArchiveError> {
        let read_nodes = |store: &Self| {
            Ok(Some(store.get_volume(*root).read_nodes(key)?).filter(|nodes| !nodes.is_empty()))
        };
        self.read_from_any_store(read_nodes).map(Option::unwrap_or_default)
    }
}
