//! A replay with its rows on disk, so that its memory is bounded.

use std::sync::Arc;

use anyhow::Result;
use mojave_execution::Replay;
use mojave_execution::genesis::plan_rows;
use mojave_storage::{DataDirectory, initialize, open, write_genesis_store};
use mojave_types::storage::{StateChanges, Watermarks};
use mojave_types::{CONTROL_SHARD, CertifiedBlock, Network, ValidatorId, ValidatorIndex};

use crate::installation::Workspace;

const MAX_UNFLUSHED_BYTES: u64 = 128 << 20;

pub struct ReplayedStore {
    pub replay: Replay,
    /// Only its state store is used.
    disk: DataDirectory,
}

impl ReplayedStore {
    pub fn create(network: &Arc<Network>, workspace: &Workspace) -> Result<Self> {
        let (path, empty_store) = (workspace.get_path("replay"), workspace.get_path("empty"));
        let id = ValidatorId { shard: CONTROL_SHARD, index: ValidatorIndex(0) };
        write_genesis_store(&empty_store, network.id, id.shard, Vec::new())?;
        initialize(&path, &empty_store, network.id, id)?;
        let disk = open(&path, &empty_store, network.id, id, Box::new(|| {}))?;
        network.shards().for_each(|shard| disk.store.ingest(plan_rows(network, shard)));
        Ok(Self { replay: Replay::open(network.clone(), disk.store.clone()), disk })
    }

    pub fn apply_block(&mut self, block: &CertifiedBlock) -> Result<()> {
        self.replay.apply_block(block)?;
        if self.replay.count_unflushed_bytes() >= MAX_UNFLUSHED_BYTES {
            self.flush_rows();
        }
        Ok(())
    }

    fn flush_rows(&mut self) {
        let StateChanges { rows, live_partitions, watermark_ms, record_watermarks_ms, .. } =
            self.replay.take_changes();
        self.disk.store.ingest(vec![rows]);
        self.disk.store.allow_expiry(&live_partitions, &Watermarks { watermark_ms, record_watermarks_ms });
    }

    /// Returns the checked replay, with all its rows in the store.
    pub fn finish(&mut self) -> Result<&Replay> {
        self.replay.verify_totals()?;
        self.flush_rows();
        Ok(&self.replay)
    }
}
