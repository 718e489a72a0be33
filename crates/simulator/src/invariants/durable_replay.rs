//! Durable replay: the synced bytes of a signer's disk reproduce every certified block that it has signed.
//!
//! The replay trusts only genesis. It verifies the checkpoint, the staged buckets and the log as a restore must.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use mojave_consensus::Commit;
use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_storage::memory::MemoryDisk;
use mojave_sync::{StateStore, StoredInputs, StoredRows, decode_chunks};
use mojave_types::storage::Log;
use mojave_types::{Height, ItemVerifier, MoveId, ShardId, ValidatorId};
use mojave_validator::{Config, Effect, PeerMessage, Replay, VerifiedCommit, start_log_replay};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

/// A replay costs as much as many rounds, so this many signatures and a fraction of all earlier ones lie between two.
const MIN_SAMPLE_INTERVAL: u64 = 13;
const SAMPLE_INTERVAL_DIVISOR: u64 = 2;

/// A height and the hash of a header.
type SignedBlock = (Height, Digest);

#[derive(Default)]
pub struct DurableReplayMonitor {
    signature_count: u64,
    next_sample_count: u64,
    /// Why each signed block was not reproduced. That is a violation once it is certified; a tentative one may never be.
    unreproduced: BTreeMap<(ValidatorId, SignedBlock), String>,
}

pub fn find_signed_block(effect: &Effect) -> Option<SignedBlock> {
    let Effect::SendPeer { message, .. } = effect else { return None };
    let (PeerMessage::BlockSignature(signed) | PeerMessage::TentativeSignature(signed)) = message else {
        return None;
    };
    Some((signed.height, signed.header_hash))
}

/// Ingests `rows` into `store` if they match `manifest_root`.
fn ingest_rows(
    store: &dyn StateStore,
    rows: Option<&StoredRows>,
    (move_id, manifest_root): (Option<MoveId>, Option<Digest>),
) -> Option<()> {
    let rows = rows.filter(|rows| Some(rows.manifest.get_root()) == manifest_root)?;
    let chunks = rows.manifest.get_chunks().iter().enumerate();
    let chunks = chunks.map(|(index, chunk)| rows.read_chunk(index).filter(|bytes| chunk.matches(bytes)));
    store.ingest(vec![decode_chunks(move_id, chunks.collect::<Option<_>>()?)]);
    Some(())
}

/// Returns why `disk` does not reproduce `block` after a loss of power. It is false if the disk need not, because it has had no
/// checkpoint since the activation or the last restore.
fn reproduce_block(
    config: &Config,
    disk: &MemoryDisk,
    block: SignedBlock,
    has_synced: bool,
) -> Result<bool, String> {
    let (network, shard, mut rng) = (&config.network, config.id.shard, ChaCha20Rng::from_seed([0; 32]));
    let mut disk = disk.clone();
    disk.crash();
    let directory = disk.open();
    let inputs = StoredInputs::open(&(directory.store as Arc<dyn StateStore>));
    let store = match inputs.get_checkpoint() {
        Some(checkpoint) => {
            let root = checkpoint.verify(network, shard, &mut rng).map_err(|error| error.to_string())?;
            let rows = inputs.hash_checkpoint(root.height, config.tuning.sync.chunk_bytes);
            let store = MemoryDisk::default().open().store;
            ingest_rows(&*store, rows.as_ref(), (None, Some(root.manifest_root)))
                .ok_or(format!("the checkpoint at height {} differs from its root", root.height))?;
            store
        }
        None if network.genesis.protocol_version.get_config().has_checkpoints
            && network.get_generation() == 0 =>
        {
            disk.wipe();
            disk.open().store
        }
        None => return Ok(false),
    };
    let mut replay = Replay::open(network.clone(), shard, store.clone(), config.tuning.cache.clone());
    let first_height = replay.get_executor().get_height();
    let read_commits = |executor: &Executor| {
        let Some(log) = start_log_replay(network, executor, [0; 32]) else { return Ok(VecDeque::new()) };
        let mut log = log.map_err(|version| format!("protocol {version} is not supported"))?;
        directory.log.replay(&mut |_, record| log.insert_record(record));
        let mut commits: VecDeque<Commit> = std::iter::from_fn(|| log.next_commit()).collect();
        commits.extend(log.peek_tentative_commit());
        Ok::<_, String>(commits)
    };

    let (mut blocks, mut commits) = (BTreeSet::new(), read_commits(replay.get_executor())?);
    while let Some(commit) = commits.pop_front().filter(|_| replay.get_executor().get_height() < block.0) {
        for (id, root) in replay.list_missing_buckets() {
            ingest_rows(&*store, inputs.find_bucket(id), (Some(id), root))
                .ok_or(format!("it lacks the certified bucket of move {id}"))?;
            replay.confirm_bucket(id);
        }
        let commit = VerifiedCommit::new(commit, ItemVerifier { network, shard }, &mut rng);
        let executed = replay.execute_commit(&commit).map_err(|error| error.to_string())?;
        blocks.extend(executed.iter().map(|block| (block.header.height, block.header.compute_hash())));
        if replay.get_executor().has_ended_term() {
            commits = read_commits(replay.get_executor())?;
        }
    }
    // It has installed the last snapshot of the previous committee, which is not certified yet.
    if replay.get_executor().get_height() + 1 < network.get_term(shard, block.0).first_height && has_synced {
        return Ok(false);
    }
    if block.0 <= first_height || blocks.contains(&block) {
        return Ok(true);
    }
    Err(format!("its log leads from height {first_height} to {}", replay.get_executor().get_height()))
}

impl DurableReplayMonitor {
    /// Call it when an honest validator has just sent its signature. Returns whether it has reproduced the block.
    pub fn observe_signature(
        &mut self,
        config: &Config,
        disk: &MemoryDisk,
        block: SignedBlock,
        has_synced: bool,
    ) -> bool {
        self.signature_count += 1;
        if self.signature_count < self.next_sample_count {
            return false;
        }
        self.next_sample_count =
            self.signature_count + MIN_SAMPLE_INTERVAL + self.signature_count / SAMPLE_INTERVAL_DIVISOR;
        reproduce_block(config, disk, block, has_synced).unwrap_or_else(|cause| {
            self.unreproduced.insert((config.id, block), cause);
            false
        })
    }

    pub fn check_certified_blocks(
        &self,
        is_certified: impl Fn(ShardId, SignedBlock) -> bool,
    ) -> Result<(), String> {
        match self.unreproduced.iter().find(|((id, block), _)| is_certified(id.shard, *block)) {
            Some(((id, (height, _)), cause)) => {
                Err(format!("durable replay: validator {id} signed block {height}, but {cause}"))
            }
            None => Ok(()),
        }
    }
}
