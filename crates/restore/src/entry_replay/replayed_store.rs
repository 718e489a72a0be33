//! A replay with its rows on disk, so that its memory is bounded.

use std::io::{Read, Write};
use std::sync::Arc;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_execution::genesis::{measure_rows, plan_rows};
use mojave_execution::{Replay, RowMap, StateImport};
use mojave_storage::{DataDirectory, initialize, open, write_genesis_store};
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition, StateChanges, Watermarks};
use mojave_types::{CONTROL_SHARD, Certificate, CertifiedBlock, Network, ValidatorId, ValidatorIndex};

use crate::disk_reserve::DiskReserve;
use crate::installation::Workspace;

const MAX_UNFLUSHED_BYTES: u64 = 128 << 20;
const ROWS_PER_PIECE: usize = 500_000;

pub struct ReplayedStore {
    pub replay: Replay,
    watermarks: Watermarks,
    disk: ReplayDisk,
}

struct ReplayDisk {
    /// Only its state store is used.
    directory: DataDirectory,
    reserve: Option<Arc<DiskReserve>>,
}

impl ReplayDisk {
    /// `size_bytes` is that of `rows` before compression.
    fn ingest_rows(&self, rows: Vec<Box<dyn ChangeSet>>, size_bytes: u64) -> Result<()> {
        let _reservation =
            self.reserve.as_ref().map(|reserve| reserve.reserve_space(size_bytes)).transpose()?;
        self.directory.store.ingest(rows);
        Ok(())
    }

    fn ingest_piece(&self, piece: Piece) -> Result<()> {
        let size_bytes = piece.0.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
        self.ingest_rows(vec![Box::new(piece)], size_bytes)
    }
}

/// Rows in ascending order. In a snapshot, such pieces follow the progress of the replay, and an empty one ends them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Piece(Vec<(Vec<u8>, Vec<u8>)>);

impl ChangeSet for Piece {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        self.0.iter().for_each(|(key, value)| visit(key, Some(value)));
    }
}

fn create_disk(network: &Network, workspace: &Workspace) -> Result<ReplayDisk> {
    let (path, empty_store) = (workspace.get_path("replay"), workspace.get_path("empty"));
    let id = ValidatorId { shard: CONTROL_SHARD, index: ValidatorIndex(0) };
    mojave_node::remove_directory(&path)?;
    write_genesis_store(&empty_store, network.id, id.shard, Vec::new())?;
    initialize(&path, &empty_store, network.id, id)?;
    let directory = open(&path, &empty_store, network.id, id, Box::new(|| {}))?;
    Ok(ReplayDisk { directory, reserve: workspace.reserve.clone() })
}

/// The store of a replay that starts from the validators' snapshots.
pub struct ImportedRows {
    disk: ReplayDisk,
    unflushed: RowMap,
}

impl ImportedRows {
    pub fn create(network: &Network, workspace: &Workspace) -> Result<Self> {
        Ok(Self { disk: create_disk(network, workspace)?, unflushed: RowMap::new() })
    }

    /// It replaces an earlier row of `key`.
    pub fn insert_row(&mut self, key: Vec<u8>, value: &[u8]) -> Result<()> {
        if self.unflushed.len() == ROWS_PER_PIECE {
            self.flush_rows()?;
        }
        self.unflushed.insert(key, value.to_vec());
        Ok(())
    }

    fn flush_rows(&mut self) -> Result<()> {
        self.disk.ingest_piece(Piece(std::mem::take(&mut self.unflushed).into_iter().collect()))
    }

    pub fn start_replay(
        mut self,
        import: StateImport,
        certificates: Vec<Certificate>,
    ) -> Result<ReplayedStore> {
        self.flush_rows()?;
        let replay = import.start_replay(self.disk.directory.store.clone(), certificates)?;
        Ok(ReplayedStore { replay, watermarks: Watermarks::default(), disk: self.disk })
    }
}

impl ReplayedStore {
    /// Starts at genesis.
    pub fn create(network: &Arc<Network>, workspace: &Workspace) -> Result<Self> {
        let disk = create_disk(network, workspace)?;
        for shard in network.shards() {
            let size_bytes = disk.reserve.as_ref().map_or(0, |_| measure_rows(network, shard));
            disk.ingest_rows(plan_rows(network, shard), size_bytes)?;
        }
        Ok(Self {
            replay: Replay::open(network.clone(), disk.directory.store.clone()),
            watermarks: Watermarks::default(),
            disk,
        })
    }

    /// Continues from what [`Self::save`] has written.
    pub fn load(network: &Arc<Network>, workspace: &Workspace, reader: &mut impl Read) -> Result<Self> {
        let (progress, disk) = (Vec::<u8>::deserialize_reader(reader)?, create_disk(network, workspace)?);
        while let Some(piece) = Some(Piece::deserialize_reader(reader)?).filter(|piece| !piece.0.is_empty()) {
            disk.ingest_piece(piece)?;
        }
        let replay = Replay::resume(network.clone(), disk.directory.store.clone(), &progress)?;
        Ok(Self { replay, watermarks: Watermarks::default(), disk })
    }

    /// It must follow [`Self::finish`].
    pub fn save(&self, writer: &mut impl Write) -> Result<()> {
        self.replay.encode_progress().serialize(writer)?;
        let (mut piece, mut result) = (Piece::default(), Ok(()));
        self.disk.directory.store.scan(
            &Partition(0).prefix(),
            &Partition::SHARD.prefix(),
            &mut |key, value| {
                if piece.0.len() == ROWS_PER_PIECE {
                    result = std::mem::take(&mut piece).serialize(writer);
                }
                piece.0.extend((!self.watermarks.is_expired(key)).then(|| (key.to_vec(), value.to_vec())));
                result.is_ok()
            },
        );
        result?;
        Ok((piece, Piece::default()).serialize(writer)?)
    }

    pub fn apply_block(&mut self, block: &CertifiedBlock) -> Result<()> {
        self.replay.apply_block(block)?;
        if self.replay.count_unflushed_bytes() >= MAX_UNFLUSHED_BYTES {
            self.flush_rows()?;
        }
        Ok(())
    }

    fn flush_rows(&mut self) -> Result<()> {
        let size_bytes = self.replay.count_unflushed_bytes();
        let StateChanges { rows, live_partitions, watermark_ms, record_watermarks_ms, .. } =
            self.replay.take_changes();
        self.disk.ingest_rows(vec![rows], size_bytes)?;
        self.watermarks = Watermarks { watermark_ms, record_watermarks_ms };
        self.disk.directory.store.allow_expiry(&live_partitions, &self.watermarks);
        Ok(())
    }

    /// Returns the checked replay, with all its rows in the store.
    pub fn finish(&mut self) -> Result<&Replay> {
        self.replay.verify_totals()?;
        self.flush_rows()?;
        Ok(&self.replay)
    }
}
