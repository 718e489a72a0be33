//! Which snapshots become checkpoints, and the attestations that certify their roots and those of staged buckets.

use std::cell::Cell;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::checkpoint::{CheckpointRoot, CheckpointStatus, CommitSummary};
use mojave_types::{
    CommitteeSize, Height, MoveId, MoveTask, Round, ShardEvent, ValidatorIndex, ValidatorSet,
};

use super::Executor;

/// What one validator's vertex and votes add to each log per round.
const ROUND_BYTES_PER_VALIDATOR: u64 = 1536;
/// The log between two checkpoints has at least the size of this many empty rounds. Consensus keeps as many in any case.
const MIN_INTERVAL_ROUNDS: u64 = 48;
/// It bounds the replay after a checkpoint, however large the state is.
const MAX_INTERVAL_BYTES: u64 = 512 << 20;

/// The first attestation of each validator to one subject.
#[derive(BorshSerialize, BorshDeserialize)]
struct Tally<Root> {
    roots: BTreeMap<ValidatorIndex, Root>,
    /// The root of f+1 validators, and so of an honest one. With 2f+1, f silent validators and one that lags would keep all
    /// logs from being pruned.
    certified_root: Option<Root>,
}

impl<Root: Copy + Eq> Tally<Root> {
    fn new() -> Self {
        Self { roots: BTreeMap::new(), certified_root: None }
    }

    /// Returns whether it is the first attestation of `author`.
    fn count_attestation(&mut self, author: ValidatorIndex, root: Root, size: CommitteeSize) -> bool {
        if self.roots.contains_key(&author) {
            return false;
        }
        self.roots.insert(author, root);
        if self.roots.values().filter(|other| **other == root).count() >= size.weak_quorum() {
            self.certified_root.get_or_insert(root);
        }
        true
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StagedBucket {
    tally: Tally<Digest>,
    /// The source's estimate.
    size_bytes: u64,
    is_announced: bool,
}

/// Replicated state.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoints {
    certified_height: Option<Height>,
    /// The newest checkpoint, certified or not.
    newest: Option<(Height, Tally<CheckpointRoot>)>,
    /// The checkpoints since the last certified one. Each doubles the interval, so the slowest hashing ends in time.
    uncertified_count: u32,
    /// An estimate of the inputs since the newest checkpoint: batches, rounds and staged buckets.
    input_bytes: u64,
    /// Of the newest commit.
    round: Round,
    /// The incoming moves that began under a protocol with checkpoints, until their bucket is live or discarded.
    staged_buckets: BTreeMap<MoveId, StagedBucket>,
    /// The attestations to `newest` that this commit has counted.
    #[borsh(skip)]
    attestation_count: usize,
    /// The last result of `Executor::compute_checkpoint_interval_bytes`, with its height. No block depends on it.
    #[borsh(skip)]
    cached_interval: Cell<Option<(Height, u64)>>,
}

impl Checkpoints {
    /// Forgets every checkpoint, whose copies may be gone, so that the end of this commit takes a new one.
    pub fn restart(&mut self) {
        *self = Self { staged_buckets: std::mem::take(&mut self.staged_buckets), ..Self::default() };
    }

    /// Lets `validators` attest to the staged buckets again.
    pub fn forget_staged_roots(&mut self, validators: ValidatorSet) {
        for bucket in self.staged_buckets.values_mut() {
            bucket.tally.roots.retain(|author, _| !validators.contains(*author));
        }
    }

    pub fn start_staging(&mut self, id: MoveId, size_bytes: u64) {
        self.staged_buckets.insert(id, StagedBucket { tally: Tally::new(), size_bytes, is_announced: false });
    }

    /// Returns whether the attestation counts for the move: it must have a root exactly if the move needs one.
    pub fn count_staged_root(
        &mut self,
        author: ValidatorIndex,
        (id, root): (MoveId, Option<Digest>),
        size: CommitteeSize,
    ) -> bool {
        match (self.staged_buckets.get_mut(&id), root) {
            (Some(bucket), Some(root)) => bucket.tally.count_attestation(author, root, size),
            (bucket, root) => bucket.is_none() && root.is_none(),
        }
    }

    /// Returns the event if this attestation certifies the newest checkpoint.
    pub fn count_attestation(
        &mut self,
        author: ValidatorIndex,
        root: CheckpointRoot,
        size: CommitteeSize,
    ) -> Option<ShardEvent> {
        let (_, tally) = self.newest.as_mut().filter(|(height, _)| *height == root.height)?;
        self.attestation_count += usize::from(tally.count_attestation(author, root, size));
        let root = tally.certified_root.filter(|_| self.uncertified_count > 0)?;
        (self.certified_height, self.uncertified_count) = (Some(root.height), 0);
        Some(ShardEvent::CheckpointCertified(root))
    }
}

impl Executor {
    /// Returns what the newest state asks of the checkpoints and staged buckets of `validator`.
    pub fn get_checkpoint_status(&self, validator: ValidatorIndex) -> CheckpointStatus {
        let Checkpoints { newest, staged_buckets, .. } = &self.checkpoints;
        let pending = newest.as_ref().filter(|(_, tally)| tally.certified_root.is_none());
        let needs_attestation = pending.is_some_and(|(height, tally)| {
            !tally.roots.contains_key(&validator) && self.source.incomplete_checkpoint_height != Some(*height)
        });
        CheckpointStatus {
            certified_height: self.find_certified_height(),
            pending_height: pending.map(|(height, _)| *height),
            needs_attestation,
            hashed_bytes: if needs_attestation { self.estimate_state_bytes() } else { 0 },
            staged_roots: staged_buckets
                .iter()
                .map(|(id, bucket)| (*id, bucket.tally.certified_root))
                .collect(),
        }
    }

    fn find_certified_height(&self) -> Option<Height> {
        self.checkpoints.certified_height.or(self.network.is_genesis_checkpoint().then_some(Height(0)))
    }

    /// Runs at the end of each commit, before its last block is closed.
    pub(super) fn count_inputs(&mut self, commit: CommitSummary, item_count: usize) {
        let round_bytes = self.get_round_bytes();
        let Checkpoints { input_bytes, round, staged_buckets, attestation_count, .. } = &mut self.checkpoints;
        let round_count = commit.round.count_since(std::mem::replace(round, commit.round));
        // The attestations of one checkpoint could otherwise cause the next, and the shard would never become idle.
        if std::mem::take(attestation_count) < item_count.max(1) {
            *input_bytes = input_bytes.saturating_add(commit.size_bytes + round_count * round_bytes);
        }
        let mut ended_buckets = std::mem::take(staged_buckets);
        for task in self.destination.list_tasks(ValidatorIndex(0), ValidatorSet::default()) {
            if let MoveTask::Stage { id, is_required, .. } = task
                && let Some(mut bucket) = ended_buckets.remove(&id)
            {
                if is_required
                    && let Some(manifest_root) = bucket.tally.certified_root
                    && !std::mem::replace(&mut bucket.is_announced, true)
                {
                    self.block.events.push(ShardEvent::BucketStaged { id, manifest_root });
                }
                staged_buckets.insert(id, bucket);
            }
        }
        *input_bytes =
            ended_buckets.values().fold(*input_bytes, |sum, bucket| sum.saturating_add(bucket.size_bytes));
    }

    /// Makes the next snapshot a checkpoint, unless one is pending or above `above`. A faulty validator can thus cause one
    /// per snapshot interval.
    pub(super) fn request_checkpoint(&mut self, above: Height) {
        if self.checkpoints.uncertified_count == 0 && self.find_certified_height() <= Some(above) {
            self.checkpoints.input_bytes = MAX_INTERVAL_BYTES;
            self.state.journal.request_snapshot();
        }
    }

    fn get_round_bytes(&self) -> u64 {
        ROUND_BYTES_PER_VALIDATOR * self.network.committee_size.0 as u64
    }

    /// Returns whether this commit must end with the first checkpoint after an activation or a restore. That waits for
    /// the buckets that were being staged at the activation, which have no certified root.
    pub(super) fn needs_first_checkpoint(&self) -> bool {
        self.protocol.has_checkpoints
            && self.checkpoints.newest.is_none()
            && self.find_certified_height().is_none()
            && self.destination.list_tasks(ValidatorIndex(0), ValidatorSet::default()).count()
                == self.checkpoints.staged_buckets.len()
    }

    /// Returns the size of the inputs after which a checkpoint is due. A validator asks in every turn, so only the first
    /// call at each height visits the buckets.
    pub fn compute_checkpoint_interval_bytes(&self) -> u64 {
        let (height, cache) = (self.get_height(), &self.checkpoints.cached_interval);
        let cached = cache.get().filter(|(cached_height, _)| *cached_height == height);
        let interval_bytes =
            cached.map_or_else(|| self.measure_interval_bytes(), |(_, size_bytes)| size_bytes);
        cache.set(Some((height, interval_bytes)));
        interval_bytes
    }

    fn measure_interval_bytes(&self) -> u64 {
        (self.estimate_state_bytes() / 2)
            .clamp(MIN_INTERVAL_ROUNDS * self.get_round_bytes(), MAX_INTERVAL_BYTES)
    }

    /// Makes the snapshot that is being taken a checkpoint once the inputs since the last one have half the size of the
    /// state. Hashing then reads at most two bytes per byte of input.
    pub(super) fn start_checkpoint_if_due(&mut self) {
        let interval_bytes = self.measure_interval_bytes();
        let Checkpoints { newest, uncertified_count, input_bytes, .. } = &self.checkpoints;
        let is_due = (newest.is_some() || self.find_certified_height().is_some())
            && input_bytes.unbounded_shr(*uncertified_count) >= interval_bytes;
        if is_due || self.needs_first_checkpoint() || self.has_ended_term() {
            self.checkpoints.newest = Some((self.get_height(), Tally::new()));
            self.checkpoints.uncertified_count += 1;
            self.checkpoints.input_bytes = 0;
        }
    }
}
