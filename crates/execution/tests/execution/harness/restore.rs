//! Restores a test network from its own blocks, as `mojave restore` does from the archive.

use std::sync::Arc;

use mojave_execution::{CacheConfig, ExecutedBlock, Replay, RowMap, StateImport, genesis};
use mojave_storage::memory::MemoryDisk;
use mojave_sync::{RowStore, StateStore};
use mojave_types::storage::{Partition, Watermarks};
use mojave_types::testing::certify_header;
use mojave_types::volume::{VolumeKey, VolumeStore};
use mojave_types::*;
use mojave_volume::{Extent, read_pages};

use super::replica::Rows;
use super::{Replica, TestNetwork};

impl TestNetwork {
    fn certify_block(&self, block: &ExecutedBlock) -> CertifiedBlock {
        let certificate = certify_header(&self.network, block.header.clone());
        CertifiedBlock { certificate, events: block.events.clone(), entries: block.entries.iter().collect() }
    }

    /// Replays at most `limits[shard]` blocks of each shard. `choose_index` picks one of a number of applicable blocks,
    /// and decides when the replay is flushed and resumed as from a snapshot.
    pub fn replay_blocks(&self, limits: &[usize], choose_index: impl FnMut(usize) -> usize) -> Replay {
        self.replay_with_edited_snapshots(limits, choose_index, |progress| progress)
    }

    /// Like `replay_blocks`. `edit_progress` changes the encoded progress of each snapshot.
    pub fn replay_with_edited_snapshots(
        &self,
        limits: &[usize],
        mut choose_index: impl FnMut(usize) -> usize,
        mut edit_progress: impl FnMut(Vec<u8>) -> Vec<u8>,
    ) -> Replay {
        let store = MemoryDisk::new(Vec::new()).open().store;
        self.network.shards().for_each(|shard| store.ingest(genesis::plan_rows(&self.network, shard)));
        let mut replay = Replay::open(self.network.clone(), store.clone());
        let certify_shard = |(shard, limit): (&super::TestShard, &usize)| {
            shard.blocks.iter().take(*limit).map(|block| self.certify_block(block)).collect()
        };
        let logs: Vec<Vec<_>> = self.shards.iter().zip(limits).map(certify_shard).collect();
        loop {
            let get_head =
                |shard: ShardId| logs[shard.index()].get(replay.get_header(shard).height.0 as usize);
            let heads: Vec<_> =
                self.network.shards().filter_map(get_head).filter(|block| replay.can_apply(block)).collect();
            if heads.is_empty() || choose_index(100) == 0 {
                let changes = replay.take_changes();
                store.ingest(vec![changes.rows]);
                let watermarks =
                    Watermarks { watermark_ms: 0, record_watermarks_ms: changes.record_watermarks_ms };
                store.allow_expiry(&changes.live_partitions, &watermarks);
                if choose_index(2) == 0 {
                    store.delete_partitions(&[Partition::SHARD]);
                    replay = Replay::resume(
                        self.network.clone(),
                        store.clone(),
                        &edit_progress(replay.encode_progress()),
                    )
                    .unwrap();
                }
            }
            if heads.is_empty() {
                replay.verify_totals().unwrap();
                return replay;
            }
            replay.apply_block(heads[choose_index(heads.len())]).unwrap();
        }
    }

    /// Starts a replay from the newest snapshots, which must be quiescent.
    pub fn import_snapshots(&mut self, volumes: &dyn VolumeStore) -> Replay {
        let mut read_rows = |is_shard_only: bool| -> Vec<RowMap> {
            let replicas = self.shards.iter_mut().map(|shard| &mut shard.primary);
            let read_replica = |replica: &mut Replica| {
                while replica.flush_snapshot() {}
                let partitions =
                    if is_shard_only { &[Partition::SHARD] } else { &replica.live_partitions[..] };
                replica.read_partitions(partitions).0.into_iter().collect()
            };
            replicas.map(read_replica).collect()
        };
        let (shard_rows, all_rows) = (read_rows(true), read_rows(false));
        let mut import = StateImport::new(self.network.clone(), &shard_rows).unwrap();
        let mut rows = RowMap::new();
        for (shard, shard_rows) in self.network.shards().zip(all_rows) {
            for (key, value) in shard_rows {
                rows.extend(import.convert_row(shard, &key, &value).map(|key| (key, value)));
            }
        }
        for volume in import.list_volumes() {
            let mut next_key = VolumeKey::MIN;
            while next_key != VolumeKey::MAX {
                let node = read_pages(volumes, &volume.1, next_key, Extent::Node).unwrap();
                for page in node.iter_from(next_key) {
                    for (key, value) in page.iter_rows() {
                        rows.extend(import.convert_sealed_key(volume, key).map(|key| (key, value.to_vec())));
                    }
                    next_key = page.end;
                }
            }
        }
        rows.extend(import.take_late_records());
        let store = MemoryDisk::new(vec![Box::new(Rows(rows.into_iter().collect()))]).open().store;
        let headers = self.network.shards().map(|shard| import.get_header(shard).clone());
        let certificates = headers.map(|header| certify_header(&self.network, header)).collect();
        import.start_replay(store, certificates).unwrap()
    }

    /// Starts a new generation from `replay`. No shard has its first block yet.
    pub fn restore_from(&mut self, replay: &Replay) {
        let mut genesis = self.network.genesis.clone();
        genesis.restores.push(replay.build_restore());
        self.network = Arc::new(Network::new(genesis).unwrap());
        self.exports.clear();
        for (shard, state) in self.network.shards().zip(&mut self.shards) {
            state.blocks.truncate(replay.get_header(shard).height.0 as usize);
            state.commits.clear();
            // A restore replaces every process, and may lose the block that was read.
            state.suspended_read = None;
            let no_cache =
                CacheConfig { account_bytes: 0, record_bytes: 0, row_bytes: 0, ..CacheConfig::default() };
            for (replica, config) in
                [(&mut state.primary, CacheConfig::default()), (&mut state.secondary, no_cache)]
            {
                *replica = Replica::new(&self.network, shard, config);
                assert!(replica.executor.is_before_restore());
                let restored = replay.build_shard(shard, self.network.get_first_epoch(), encode(&0_u64));
                replica.store = MemoryDisk::new(restored.rows).open().store;
                replica.restart();
                assert!(!replica.executor.is_before_restore());
            }
        }
    }
}
