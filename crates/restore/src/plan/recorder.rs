//! Keeps what the planning run executes and the hosts' archive lacks.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use mojave_archive::Archive;
use mojave_consensus::{Commit, SignedRecord, decode_position_floor};
use mojave_crypto::Digest;
use mojave_execution::{CacheConfig, Executor};
use mojave_recovery::{ArchivedCommit, Origin, PlanEnvironment, PlanError, ReplayedCommit};
use mojave_sync::StateStore;
use mojave_types::storage::StateReader;
use mojave_types::volume::SealTask;
use mojave_types::{BlockHeader, Certificate, Height, Network, Round, ShardId, encode};

use crate::progress::{RestoreProgress, lock};
use crate::scratch_stores::{ScratchStores, convert_error, divide_cache};

/// Returns a certificate that only a restore's `uncertified_blocks` can authenticate.
pub fn create_unsigned_certificate(header: BlockHeader) -> Certificate {
    Certificate { header, descendants: Vec::new(), signers: Default::default(), signatures: Vec::new() }
}

#[derive(Default)]
pub struct ShardRecord {
    /// Of all replayed blocks.
    pub headers: Vec<BlockHeader>,
    /// The commits to store. One from the logs has an unsigned certificate.
    pub commits: Vec<ArchivedCommit>,
    /// The blocks to store, encoded without their certificates.
    pub block_bodies: BTreeMap<Height, Vec<u8>>,
    /// The known ones of those blocks.
    pub certificates: BTreeMap<Height, Certificate>,
    /// The staged buckets of all replayed commits, each with the first block that needs it.
    pub buckets: BTreeMap<Digest, BlockHeader>,
    /// The proposals and votes from which the commits of the logs follow.
    pub signed_records: Vec<SignedRecord>,
    /// For each of those commits, the lowest round that it can concern. By the height before it.
    pub floor_rounds: BTreeMap<Height, Round>,
}

/// Which of its results the run keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Recording {
    /// Only the headers, for a rehearsal.
    Headers,
    /// What the archive that it reads lacks.
    Missing,
    /// What another archive needs: all commits, and the last blocks.
    Copy,
}

pub struct Recorder<'a> {
    pub archive: &'a Archive,
    pub recording: Recording,
    pub allows_imbalance: bool,
    /// The number of the restores that are final.
    pub generation: usize,
    /// The last block of each shard that the sources had before the run.
    pub known_heights: Vec<Height>,
    pub stores: ScratchStores<'a>,
    pub progress: &'a RestoreProgress,
    pub records: Vec<Mutex<ShardRecord>>,
}

impl PlanEnvironment for Recorder<'_> {
    fn create_store(&self, shard: ShardId) -> Result<Arc<dyn StateStore>, PlanError> {
        *lock(&self.records[shard.index()]) = ShardRecord::default();
        self.stores.create_store(shard).map_err(convert_error)
    }

    fn get_cache_config(&self) -> CacheConfig {
        divide_cache(self.records.len())
    }

    fn find_target_height(&self, shard: ShardId) -> Option<Height> {
        (self.recording != Recording::Missing).then(|| self.known_heights[shard.index()])
    }

    fn allows_imbalance(&self) -> bool {
        self.allows_imbalance
    }

    fn observe_next_commit(
        &self,
        _: &Network,
        executor: &Executor,
        _: &Commit,
        origin: &Origin,
    ) -> Result<(), PlanError> {
        if !matches!(origin, Origin::Archived { .. }) {
            let position = executor.get_position().filter(|_| !executor.has_ended_term());
            let floor_rounds = &mut lock(&self.records[executor.get_header().shard.index()]).floor_rounds;
            floor_rounds.insert(executor.get_height(), position.map_or(Round(0), decode_position_floor));
        }
        Ok(())
    }

    fn observe_commit(&self, shard: ShardId, replayed: ReplayedCommit<'_>) -> Result<(), PlanError> {
        let ReplayedCommit {
            previous_height,
            commit,
            mut bucket_roots,
            origin,
            blocks,
            are_blocks_archived,
            signed_records,
        } = replayed;
        let mut record = lock(&self.records[shard.index()]);
        record.signed_records.extend(signed_records);
        let Some(header) = blocks.last().map(|block| &block.header) else { return Ok(()) };
        self.progress
            .set_height(shard, header.height, self.known_heights[shard.index()])
            .map_err(convert_error)?;
        record.headers.extend(blocks.iter().map(|block| block.header.clone()));
        if self.recording == Recording::Headers {
            return Ok(());
        }
        bucket_roots.sort_unstable();
        bucket_roots.dedup();
        bucket_roots
            .iter()
            .for_each(|root| _ = record.buckets.entry(*root).or_insert_with(|| header.clone()));
        let certificate =
            if let Origin::Archived { certificate, .. } = origin { Some(*certificate) } else { None };
        // Only an undone restore has named an unsigned block of this generation, so the new one must name it again.
        let certificate = certificate.filter(|certificate| {
            !certificate.signatures.is_empty() || header.epoch.get_generation() < self.generation
        });
        let is_missing = certificate.is_none() || self.recording == Recording::Copy;
        if self.recording == Recording::Copy {
            record.block_bodies.clear();
        }
        if is_missing || !are_blocks_archived {
            for block in &blocks {
                let body = [&encode(&(&block.events, block.entries.len() as u32)), block.entries.as_bytes()]
                    .concat();
                record.block_bodies.insert(block.header.height, body);
            }
            record.certificates.extend(certificate.clone().map(|certificate| (header.height, certificate)));
        }
        if is_missing {
            let certificate = certificate.unwrap_or_else(|| create_unsigned_certificate(header.clone()));
            record.commits.push(ArchivedCommit {
                previous_height,
                commit: commit.clone(),
                bucket_roots,
                certificate,
            });
        }
        Ok(())
    }

    fn reserve_space(
        &self,
        measure_bytes: &dyn Fn() -> u64,
    ) -> Result<Option<MutexGuard<'_, ()>>, PlanError> {
        self.stores.reserve_space(measure_bytes).map_err(convert_error)
    }

    fn observe_download(&self, size_bytes: usize) -> Result<(), PlanError> {
        self.progress.add_download(size_bytes).map_err(convert_error)
    }

    fn observe_seal(
        &self,
        shard: ShardId,
        task: &SealTask,
        root: Digest,
        state: &dyn StateReader,
    ) -> Result<(), PlanError> {
        let build_volume = || -> Result<()> {
            if !self.archive.has_volume(root)? {
                mojave_volume::build_volume(
                    task,
                    state,
                    &self.stores.find_volumes(shard).context("the shard has no store")?,
                );
            }
            Ok(())
        };
        build_volume().map_err(convert_error)
    }
}
