//! What is left in the data directory of a stopped validator.

use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use borsh::BorshDeserialize;
use mojave_crypto::Digest;
use mojave_execution::{CacheConfig, Executor};
use mojave_node::Tuning;
use mojave_node::deployment::HostDirectory;
use mojave_recovery::{CertificatePage, Generations, InputSource, SourceTip};
use mojave_storage::{DataDirectory, DiskArchive, StorageError};
use mojave_sync::{StoredInputs, StoredRows};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage};
use mojave_types::storage::{BlockArchive, BlockReader, DiskCondition, Log, LogPosition};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{Certificate, Height, Network, ValidatorId};
use mojave_volume::{Extent, read_pages};

use crate::progress::lock;
use crate::protocol::DiskSummary;

/// The subdirectory of a data directory that has its blocks. They outlast damage to the rest.
const BLOCKS_NAME: &str = "archive";
/// A reply takes no further record from this size on.
const TARGET_REPLY_BYTES: usize = 4 << 20;
const MAX_REPLY_CERTIFICATES: usize = 4096;

struct StateAndLog {
    directory: DataDirectory,
    summary: DiskSummary,
    inputs: StoredInputs,
    record_positions: Vec<LogPosition>,
    /// It is hashed at the first request.
    checkpoint_rows: Option<StoredRows>,
}

#[derive(Default)]
pub struct SurvivingDisk {
    state: Option<StateAndLog>,
    blocks: Option<Arc<dyn BlockReader>>,
    /// It keeps `blocks` readable without `state`.
    _block_archive: Option<DiskArchive>,
}

fn collect_reply(records: impl Iterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
    let mut size_bytes = 0;
    let is_fitting = |record: &Vec<u8>| {
        size_bytes += record.len();
        size_bytes - record.len() < TARGET_REPLY_BYTES
    };
    records.take_while(is_fitting).collect()
}

impl StateAndLog {
    fn read(network: &Arc<Network>, id: ValidatorId, directory: DataDirectory) -> Self {
        let cache = CacheConfig { account_bytes: 0, row_bytes: 0, ..CacheConfig::default() };
        let executor = Executor::open(network.clone(), id.shard, directory.store.clone(), cache);
        let mut record_positions = Vec::new();
        directory.log.replay(&mut |position, _| record_positions.push(position));
        let is_intact = !executor.is_before_restore()
            && directory.condition == DiskCondition::Intact
            && mojave_consensus::find_recovery_round(&directory.log, u32::MAX)
                .is_none_or(|(_, round)| round.0 == 0);
        let mut inputs = StoredInputs::open(&directory.store);
        if executor.get_protocol().has_checkpoints {
            inputs.recover_first_proof(&*directory.archive.get_reader());
        }
        let summary = DiskSummary {
            generation: network.get_generation() as u64,
            is_intact,
            checkpoint: inputs.get_checkpoint(),
        };
        Self { directory, summary, inputs, record_positions, checkpoint_rows: None }
    }
}

impl SurvivingDisk {
    pub fn open(host: &HostDirectory, generations: &Generations, id: ValidatorId) -> Result<Self> {
        let path = host.get_data_directory(id);
        if !path.try_exists()? {
            return Ok(Self::default());
        }
        let networks = (0..=generations.get_newest().get_generation())
            .filter_map(|index| generations.find_network(index));
        for network in networks.rev() {
            // Without a genesis store, a damaged directory is left as it is.
            let no_store = path.join("no-genesis-store");
            match mojave_storage::open(&path, no_store, network.compute_generation_id(), id, Box::new(|| {}))
            {
                Err(StorageError::WrongOwner { .. }) => {}
                Err(StorageError::UnusableGenesisStore { .. }) => {
                    let blocks_path = path.join(BLOCKS_NAME);
                    let archive =
                        blocks_path.try_exists()?.then(|| DiskArchive::open(&blocks_path)).transpose()?;
                    return Ok(Self {
                        state: None,
                        blocks: archive.as_ref().map(DiskArchive::get_reader),
                        _block_archive: archive,
                    });
                }
                result => {
                    let directory = result?;
                    let blocks = Some(directory.archive.get_reader());
                    return Ok(Self {
                        state: Some(StateAndLog::read(network, id, directory)),
                        blocks,
                        _block_archive: None,
                    });
                }
            }
        }
        bail!("it belongs to another validator or network, or to a restore that genesis.json lacks")
    }

    pub fn summarize(&self) -> Option<DiskSummary> {
        self.state.as_ref().map(|state| state.summary.clone())
    }

    /// Returns the checkpoint or the staged bucket with the manifest `root`.
    pub fn find_rows(&mut self, root: Digest) -> Option<&StoredRows> {
        let StateAndLog { summary, inputs, checkpoint_rows, .. } = self.state.as_mut()?;
        let checkpoint = summary.checkpoint.as_ref().and_then(|checkpoint| checkpoint.find_root());
        let Some(checkpoint) = checkpoint.filter(|checkpoint| checkpoint.manifest_root == root) else {
            return inputs.find_bucket_by_root(root);
        };
        if checkpoint_rows.is_none() {
            *checkpoint_rows = inputs.hash_checkpoint(checkpoint.height, Tuning::default().sync.chunk_bytes);
        }
        checkpoint_rows.as_ref()
    }

    pub fn read_log_records(&self, first_index: usize) -> Vec<Vec<u8>> {
        let Some(StateAndLog { directory, record_positions, .. }) = &self.state else { return Vec::new() };
        let positions = record_positions.get(first_index..).unwrap_or_default();
        collect_reply(positions.iter().map(|position| directory.log.read(*position).unwrap_or_default()))
    }

    /// Iterates over the stored blocks from `first_height` on, with any gaps. Some have only their certificate.
    fn iter_blocks(&self, first_height: Height) -> impl Iterator<Item = Vec<u8>> {
        self.blocks.iter().flat_map(move |blocks| {
            let first_height = blocks.find_next_height(first_height.saturating_sub(1));
            std::iter::successors(first_height, |height| blocks.find_next_height(*height))
                .filter_map(|height| blocks.read(height))
        })
    }

    pub fn read_blocks(&self, first_height: Height) -> Vec<Vec<u8>> {
        collect_reply(self.iter_blocks(first_height))
    }

    pub fn read_certificates(&self, first_height: Height) -> Vec<Certificate> {
        let certificates =
            self.iter_blocks(first_height).filter_map(|block| Certificate::deserialize(&mut &block[..]).ok());
        certificates.take(MAX_REPLY_CERTIFICATES).collect()
    }

    pub fn read_last_certificate(&self) -> Option<Certificate> {
        let blocks = self.blocks.as_ref()?;
        let heights = std::iter::successors(blocks.find_next_height(Height(0)), |height| {
            blocks.find_next_height(*height)
        });
        let read_certificate = |height| Certificate::deserialize(&mut &blocks.read(height)?[..]).ok();
        Vec::from_iter(heights).into_iter().rev().find_map(read_certificate)
    }

    pub fn read_volume_nodes(&self, root: Digest, key: VolumeKey) -> Vec<ProvenPages> {
        Vec::from_iter(
            self.state
                .as_ref()
                .and_then(|state| read_pages(&*state.directory.volumes, &root, key, Extent::Node)),
        )
    }
}

/// A disk as a source for its own host.
pub struct DiskSource<'a>(pub &'a Mutex<SurvivingDisk>);

impl InputSource for DiskSource<'_> {
    fn read_tip(&self) -> Result<SourceTip, ArchiveError> {
        Ok(SourceTip { certificate: lock(self.0).read_last_certificate(), ..SourceTip::default() })
    }

    fn read_certificates(&self, first_height: Height) -> Result<CertificatePage, ArchiveError> {
        Ok(CertificatePage::from_survivor(lock(self.0).read_certificates(first_height)))
    }

    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        Ok(Vec::from_iter(lock(self.0).summarize().and_then(|summary| summary.checkpoint)))
    }

    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        Ok(lock(self.0).find_rows(root).and_then(|rows| rows.manifest.get_page(index)))
    }

    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        Ok(lock(self.0).find_rows(root).and_then(|rows| rows.read_chunk(index)))
    }

    fn read_log_records(&self, generation: usize, first_index: usize) -> Result<Vec<Vec<u8>>, ArchiveError> {
        let disk = lock(self.0);
        let has_log = disk.summarize().is_some_and(|summary| summary.generation == generation as u64);
        Ok(if has_log { disk.read_log_records(first_index) } else { Vec::new() })
    }
}
