//! Archives and surviving disks in memory, and the environment of a plan over them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use mojave_consensus::Commit;
use mojave_crypto::Digest;
use mojave_execution::CacheConfig;
use mojave_recovery::{ArchivedCommit, InputSource, Origin, PlanEnvironment, PlanError, ReplayedCommit};
use mojave_recovery::{CertificatePage, SourceTip};
use mojave_simulator::World;
use mojave_storage::memory::MemoryDisk;
use mojave_sync::{StateStore, StoredInputs, StoredRows};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage};
use mojave_types::storage::Log;
use mojave_types::{BlockHeader, Certificate, Height, ShardId};

const PAGE_LENGTH: usize = 7;

/// What the disk of one validator has after a loss of power.
pub struct Disk {
    pub inputs: StoredInputs,
    checkpoint_rows: Option<StoredRows>,
    records: Vec<Vec<u8>>,
    pub certified_height: Height,
}

impl Disk {
    pub fn read(world: &World, node: usize) -> Self {
        let (mut disk, config) = world.copy_disk(node);
        disk.crash();
        let (directory, mut records) = (disk.open(), Vec::new());
        directory.log.replay(&mut |_, record| records.push(record.to_vec()));
        let inputs = StoredInputs::open(&(directory.store as Arc<dyn StateStore>));
        let checkpoint_rows = inputs.get_checkpoint().and_then(|checkpoint| {
            inputs.hash_checkpoint(checkpoint.scope.height, config.tuning.sync.chunk_bytes)
        });
        let certified_height = world.get_status(node).expect("it is running").certified_height;
        Self { inputs, checkpoint_rows, records, certified_height }
    }
}

#[derive(Clone, Default)]
pub struct Source {
    pub checkpoints: Vec<CertifiedCheckpoint>,
    /// It has the rows of their checkpoints.
    pub checkpoint_disks: Vec<Arc<Disk>>,
    /// It has their staged buckets.
    pub bucket_disks: Vec<Arc<Disk>>,
    pub log_disk: Option<Arc<Disk>>,
    /// Those of its readable blocks.
    pub certificates: BTreeMap<Height, Certificate>,
    /// The last block that it has had.
    pub block_height: Height,
    /// Each is a sequence of one chain, with any gaps.
    pub commit_lists: Vec<Vec<ArchivedCommit>>,
}

impl Source {
    pub fn add_checkpoint(&mut self, disk: &Arc<Disk>, has_rows: bool) {
        self.checkpoints.extend(disk.inputs.get_checkpoint());
        self.checkpoint_disks.extend(has_rows.then(|| disk.clone()));
    }

    /// Returns that of its last commit, or else that of its last block.
    pub fn find_last_certificate(&self) -> Option<&Certificate> {
        let certificates = self.commit_lists.iter().flatten().map(|archived| &archived.certificate);
        certificates
            .max_by_key(|certificate| certificate.header.height)
            .or(self.certificates.values().next_back())
    }

    fn find_rows(&self, root: Digest) -> Option<&StoredRows> {
        let mut checkpoints = self.checkpoint_disks.iter().flat_map(|disk| &disk.checkpoint_rows);
        checkpoints
            .find(|rows| rows.manifest.get_root() == root)
            .or_else(|| self.bucket_disks.iter().find_map(|disk| disk.inputs.find_bucket_by_root(root)))
    }
}

impl InputSource for Source {
    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        Ok(self.checkpoints.clone())
    }

    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        Ok(self.find_rows(root).and_then(|rows| rows.manifest.get_page(index)))
    }

    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        Ok(self.find_rows(root).and_then(|rows| rows.read_chunk(index)))
    }

    fn read_commits(&self, _: usize, height: Height) -> Result<Vec<Vec<ArchivedCommit>>, ArchiveError> {
        let read_run = |commits: &Vec<ArchivedCommit>| {
            let (run, mut next_height) =
                (commits.iter().skip_while(|archived| archived.previous_height != height), height);
            run.take_while(|archived| {
                std::mem::replace(&mut next_height, archived.get_height()) == archived.previous_height
            })
            .take(PAGE_LENGTH)
            .cloned()
            .collect()
        };
        Ok(self.commit_lists.iter().map(read_run).collect())
    }

    fn read_log_records(&self, generation: usize, first_index: usize) -> Result<Vec<Vec<u8>>, ArchiveError> {
        let records = self.log_disk.iter().filter(|_| generation == 0).flat_map(|disk| &disk.records);
        Ok(records.skip(first_index).take(200).cloned().collect())
    }

    fn read_tip(&self) -> Result<SourceTip, ArchiveError> {
        let certificate = self.find_last_certificate().cloned();
        Ok(SourceTip { block_height: self.block_height, certificate, ..SourceTip::default() })
    }

    fn read_certificates(&self, first_height: Height) -> Result<CertificatePage, ArchiveError> {
        let mut stored = self.certificates.range(first_height..);
        let certificates =
            stored.by_ref().take(PAGE_LENGTH).map(|(_, certificate)| certificate.clone()).collect();
        Ok(CertificatePage {
            certificates,
            end_height: stored.next().map_or(Height::MAX, |(height, _)| *height),
        })
    }
}

pub struct RecordedCommit {
    pub commit: Commit,
    pub bucket_roots: Vec<Digest>,
    pub headers: Vec<BlockHeader>,
    pub is_archived: bool,
    pub is_tentative: bool,
}

/// It keeps the replayed commits of each shard.
#[derive(Default)]
pub struct Recorder {
    commits: Mutex<BTreeMap<ShardId, Vec<RecordedCommit>>>,
    #[cfg_attr(not(feature = "planted-bugs"), expect(dead_code))]
    has_planted_bug: bool,
}

impl Recorder {
    pub fn new(has_planted_bug: bool) -> Self {
        Self { has_planted_bug, ..Self::default() }
    }

    /// The result is indexed by shard.
    pub fn into_commits(self) -> Vec<Vec<RecordedCommit>> {
        self.commits.into_inner().expect("no thread has panicked").into_values().collect()
    }
}

impl PlanEnvironment for Recorder {
    fn create_store(&self, shard: ShardId) -> Result<Arc<dyn StateStore>, PlanError> {
        self.commits.lock().expect("no thread has panicked").insert(shard, Vec::new());
        Ok(MemoryDisk::default().open().store)
    }

    fn get_cache_config(&self) -> CacheConfig {
        CacheConfig { account_bytes: 1 << 16, row_bytes: 1 << 16, ..CacheConfig::default() }
    }

    #[cfg(feature = "planted-bugs")]
    fn compares_dependencies_by_height(&self) -> bool {
        self.has_planted_bug
    }

    fn observe_commit(&self, shard: ShardId, replayed: ReplayedCommit<'_>) -> Result<(), PlanError> {
        let recorded = RecordedCommit {
            commit: replayed.commit.clone(),
            bucket_roots: replayed.bucket_roots,
            headers: replayed.blocks.into_iter().map(|block| block.header).collect(),
            is_archived: matches!(replayed.origin, Origin::Archived { .. }),
            is_tentative: matches!(replayed.origin, Origin::Tentative),
        };
        self.commits.lock().expect("no thread has panicked").entry(shard).or_default().push(recorded);
        Ok(())
    }
}
