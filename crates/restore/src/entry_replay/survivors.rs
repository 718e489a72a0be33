//! What is left of the network: validators that still run, and this host's data directories.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use mojave_consensus::Consensus;
use mojave_execution::{CacheConfig, Executor};
use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits};
use mojave_node::ValidatorKeys;
use mojave_node::deployment::HostDirectory;
use mojave_storage::{DataDirectory, DiskArchive, StorageError};
use mojave_types::storage::BlockArchive;
use mojave_types::{BlockHeader, Height, Lane, Network, ShardId, ValidatorId};

/// A validator that neither accepts nor refuses a connection within this time counts as stopped.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The subdirectory of a data directory that has its blocks.
const BLOCKS_NAME: &str = "archive";

/// Fails if a validator answers. It would go on certifying blocks that the restore discards.
pub fn require_stopped_network(network: &Arc<Network>) -> Result<()> {
    let (identity, limits) = (Identity::Client(None), Limits::default());
    let config =
        EndpointConfig { network: network.clone(), identity, listener: None, emulation: None, limits };
    let (mut endpoint, started_at, mut running) = (Endpoint::new(config)?, Instant::now(), BTreeSet::new());
    network.validators().for_each(|id| endpoint.connect(id, Lane::Data));
    while started_at.elapsed() < PROBE_TIMEOUT
        && network
            .validators()
            .any(|id| !running.contains(&id) && endpoint.get_last_error(id, Lane::Data).is_none())
    {
        endpoint.flush();
        endpoint.poll(Some(PROBE_POLL_INTERVAL), &mut |event| {
            if let Event::Connected(id) | Event::Refused(id) = event {
                running.insert(id);
            }
        })?;
    }
    let names: Vec<_> = running.iter().map(ValidatorId::to_string).collect();
    ensure!(
        running.is_empty(),
        "validators are running: {}. Stop all hosts first. Only if 2f+1 validators of every committee are restored \
         already, this host needs no restore: copy their genesis.json, delete validators/*/data and genesis-stores, and start it",
        names.join(", ")
    );
    Ok(())
}

/// What a data directory shows of its validator's progress in one generation.
enum Evidence {
    /// Its stored blocks. They outlast damage to the rest of the directory, and a reset.
    Blocks,
    /// Its state and its log.
    State {
        /// False if it may lack a block that it has signed: it has replaced a lost disk, or its last proposal follows undecided
        /// payload, whose block it signs tentatively.
        is_complete: bool,
        /// Those of the commits after its last snapshot.
        commit_times_ms: Vec<u64>,
    },
}

/// How far one data directory has come. The directory is closed again: its database would act on the one that takes its path.
struct Survivor {
    id: ValidatorId,
    generation: usize,
    /// A lower bound, since a commit can make several blocks.
    height: Height,
    evidence: Evidence,
}

impl Survivor {
    /// Returns what the state and the log show, unless they are damaged or the state is of an earlier generation than the log.
    fn open(directory: &HostDirectory, network: &Network, id: ValidatorId) -> Result<Option<Self>> {
        let path = directory.get_data_directory(id);
        if !path.try_exists()? {
            return Ok(None);
        }
        for generation in (0..=network.get_generation()).rev() {
            let network = crate::generations::replace_restores(
                network,
                network.genesis.restores[..generation].to_vec(),
            )?;
            // Without a genesis store, a damaged directory is left as it is.
            let no_store = path.join("no-genesis-store");
            match mojave_storage::open(&path, no_store, network.compute_generation_id(), id, Box::new(|| {}))
            {
                Err(StorageError::WrongOwner { .. }) => {}
                Err(StorageError::UnusableGenesisStore { .. }) => return Ok(None),
                result => return Self::read(directory, network, id, result?),
            }
        }
        bail!("it belongs to another validator, network or restore; move it away")
    }

    fn read(
        directory: &HostDirectory,
        network: Arc<Network>,
        id: ValidatorId,
        mut disk: DataDirectory,
    ) -> Result<Option<Self>> {
        let (_, ValidatorKeys { secret_key, coin_secret, .. }) =
            ValidatorKeys::load_for_network(&directory.get_key_path(id), &network)?;
        let cache = CacheConfig { account_bytes: 0, row_bytes: 0, ..CacheConfig::default() };
        let executor = Executor::open(network.clone(), id.shard, disk.store.clone(), cache);
        let generation = network.get_generation();
        if executor.is_before_restore() {
            // It has started empty after a restore, and has not downloaded the state.
            return Ok(None);
        }
        let config = mojave_consensus::Config {
            network,
            id,
            secret_key,
            coin_secret,
            timing: Default::default(),
            compute_batch_weight: <[u8]>::len,
            seed: rand::random(),
        };
        let mut consensus =
            Consensus::open(config, executor.get_position(), disk.condition, &mut disk.log, 0);
        let commits = std::iter::from_fn(|| consensus.next_commit(&mut disk.log));
        let mut commit_times_ms: Vec<_> = commits.map(|commit| commit.timestamp_ms).collect();
        let status = consensus.get_status();
        if !status.has_replayed {
            // It may have signed this one tentatively, and the lost validators may have certified it.
            commit_times_ms
                .extend(consensus.peek_undecided_commit(&mut disk.log).map(|commit| commit.timestamp_ms));
        }
        // The pending commits are decided too, but the log lacks a batch of the first.
        let height = executor.get_height() + (commit_times_ms.len() + status.pending_commit_count) as u64;
        let is_complete = !consensus.has_lost_log() && status.has_replayed;
        Ok(Some(Self { id, generation, height, evidence: Evidence::State { is_complete, commit_times_ms } }))
    }

    /// Returns what the newest readable block in `data_directory` shows.
    fn read_blocks(data_directory: &Path, id: ValidatorId) -> Result<Option<Self>> {
        let path = data_directory.join(BLOCKS_NAME);
        if !path.try_exists()? {
            return Ok(None);
        }
        let archive = DiskArchive::open(&path)?;
        let blocks = archive.get_reader();
        let heights: Vec<_> = std::iter::successors(blocks.find_next_height(Height(0)), |height| {
            blocks.find_next_height(*height)
        })
        .collect();
        let read_header = |height| BlockHeader::deserialize(&mut blocks.read(height)?.as_slice()).ok();
        Ok(heights.into_iter().rev().find_map(read_header).map(|header| Self {
            id,
            generation: header.epoch.get_generation(),
            height: header.height,
            evidence: Evidence::Blocks,
        }))
    }
}

pub struct Survivors {
    survivors: Vec<Survivor>,
    lost_generation: usize,
}

impl Survivors {
    /// `network` has every known restore. The new one follows `lost_generation`.
    pub fn open(
        directory: &HostDirectory,
        validators: &[ValidatorId],
        network: &Network,
        lost_generation: usize,
    ) -> Result<Self> {
        for id in directory.list_validator_directories()? {
            let path = directory.get_data_directory(id);
            ensure!(
                validators.contains(&id) || !path.try_exists()?,
                "{} is missing; put it back, because {} may have blocks that the archive lacks",
                directory.get_key_path(id).display(),
                path.display()
            );
        }
        let mut survivors = Vec::new();
        for &id in validators {
            let path = directory.get_data_directory(id);
            let describe_error = || format!("cannot read {}", path.display());
            survivors.extend(Survivor::open(directory, network, id).with_context(describe_error)?);
            survivors.extend(Survivor::read_blocks(&path, id).with_context(describe_error)?);
        }
        for Survivor { id, generation, height, .. } in &survivors {
            ensure!(
                *generation <= lost_generation
                    || *height <= network.get_last_kept_height(id.shard, lost_generation),
                "validator {id} has run since restore {generation}, but the archive has none of those blocks; \
                 start the hosts and the archiver, and restore once it has stored them"
            );
        }
        Ok(Self { survivors, lost_generation })
    }

    /// Returns whether an earlier run has restored the directory of `id`.
    pub fn is_restored(&self, id: ValidatorId) -> bool {
        self.survivors.iter().any(|survivor| {
            survivor.id == id
                && survivor.generation > self.lost_generation
                && matches!(survivor.evidence, Evidence::State { .. })
        })
    }

    /// Returns the validators of `shard` whose directories have every block that they have signed. One from after
    /// `archived_generation` was written by a restore with the same cut, so it says nothing about what that one has lost.
    pub fn list_intact_validators(&self, shard: ShardId, archived_generation: usize) -> Vec<ValidatorId> {
        let is_intact = |survivor: &&Survivor| {
            (survivor.id.shard, survivor.generation) == (shard, self.lost_generation)
                && survivor.generation <= archived_generation
                && matches!(survivor.evidence, Evidence::State { is_complete: true, .. })
        };
        self.survivors.iter().filter(is_intact).map(|survivor| survivor.id).collect()
    }

    /// Returns the last height of the shard of `kept` that a data directory from `min_generation` on has decided or may
    /// have signed, or that of `kept`.
    pub fn find_last_height(&self, kept: &BlockHeader, min_generation: usize) -> Height {
        let find_height = |survivor: &Survivor| {
            let Evidence::State { commit_times_ms, .. } = &survivor.evidence else { return survivor.height };
            let later_count =
                commit_times_ms.iter().filter(|time_ms| **time_ms > kept.ledger_time_ms).count();
            survivor.height.max(kept.height + later_count as u64)
        };
        let survivors = self.survivors.iter();
        let survivors = survivors.filter(|survivor| {
            survivor.id.shard == kept.shard
                && (min_generation..=self.lost_generation).contains(&survivor.generation)
        });
        survivors.map(find_height).fold(kept.height, Height::max)
    }
}
