//! The inputs of a shard's execution in the archive: commits, checkpoints and staged buckets.
//!
//! A restore verifies them against certificates, so they need no confirmation.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, PoisonError};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_bulk};
use mojave_recovery::{
    ArchivedCommit, CertificatePage, InputSource, RowPart, SourceTip, Sources, download_rows,
};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage, ManifestVerifier};
use mojave_types::{BlockHeader, Height, MAX_REPLY_FRAME_BYTES, ShardId, decode, encode};

use crate::archive::{Archive, MAX_RETRY_COUNT};
use crate::header_hashes::HeaderHashes;
use crate::objects::{DamagedObject, ignore_damage};

/// An object takes no further commit from this size on.
pub const TARGET_COMMITS_BYTES: usize = 8 << 20;
const MAX_OBJECT_BYTES: u64 = 2 * MAX_REPLY_FRAME_BYTES as u64;
/// Before protocol 6, a chunk is as large as its largest row.
const MAX_CHUNK_BYTES: usize = 1 << 30;
/// The heights of one directory. An object of commits spans fewer.
const GROUP_HEIGHTS: u64 = 16_384;
/// Per generation. A restore needs an older one only if all of these are unusable.
const MAX_LISTED_CHECKPOINTS: usize = 16;
const LINK_PREFIX: &str = "link-";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Commits,
    Checkpoints,
    /// An empty object for each use of some rows, which precedes them. Its digest is the root of their manifest.
    Roots,
    /// The signed proposals and votes that decide the uncertified commits before the cut of a restore.
    Votes,
}

/// The file name of an object. The heights are those of the block before its commits and of their last one, or else equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ObjectId {
    start: Height,
    end: Height,
    digest: Digest,
}

fn parse_id(name: &str) -> Option<ObjectId> {
    let [start, end, digest] = <[&str; 3]>::try_from(name.split('-').collect::<Vec<_>>()).ok()?;
    Some(ObjectId {
        start: Height(start.parse().ok()?),
        end: Height(end.parse().ok()?),
        digest: digest.parse().ok()?,
    })
}

pub fn count_commit_bytes(archived: &ArchivedCommit) -> usize {
    borsh::object_length(archived).unwrap_or(0)
}

pub struct ArchivedInputs<'a> {
    archive: &'a Archive,
    shard: ShardId,
    /// The objects of commits by generation and group, as first listed.
    commit_ids: Mutex<BTreeMap<(usize, u64), Vec<ObjectId>>>,
    /// By root, as first listed.
    linked_keys: Mutex<BTreeMap<Digest, Vec<Digest>>>,
}

impl<'a> ArchivedInputs<'a> {
    pub fn new(archive: &'a Archive, shard: ShardId) -> Self {
        Self { archive, shard, commit_ids: Mutex::default(), linked_keys: Mutex::default() }
    }

    fn get_directory(&self, kind: Kind, generation: usize) -> String {
        let kind = ["commits", "checkpoints", "roots", "votes"][kind as usize];
        format!("inputs/{}/{kind}/{generation:06}", self.shard)
    }

    fn get_name(&self, kind: Kind, generation: usize, ObjectId { start, end, digest }: ObjectId) -> String {
        let (directory, group) = (self.get_directory(kind, generation), start.0 / GROUP_HEIGHTS);
        format!("{directory}/{group:010}/{:014}-{:014}-{digest}", start.0, end.0)
    }

    fn get_rows_directory(&self, root: Digest) -> String {
        format!("inputs/{}/rows/{root}", self.shard)
    }

    /// Returns them in ascending order.
    fn list_group(&self, kind: Kind, generation: usize, group: u64) -> Result<Vec<ObjectId>> {
        let directory = format!("{}/{group:010}", self.get_directory(kind, generation));
        let parse_object = |name: &str, _| parse_id(name).filter(|id| id.start.0 / GROUP_HEIGHTS == group);
        let mut ids = self.archive.objects.list_objects(&directory, parse_object)?;
        ids.sort_unstable();
        Ok(ids)
    }

    /// Visits the objects in descending order, until `visit` returns false.
    fn visit_ids(
        &self,
        kind: Kind,
        generation: usize,
        mut visit: impl FnMut(ObjectId) -> Result<bool>,
    ) -> Result<()> {
        for group in
            self.archive.objects.list_directories(&self.get_directory(kind, generation))?.into_iter().rev()
        {
            for id in self.list_group(kind, generation, group)?.into_iter().rev() {
                if !visit(id)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// A damaged object counts as missing.
    fn read_value<T: BorshDeserialize>(
        &self,
        kind: Kind,
        generation: usize,
        id: ObjectId,
    ) -> Result<Option<T>> {
        let name = self.get_name(kind, generation, id);
        let decode_object = |bytes: bytes::Bytes| {
            Ok(decode(&bytes)
                .ok()
                .filter(|_| hash_bulk(&bytes) == id.digest)
                .ok_or(DamagedObject(name.clone()))?)
        };
        ignore_damage(
            self.archive
                .objects
                .read(&name, MAX_OBJECT_BYTES)
                .and_then(|bytes| bytes.map(decode_object).transpose()),
        )
    }

    fn write_value(
        &self,
        (kind, generation): (Kind, usize),
        (start, end): (Height, Height),
        value: &(impl BorshSerialize + ?Sized),
    ) -> Result<()> {
        let bytes = borsh::to_vec(value)?;
        let name = self.get_name(kind, generation, ObjectId { start, end, digest: hash_bulk(&bytes) });
        self.archive.objects.write_and_read_back(&name, bytes.into())
    }

    /// `commits` must be consecutive and of one generation.
    pub fn store_commits(&self, mut commits: &[ArchivedCommit]) -> Result<()> {
        while let Some(first) = commits.first() {
            let mut size_bytes = 0;
            let is_fitting = |archived: &&ArchivedCommit| {
                size_bytes += count_commit_bytes(archived);
                size_bytes < 2 * TARGET_COMMITS_BYTES
                    && archived.get_height() - first.previous_height < GROUP_HEIGHTS
            };
            let (run, remainder) = commits.split_at(commits.iter().take_while(is_fitting).count().max(1));
            let generation = first.certificate.header.epoch.get_generation();
            self.write_value(
                (Kind::Commits, generation),
                (first.previous_height, run[run.len() - 1].get_height()),
                run,
            )?;
            commits = remainder;
        }
        Ok(())
    }

    /// Stores the log `records` that decide the uncertified commits up to `last_header`.
    pub fn store_signed_records(&self, last_header: &BlockHeader, records: &[&[u8]]) -> Result<()> {
        self.write_value(
            (Kind::Votes, last_header.epoch.get_generation()),
            (last_header.height, last_header.height),
            records,
        )
    }

    /// Returns the records of each call of [`Self::store_signed_records`] for a block of `generation` above `height`.
    pub fn read_signed_records(&self, generation: usize, height: Height) -> Result<Vec<Vec<Vec<u8>>>> {
        let mut record_lists = Vec::new();
        let result = self.visit_ids(Kind::Votes, generation, |id| {
            if id.end > height {
                record_lists.extend(self.read_value::<Vec<Vec<u8>>>(Kind::Votes, generation, id)?);
            }
            Ok(id.end > height)
        });
        self.archive.confirm_absence(result.map(|()| record_lists), Vec::is_empty)
    }

    /// Records that the block at `height` of `generation` needs the rows with the manifest `root`. It must precede them.
    pub(crate) fn record_row_use(&self, (generation, height): (usize, Height), root: Digest) -> Result<()> {
        let id = ObjectId { start: height, end: height, digest: root };
        self.archive.objects.write(&self.get_name(Kind::Roots, generation, id), Default::default())
    }

    /// Makes readers take the chunks that the rows `root` lack from the export `key`, which the block at `height` of
    /// `generation` then needs too. Returns how many of its first chunks exist.
    pub(crate) fn link_export(
        &self,
        (generation, height): (usize, Height),
        root: Digest,
        key: Digest,
    ) -> Result<usize> {
        let objects = &self.archive.objects;
        self.record_row_use((generation, height), key)?;
        objects.write_and_read_back(
            &format!("{}/{LINK_PREFIX}{key}", self.get_rows_directory(root)),
            Default::default(),
        )?;
        // Another archiver may have deleted them before that use was recorded.
        Ok(self
            .list_chunk_indexes(key)?
            .into_iter()
            .enumerate()
            .take_while(|(expected, index)| expected == index)
            .count())
    }

    fn list_chunk_indexes(&self, root: Digest) -> Result<BTreeSet<usize>> {
        let directory = self.get_rows_directory(root);
        self.archive.objects.list_objects(&directory, |name, _| name.parse().ok()).map(BTreeSet::from_iter)
    }

    /// Returns whether the manifest `root` is intact, and each of its chunks is listed.
    pub(crate) fn has_listed_rows(&self, root: Digest) -> Result<bool> {
        let (mut verifier, mut chunk_count) = (ManifestVerifier::new(root), 0);
        while let Some(index) = verifier.get_next_page_index() {
            match self.read_manifest_page(root, index)?.filter(|page| verifier.push_page(page)) {
                Some(page) => chunk_count += page.chunks.len(),
                None => return Ok(false),
            }
        }
        let mut indexes = self.list_chunk_indexes(root)?;
        for key in self.list_linked_keys(root)? {
            indexes.extend(self.list_chunk_indexes(key)?);
        }
        Ok(indexes.range(..chunk_count).count() == chunk_count)
    }

    /// Returns the keys of the exports that have chunks of the rows `root`.
    fn list_linked_keys(&self, root: Digest) -> Result<Vec<Digest>> {
        let mut linked_keys = self.linked_keys.lock().unwrap_or_else(PoisonError::into_inner);
        if let Entry::Vacant(entry) = linked_keys.entry(root) {
            let parse_key = |name: &str, _| name.strip_prefix(LINK_PREFIX)?.parse().ok();
            entry.insert(self.archive.objects.list_objects(&self.get_rows_directory(root), parse_key)?);
        }
        Ok(linked_keys[&root].clone())
    }

    pub(crate) fn store_page(&self, root: Digest, index: usize, page: &ManifestPage) -> Result<()> {
        self.archive.objects.write_and_read_back(
            &format!("{}/page-{index:06}", self.get_rows_directory(root)),
            encode(page).into(),
        )
    }

    /// One failed write must not discard a download of thousands.
    pub(crate) fn store_chunk_with_retries(&self, root: Digest, index: usize, chunk: &[u8]) -> Result<()> {
        let mut objects = self.archive.objects.clone();
        objects.max_retry_count = MAX_RETRY_COUNT;
        let name = format!("{}/{index:08}", self.get_rows_directory(root));
        objects.write_and_read_back(&name, lz4_flex::block::compress_prepend_size(chunk).into())
    }

    /// Copies the rows with the manifest `root`, which the block at `height` of `generation` needs. Returns their size, or
    /// `None` if `sources` lack a part.
    pub fn store_rows(
        &self,
        (generation, height): (usize, Height),
        root: Digest,
        sources: Sources<'_>,
    ) -> Result<Option<usize>> {
        self.record_row_use((generation, height), root)?;
        let mut size_bytes = 0;
        let is_complete = download_rows(sources, root, |part| match part {
            RowPart::Page { index, page } => self.store_page(root, index, &page),
            RowPart::Chunks { first_index, chunks } => std::thread::scope(|scope| {
                size_bytes += chunks.iter().map(Vec::len).sum::<usize>();
                let start_write = |(index, chunk): (usize, Vec<u8>)| {
                    scope.spawn(move || self.store_chunk_with_retries(root, index, &chunk))
                };
                let writes: Vec<_> = (first_index..).zip(chunks).map(start_write).collect();
                writes.into_iter().try_for_each(|write| write.join().expect("a write does not panic"))
            }),
        })?;
        Ok(is_complete.then_some(size_bytes))
    }

    /// Its rows must be stored.
    pub fn store_checkpoint(&self, checkpoint: &CertifiedCheckpoint) -> Result<()> {
        let header = &checkpoint.certificate.header;
        self.write_value(
            (Kind::Checkpoints, header.epoch.get_generation()),
            (header.height, header.height),
            checkpoint,
        )
    }

    /// Returns a generation after that of genesis that has a commit.
    pub(crate) fn find_later_generation(&self) -> Result<Option<usize>> {
        let objects = &self.archive.objects;
        for generation in objects.list_directories(&format!("inputs/{}/commits", self.shard))? {
            let (generation, mut has_commit) = (generation as usize, false);
            if generation > objects.network.get_generation() {
                self.visit_ids(Kind::Commits, generation, |_| {
                    has_commit = true;
                    Ok(false)
                })?;
            }
            if has_commit {
                return Ok(Some(generation));
            }
        }
        Ok(None)
    }

    /// Returns the height of the last commit of the newest generation whose certificate is valid.
    pub fn find_last_height(&self) -> Result<Option<Height>> {
        self.search_last_commits(Height::MAX, |_| Ok(true))
    }

    /// Like [`Self::find_last_height`], but only for a commit that the archived blocks include and do not contradict. An
    /// archiver of 0.2.0 stored the commits of forks.
    pub(crate) fn find_resume_height(&self) -> Result<Option<Height>> {
        let max_height = self.archive.get_segments(self.shard).find_last_named_height()?;
        let mut hashes = HeaderHashes::new(self.archive, self.shard);
        self.search_last_commits(max_height, |header| Ok(!hashes.is_contradicted(header)?))
    }

    /// Returns the last certified commit up to `max_height` that `is_accepted`. It tries one of each object, newest first.
    fn search_last_commits(
        &self,
        max_height: Height,
        mut is_accepted: impl FnMut(&BlockHeader) -> Result<bool>,
    ) -> Result<Option<Height>> {
        let (network, mut height) = (&self.archive.objects.network, None);
        self.visit_ids(Kind::Commits, network.get_generation(), |id| {
            if id.start < max_height
                && let Some(run) =
                    self.read_value::<Vec<ArchivedCommit>>(Kind::Commits, network.get_generation(), id)?
                && let Some(last) = run.iter().rfind(|archived| archived.get_height() <= max_height)
                && last.certificate.verify(network, &mut rand::rng()).is_ok()
                && is_accepted(&last.certificate.header)?
            {
                height = Some(last.get_height());
            }
            Ok(height.is_none())
        })?;
        Ok(height)
    }

    fn read_runs(&self, generation: usize, height: Height) -> Result<Vec<Vec<ArchivedCommit>>> {
        let (last_group, mut ids) = (height.0 / GROUP_HEIGHTS, Vec::new());
        for group in last_group.saturating_sub(1)..=last_group {
            let mut listings = self.commit_ids.lock().unwrap_or_else(PoisonError::into_inner);
            if let Entry::Vacant(entry) = listings.entry((generation, group)) {
                entry.insert(self.list_group(Kind::Commits, generation, group)?);
            }
            ids.extend(
                listings[&(generation, group)].iter().filter(|id| (id.start..id.end).contains(&height)),
            );
        }
        let read_run = |id| {
            let mut run: Vec<ArchivedCommit> =
                self.read_value(Kind::Commits, generation, id)?.unwrap_or_default();
            run.retain(|archived| archived.previous_height >= height);
            Ok(run)
        };
        ids.into_iter().map(read_run).collect()
    }

    fn read_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>> {
        let mut checkpoints = Vec::new();
        for generation in 0..=self.archive.objects.network.get_generation() {
            let end_count = checkpoints.len() + MAX_LISTED_CHECKPOINTS;
            let last_height = self.archive.objects.network.get_last_kept_height(self.shard, generation);
            self.visit_ids(Kind::Checkpoints, generation, |id| {
                if id.start <= last_height {
                    checkpoints.extend(self.read_value::<CertifiedCheckpoint>(
                        Kind::Checkpoints,
                        generation,
                        id,
                    )?);
                }
                Ok(checkpoints.len() < end_count)
            })?;
        }
        Ok(checkpoints)
    }

    fn read_row_object(&self, root: Digest, file_name: &str) -> Result<Option<bytes::Bytes>, ArchiveError> {
        let name = format!("{}/{file_name}", self.get_rows_directory(root));
        let max_bytes = lz4_flex::block::get_maximum_output_size(MAX_CHUNK_BYTES) as u64;
        let result = ignore_damage(self.archive.objects.read(&name, max_bytes));
        self.archive.report_error(self.archive.confirm_absence(result, Option::is_none))
    }

    /// Returns those of the newest generation.
    pub(crate) fn read_checkpoints_at(&self, height: Height) -> Result<Vec<CertifiedCheckpoint>> {
        let generation = self.archive.objects.network.get_generation();
        let ids = self.list_group(Kind::Checkpoints, generation, height.0 / GROUP_HEIGHTS)?.into_iter();
        let read_checkpoint = |id| self.read_value(Kind::Checkpoints, generation, id).transpose();
        ids.filter(|id| id.start == height).filter_map(read_checkpoint).collect()
    }

    /// Lists the checkpoint at `height` of the newest generation, unless that is genesis, and the commits from there to
    /// `last_height`. Returns the first block whose state a missing one makes unreachable.
    pub(crate) fn find_unlisted_height(
        &self,
        mut height: Height,
        last_height: Height,
    ) -> Result<Option<Height>> {
        let (generation, group) = (self.archive.objects.network.get_generation(), height.0 / GROUP_HEIGHTS);
        if height > Height(0)
            && self.list_group(Kind::Checkpoints, generation, group)?.iter().all(|id| id.start != height)
        {
            return Ok(Some(height));
        }
        let mut ids = Vec::new();
        // The previous group is needed only if an object that starts there is the first.
        for group in (group.saturating_sub(1)..=last_height.0 / GROUP_HEIGHTS).rev() {
            if height < last_height && ids.iter().all(|id: &ObjectId| !(id.start..id.end).contains(&height)) {
                ids.extend(self.list_group(Kind::Commits, generation, group)?);
            }
        }
        ids.sort_unstable();
        for id in ids {
            height = if id.start <= height { height.max(id.end) } else { height };
        }
        Ok((height < last_height).then_some(height + 1))
    }

    /// Deletes what only a replay from before the checkpoint at `height` of the newest generation needs. It keeps the rows
    /// for whose root `start_deletion` returns false.
    pub(crate) fn delete_inputs_before(
        &self,
        height: Height,
        mut start_deletion: impl FnMut(Digest) -> bool,
    ) -> Result<()> {
        let (objects, newest) = (&self.archive.objects, self.archive.objects.network.get_generation());
        let next_commits =
            self.read_runs(newest, height)?.into_iter().filter_map(|run| run.into_iter().next());
        let mut kept_roots: BTreeSet<_> = next_commits.flat_map(|archived| archived.bucket_roots).collect();
        for root in kept_roots.clone() {
            kept_roots.extend(self.list_linked_keys(root)?);
        }
        // A checkpoint goes before its rows, and those before the object that names them.
        for kind in [Kind::Checkpoints, Kind::Commits, Kind::Votes, Kind::Roots] {
            for generation in (0..=newest).rev() {
                self.visit_ids(kind, generation, |id| {
                    if generation == newest && (id.start >= height || id.end > height) {
                        kept_roots.extend((kind == Kind::Roots).then_some(id.digest));
                    } else if kind != Kind::Roots {
                        objects.delete(&self.get_name(kind, generation, id))?;
                    } else if !kept_roots.contains(&id.digest) && start_deletion(id.digest) {
                        objects.delete_directory(&self.get_rows_directory(id.digest))?;
                        objects.delete(&self.get_name(kind, generation, id))?;
                    }
                    Ok(true)
                })?;
            }
        }
        Ok(())
    }
}

impl ArchivedInputs<'_> {
    /// Only the newest generation counts. The cut of its restore bounds the earlier ones.
    fn find_tip(&self) -> Result<SourceTip> {
        let network = &self.archive.objects.network;
        let (generation, mut tip) = (network.get_generation(), SourceTip::default());
        tip.block_height = self.archive.get_segments(self.shard).find_last_named_height()?;
        self.visit_ids(Kind::Commits, generation, |id| {
            let run = self.read_value::<Vec<ArchivedCommit>>(Kind::Commits, generation, id)?;
            tip.input_height = tip.input_height.max(if run.is_none() { id.end } else { Height(0) });
            let mut certificates = run.into_iter().flatten().map(|archived| archived.certificate);
            tip.certificate =
                certificates.rfind(|certificate| certificate.verify(network, &mut rand::rng()).is_ok());
            Ok(tip.certificate.is_none())
        })?;
        self.visit_ids(Kind::Checkpoints, generation, |id| {
            let is_damaged =
                self.read_value::<CertifiedCheckpoint>(Kind::Checkpoints, generation, id)?.is_none();
            tip.input_height = tip.input_height.max(if is_damaged { id.end } else { Height(0) });
            Ok(is_damaged)
        })?;
        Ok(tip)
    }
}

impl InputSource for ArchivedInputs<'_> {
    fn read_tip(&self) -> Result<SourceTip, ArchiveError> {
        self.archive.report_error(self.archive.confirm_absence(self.find_tip(), |_| true))
    }

    fn read_certificates(&self, first_height: Height) -> Result<CertificatePage, ArchiveError> {
        let result = self.archive.get_segments(self.shard).read_certificates(first_height);
        self.archive.report_error(self.archive.confirm_absence(result, |page| page.certificates.is_empty()))
    }

    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        self.archive.report_error(self.archive.confirm_absence(self.read_checkpoints(), |_| true))
    }

    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        Ok(self.read_row_object(root, &format!("page-{index:06}"))?.and_then(|bytes| decode(&bytes).ok()))
    }

    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        let decompress = |bytes: bytes::Bytes| {
            let (size_bytes, body) = lz4_flex::block::uncompressed_size(&bytes).ok()?;
            (size_bytes <= MAX_CHUNK_BYTES).then(|| lz4_flex::block::decompress(body, size_bytes).ok())?
        };
        let file_name = format!("{index:08}");
        let mut chunk = self.read_row_object(root, &file_name)?.and_then(decompress);
        if chunk.is_none() {
            let keys = self.archive.report_error(self.list_linked_keys(root))?;
            let read_linked = |key| {
                self.read_row_object(key, &file_name).map(|bytes| bytes.and_then(decompress)).transpose()
            };
            chunk = keys.into_iter().find_map(read_linked).transpose()?;
        }
        Ok(chunk)
    }

    fn read_commits(
        &self,
        generation: usize,
        height: Height,
    ) -> Result<Vec<Vec<ArchivedCommit>>, ArchiveError> {
        let is_absent = |runs: &Vec<Vec<_>>| runs.iter().all(Vec::is_empty);
        self.archive.report_error(self.archive.confirm_absence(self.read_runs(generation, height), is_absent))
    }
}
