//! Restores in the middle of a run: all processes stop, all but f+1 disks of each committee are lost, and the network goes on
//! from the planned cut. The history must be as if nothing had happened.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use mojave_crypto::Digest;
use mojave_execution::{CacheConfig, ExecutedBlock};
use mojave_recovery::{
    Generations, InputSource, PlanEnvironment, PlanError, ReplayedCommit, ShardChain, ShardSources,
    build_first_rows, open_chains, plan_restore, replay_shard,
};
use mojave_storage::memory::MemoryDisk;
use mojave_sync::{StateStore, StoredInputs, StoredRows};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, ManifestPage};
use mojave_types::storage::Log;
use mojave_types::volume::SharedVolumeStore;
use mojave_types::{
    BlockHeader, Certificate, Genesis, Handover, HeaderTree, Network, Restore, RestoreNonce, ShardId,
    ShardManifest, encode,
};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::handovers::fork_network;
use crate::node::Node;
use crate::summary::Counter;
use crate::world::World;

/// What the disk of a survivor has after a loss of power.
pub struct SurvivingDisk {
    shard: ShardId,
    generation: usize,
    inputs: StoredInputs,
    checkpoint_rows: Option<StoredRows>,
    records: Vec<Vec<u8>>,
    volumes: SharedVolumeStore,
}

impl SurvivingDisk {
    fn read(node: &Node) -> Self {
        let mut disk = node.disk.clone();
        disk.crash();
        let (directory, mut records) = (disk.open(), Vec::new());
        directory.log.replay(&mut |_, record| records.push(record.to_vec()));
        let inputs = StoredInputs::open(&(directory.store as Arc<dyn StateStore>));
        let hash_rows = |checkpoint: CertifiedCheckpoint| {
            inputs.hash_checkpoint(checkpoint.scope.height, node.config.tuning.sync.chunk_bytes)
        };
        let (shard, generation) = (node.id().shard, node.config.network.get_generation());
        Self {
            shard,
            generation,
            checkpoint_rows: inputs.get_checkpoint().and_then(hash_rows),
            inputs,
            records,
            volumes: directory.volumes,
        }
    }

    fn find_rows(&self, root: Digest) -> Option<&StoredRows> {
        let checkpoint_rows = self.checkpoint_rows.iter().find(|rows| rows.manifest.get_root() == root);
        checkpoint_rows.or_else(|| self.inputs.find_bucket_by_root(root))
    }
}

impl InputSource for SurvivingDisk {
    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        Ok(Vec::from_iter(self.inputs.get_checkpoint()))
    }

    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        Ok(self.find_rows(root).and_then(|rows| rows.manifest.get_page(index)))
    }

    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        Ok(self.find_rows(root).and_then(|rows| rows.read_chunk(index)))
    }

    fn read_log_records(&self, generation: usize, first_index: usize) -> Result<Vec<Vec<u8>>, ArchiveError> {
        let records = self.records.iter().filter(|_| generation == self.generation);
        Ok(records.skip(first_index).take(500).cloned().collect())
    }
}

/// It keeps the replayed blocks of each shard.
#[derive(Default)]
struct MemoryEnvironment(Mutex<BTreeMap<ShardId, Vec<ExecutedBlock>>>);

impl PlanEnvironment for MemoryEnvironment {
    fn create_store(&self, shard: ShardId) -> Result<Arc<dyn StateStore>, PlanError> {
        self.0.lock().expect("no thread has panicked").insert(shard, Vec::new());
        Ok(MemoryDisk::default().open().store)
    }

    fn get_cache_config(&self) -> CacheConfig {
        CacheConfig { account_bytes: 1 << 16, row_bytes: 1 << 16, ..CacheConfig::default() }
    }

    fn observe_commit(&self, shard: ShardId, commit: ReplayedCommit<'_>) -> Result<(), PlanError> {
        self.0.lock().expect("no thread has panicked").entry(shard).or_default().extend(commit.blocks);
        Ok(())
    }
}

fn list_sources(disks: &[SurvivingDisk], shard: ShardId) -> ShardSources<'_> {
    ShardSources::from_survivors(
        disks.iter().filter(|disk| disk.shard == shard).map(|disk| disk as _).collect(),
    )
}

/// Gives `disk` the volumes of `survivors`, as repairs from the archive would.
fn copy_volumes<'a>(survivors: impl Iterator<Item = &'a SurvivingDisk>, disk: &MemoryDisk) {
    for SurvivingDisk { volumes, .. } in survivors {
        for root in volumes.list_roots() {
            let mut file = disk.open().volumes.create_file();
            let bytes = volumes
                .get_size_bytes(&root)
                .and_then(|size_bytes| volumes.read_range(&root, 0, size_bytes as usize));
            file.append(&bytes.unwrap_or_default());
            file.commit(&root);
        }
    }
}

impl World {
    /// Returns f+1 random disks of each shard that have everything that their validators have signed, if there are as many.
    fn choose_survivors(&mut self) -> Option<Vec<SurvivingDisk>> {
        let (cluster, mut disks) = (&mut self.cluster, Vec::new());
        for shard in cluster.network.shards() {
            let is_intact = |node: &&Node| {
                node.id().shard == shard
                    && node.role.is_none()
                    && !node.has_lost_log
                    && cluster.can_reproduce_blocks(node)
            };
            let mut nodes: Vec<_> = cluster.nodes.iter().filter(is_intact).collect();
            nodes.shuffle(&mut cluster.rng);
            disks.extend(
                nodes
                    .get(..cluster.network.committee_size.weak_quorum())?
                    .iter()
                    .map(|node| SurvivingDisk::read(node)),
            );
        }
        Some(disks)
    }

    /// Records the blocks of the cut that no validator has archived, and returns the restore that ends with `header`.
    fn extend_restore(
        &mut self,
        restore: &mut Restore,
        header: &BlockHeader,
        blocks: Vec<ExecutedBlock>,
    ) -> Result<(), String> {
        let (shard, certified_height) = (header.shard, self.get_height(header.shard));
        if header.height < certified_height {
            return Err(format!(
                "restore: shard {shard} ends at block {}, but has certified block {certified_height}",
                header.height
            ));
        }
        for ExecutedBlock { header, events, entries, .. } in
            blocks.into_iter().filter(|block| block.header.height > certified_height)
        {
            restore.uncertified_blocks.push(header.compute_id());
            let certificate = Certificate {
                header,
                descendants: Vec::new(),
                signers: Default::default(),
                signatures: Vec::new(),
            };
            let bytes = [&encode(&(certificate, events, entries.len() as u32)), entries.as_bytes()].concat();
            self.chains.record_block(&mut self.cluster, shard, bytes)?;
            self.cluster.count(Counter::RestoredUncertifiedBlocks);
        }
        let members = self.cluster.network.committee_size.members();
        let nonces = members
            .iter()
            .map(|index| RestoreNonce { index, value: Digest(self.cluster.rng.random()) })
            .collect();
        restore.manifest.push(ShardManifest {
            kept_headers: HeaderTree::new(header),
            nonces,
            is_executed: true,
        });
        restore.heights.push(header.height);
        restore.shard_times_ms.push(header.ledger_time_ms);
        Ok(())
    }

    /// Restores the network now, unless a committee has fewer than f+1 intact disks. The survivors of earlier restores stand for
    /// the archive, to which a real plan copies their inputs.
    pub fn restore_network(&mut self) -> Result<(), String> {
        let Some(survivors) = self.choose_survivors() else { return Ok(()) };
        self.surviving_disks.extend(survivors);
        self.restore_from_survivors()
    }

    fn restore_from_survivors(&mut self) -> Result<(), String> {
        let (lost, planner, describe_error) =
            (self.cluster.network.clone(), MemoryEnvironment::default(), |error| format!("restore: {error}"));
        let sources: Vec<_> = lost.shards().map(|shard| list_sources(&self.surviving_disks, shard)).collect();
        let (generations, rng) = (Generations::new(&lost), &mut self.cluster.rng);
        let plan =
            open_chains(&generations, sources, rng).and_then(|chains| plan_restore(&chains, &planner, rng));
        let cuts = match plan {
            // The cut has an addition that nobody has installed. Like the real plan, this runs again with that shard.
            Err(PlanError::UnknownShard(governance)) => {
                self.start_added_shard(ShardId(lost.shard_count() as u16), &governance);
                return self.restore_from_survivors();
            }
            plan => plan.map_err(describe_error)?.shards,
        };
        let mut restore = Restore::default();
        for (cut, blocks) in
            cuts.iter().zip(planner.0.into_inner().expect("no thread has panicked").into_values())
        {
            self.extend_restore(&mut restore, cut.get_header(), blocks)?;
        }
        let restores = [&lost.genesis.restores[..], &[restore]].concat();
        let mut genesis = Genesis { restores, ..lost.build_current_genesis() };
        let last_blocks = lost.shards().filter_map(|shard| self.get_blocks(shard).last());
        for handover in
            last_blocks.filter_map(|block| Handover::from_block(&block.certificate, &block.events))
        {
            genesis.handovers.extend((!genesis.handovers.contains(&handover)).then_some(handover));
        }
        let network = Arc::new(Network::new(genesis).map_err(|error| error.to_string())?);
        let (generations, mut disks) = (Generations::new(&network), Vec::new());
        for shard in network.shards() {
            let sources = list_sources(&self.surviving_disks, shard);
            let rng = &mut self.cluster.rng;
            let cut = ShardChain::open(&generations, shard, sources, rng)
                .and_then(|chain| replay_shard(&chain, &MemoryEnvironment::default(), rng))
                .map_err(describe_error)?;
            let certificate = self.get_blocks(shard).last().map(|block| block.certificate.clone());
            let disk = MemoryDisk::new(
                build_first_rows(&network, cut, certificate)
                    .ok_or("restore: no generation begins at the cut")?,
            );
            copy_volumes(self.surviving_disks.iter().filter(|survivor| survivor.shard == shard), &disk);
            disks.push(disk);
        }
        let cluster = &mut self.cluster;
        for node in &mut cluster.nodes {
            node.crash()?;
            (node.disk, node.backup) =
                (disks[node.id().shard.index()].clone(), disks[node.id().shard.index()].clone());
            (node.config.network, node.was_wiped, node.has_lost_log) = (fork_network(&network), true, false);
        }
        cluster.agenda.drop_deliveries();
        cluster.monitor.start_generation(&network);
        for client in &mut cluster.clients {
            client.replace_network(
                fork_network(&network),
                &cluster.scenario,
                cluster.rng.random(),
                &mut cluster.agenda,
            );
        }
        cluster.network = network;
        cluster.nodes.iter_mut().for_each(|node| node.start(&mut cluster.agenda));
        cluster.count(Counter::Restores);
        Ok(())
    }

    /// Restores the network twice under the faults and the traffic of the run. The second may come before any new block.
    pub(crate) fn run_restores(&mut self) -> Result<(), String> {
        for round_count in [[2, 30][self.cluster.rng.random_range(0..2)], 30] {
            self.restore_network()?;
            let duration = self.cluster.draw_duration(round_count);
            self.run_for(duration)?;
        }
        Ok(())
    }
}
