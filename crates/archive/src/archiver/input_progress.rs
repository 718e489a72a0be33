//! What the threads of all shards know of the archived inputs: each shard's recovery point, and the rule for deleting old
//! inputs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use mojave_crypto::Digest;
use mojave_types::checkpoint::ChunkInfo;
use mojave_types::{Height, Network, ShardId};

/// Inputs stay for this long after a later checkpoint, so that a dry run or a drill can finish with them.
const RETENTION: Duration = Duration::from_secs(300);
/// The commits of all shards must continue for this long after a set of checkpoints. They then include every block on which
/// one of those depends.
const CONTINUATION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct ShardInputs {
    /// No restore of another shard depends on a retired one.
    pub is_retired: bool,
    /// The last block whose commit an earlier process has stored. It is `None` until the archive has been listed.
    pub start_height: Option<Height>,
    /// The last block whose commit is stored.
    pub stored_height: Height,
    /// The last block whose commit is fetched and checked.
    pub accepted_height: Height,
    /// Whether validators serve the commits after that. Otherwise no segment waits for them.
    pub is_following: bool,
    /// A segment up to this block waits for its commits.
    pub awaited_height: Height,
    /// The size of the commits since the last checkpoint was chosen.
    pub commit_bytes: usize,
    /// A restore cannot pass this block without a later checkpoint.
    pub gap_height: Option<Height>,
    /// The newest checkpoint since the last gap that is stored with its volumes, or genesis. The stored commits continue it.
    pub base_height: Option<Height>,
    /// The staged buckets to store, each with the first and the last block that began to need it.
    pub pending_buckets: BTreeMap<Digest, RangeInclusive<Height>>,
    /// The stored buckets, each with the height of the object that keeps it from being deleted.
    pub stored_buckets: BTreeMap<Digest, Height>,
    /// The digests of the chunks that are stored of each export to this shard, and when that was last listed. By its key.
    pub exports: BTreeMap<Digest, (Instant, Vec<Digest>)>,
    /// The key of the export that has the first chunks of a bucket, by the bucket's root.
    pub linked_exports: BTreeMap<Digest, Digest>,
    /// The rows that are being deleted, which must not be stored meanwhile.
    pub deleted_root: Option<Digest>,
    /// The complete checkpoints since the last gap, each with the time at which it was stored.
    pub checkpoints: VecDeque<(Instant, Height)>,
    /// [`Self::get_stored_reach`] includes every block that was certified by this time.
    pub covered_at: Option<Instant>,
    /// The recovery height at the last gap.
    min_recovery_height: Height,
    /// Whether this process's commits continue those of an earlier one, without a gap since.
    continues_previous_process: bool,
    /// When the checkpoint after the last gap was stored, while other shards may lack a block on which it depends.
    unconfirmed_since: Option<Instant>,
}

impl ShardInputs {
    /// Returns the last block that a restore reaches, unless another shard's recovery point is earlier.
    pub fn get_recovery_height(&self) -> Height {
        if self.unconfirmed_since.is_some() { self.min_recovery_height } else { self.get_stored_reach() }
    }

    /// Returns the last block that this shard's stored inputs reach: a complete checkpoint, every commit after it, and each
    /// bucket that those need.
    pub fn get_stored_reach(&self) -> Height {
        let bucket_height = self.pending_buckets.values().map(|heights| *heights.start() - 1).min();
        let height = self
            .base_height
            .map(|height| height.max(self.stored_height).min(bucket_height.unwrap_or(Height::MAX)));
        height.unwrap_or_default().max(self.min_recovery_height)
    }

    /// `height` is the last block whose commit the archive has, and `cut_height` that of the newest restore.
    pub fn record_start(&mut self, height: Option<Height>, cut_height: Height, network: &Network) {
        (self.start_height, self.stored_height) =
            (Some(height.unwrap_or(cut_height)), height.unwrap_or(cut_height));
        self.is_following = height.is_some() || network.genesis.protocol_version.get_config().has_checkpoints;
        self.min_recovery_height = cut_height;
        match height {
            // The previous process may have ended between a commit and the bucket that it needs.
            Some(height) => self.record_gap(height - 1),
            None => self.base_height = network.is_genesis_checkpoint().then_some(Height(0)),
        }
        self.continues_previous_process = height.is_some();
    }

    /// The checkpoint at `height` is complete since `stored_at`, and no gap follows it.
    pub fn record_base(&mut self, height: Height, stored_at: Instant) {
        if self.base_height.replace(height).is_none() {
            self.unconfirmed_since = Some(stored_at);
        }
    }

    /// The inputs of an earlier process lead from the checkpoint at `height` to `start_height`.
    pub fn record_previous_inputs(&mut self, height: Height, started_at: Instant) {
        if self.continues_previous_process && self.base_height.is_none() {
            self.record_base(height, started_at);
        }
    }

    /// A restore then needs a checkpoint above `height` for any block that is not restorable already.
    pub fn record_gap(&mut self, height: Height) {
        self.min_recovery_height = self.get_recovery_height();
        self.gap_height = self.gap_height.max(Some(height));
        (self.base_height, self.continues_previous_process) = (None, false);
        (self.unconfirmed_since, self.covered_at) = (None, None);
        self.checkpoints.clear();
    }

    /// The store has lost or damaged an input of block `height`.
    pub fn record_loss(&mut self, height: Height) {
        // The loss may include later inputs.
        self.record_gap(self.stored_height.max(height) - 1);
        self.min_recovery_height = self.min_recovery_height.min(height - 1);
        self.stored_buckets.clear();
        self.exports.clear();
    }

    /// The commit that ends with block `height` needs the bucket `root`.
    pub fn require_bucket(&mut self, root: Digest, height: Height, is_new_use: bool) {
        match self.pending_buckets.get_mut(&root) {
            Some(heights) if is_new_use => *heights = *heights.start()..=height,
            None if is_new_use || !self.stored_buckets.contains_key(&root) => {
                self.pending_buckets.insert(root, height..=height);
            }
            _ => {}
        }
    }

    /// The bucket `root` is stored for the blocks up to `height`.
    pub fn record_stored_bucket(&mut self, root: Digest, height: Height) {
        self.stored_buckets.insert(root, height);
        if let Some(heights) = self.pending_buckets.remove(&root).filter(|heights| *heights.end() > height) {
            self.pending_buckets.insert(root, height + 1..=*heights.end());
        }
    }

    /// Returns the key of the export that has the most of the first `chunks` of the bucket `root`, and their number.
    pub fn link_export(&mut self, root: Digest, chunks: &[ChunkInfo]) -> Option<(Digest, usize)> {
        let count_matches = |digests: &[Digest]| {
            digests.iter().zip(chunks).take_while(|(digest, chunk)| **digest == chunk.digest).count()
        };
        let counts = self.exports.iter().map(|(key, (_, digests))| (*key, count_matches(digests)));
        let (key, chunk_count) = counts.max_by_key(|(_, count)| *count).filter(|(_, count)| *count > 0)?;
        self.linked_exports.insert(root, key);
        Some((key, chunk_count))
    }

    /// Returns whether the rows `root` may be deleted now. They are not stored again until the next call.
    pub fn start_deletion(&mut self, root: Digest) -> bool {
        let is_needed =
            |root| self.pending_buckets.contains_key(root) || self.stored_buckets.contains_key(root);
        let is_used = is_needed(&root)
            || self.exports.contains_key(&root)
            || self.linked_exports.iter().any(|(linked_root, key)| *key == root && is_needed(linked_root));
        self.deleted_root = (!is_used).then_some(root);
        !is_used
    }

    /// Returns the newest checkpoint that was stored by `time`, if commits have continued it for long enough.
    fn find_continued_checkpoint(&self, time: Instant) -> Option<Height> {
        let (_, height) = self.checkpoints.iter().rfind(|(stored_at, _)| *stored_at <= time)?;
        (self.covered_at? >= time + CONTINUATION).then_some(*height)
    }
}

pub struct InputProgress {
    shards: Vec<Mutex<ShardInputs>>,
    /// The first block at which validators have contradicted the archive. Any shard may have received value from that
    /// fork, so no shard stores a checkpoint or deletes an input afterwards.
    pub contradiction: OnceLock<(ShardId, Height)>,
}

impl InputProgress {
    pub fn new(network: &Network) -> Self {
        let create_shard =
            |shard| ShardInputs { is_retired: network.is_retired(shard), ..ShardInputs::default() };
        Self {
            shards: network.shards().map(create_shard).map(Mutex::new).collect(),
            contradiction: OnceLock::new(),
        }
    }

    pub fn lock_shard(&self, shard: ShardId) -> MutexGuard<'_, ShardInputs> {
        self.shards[shard.index()].lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Lets the checkpoints after gaps count, once every other shard has the blocks on which they may depend. A restore would
    /// otherwise end before the gap, which can be earlier than any shard's recovery point.
    pub fn confirm_checkpoints(&self) {
        let mut shards =
            Vec::from_iter((0..self.shards.len()).map(|index| self.lock_shard(ShardId(index as u16))));
        shards.retain(|inputs| !inputs.is_retired);
        let is_confirmed = |(index, inputs): (usize, &MutexGuard<'_, ShardInputs>)| {
            let mut others = shards.iter().enumerate().filter(|(other_index, _)| *other_index != index);
            others.all(|(_, other)| other.covered_at >= inputs.unconfirmed_since)
        };
        if shards.iter().enumerate().all(is_confirmed) {
            shards.iter_mut().for_each(|inputs| inputs.unconfirmed_since = None);
        }
    }

    /// Returns whether a restore by execution finds a consistent cut. A checkpoint may depend on any block that was certified
    /// before it was stored, so the commits of all shards must continue to the time of the last one.
    pub fn has_consistent_cut(&self) -> bool {
        let shards = (0..self.shards.len()).map(|index| self.lock_shard(ShardId(index as u16)));
        let times = shards
            .filter(|inputs| !inputs.is_retired)
            .map(|inputs| inputs.checkpoints.front().map(|(stored_at, _)| *stored_at).zip(inputs.covered_at));
        times.collect::<Option<Vec<_>>>().is_some_and(|times| {
            times.iter().map(|(stored_at, _)| stored_at).max()
                <= times.iter().map(|(_, covered_at)| covered_at).min()
        })
    }

    /// Returns the checkpoint of `shard` before which no restore needs an input.
    pub fn find_deletion_height(&self, shard: ShardId, now: Instant) -> Option<Height> {
        let time = now.checked_sub(RETENTION).filter(|_| self.contradiction.get().is_none())?;
        let find_height = |index| {
            let inputs = self.lock_shard(ShardId(index as u16));
            if inputs.is_retired { Some(Height(0)) } else { inputs.find_continued_checkpoint(time) }
        };
        let height = (0..self.shards.len()).map(find_height).collect::<Option<Vec<_>>>()?[shard.index()];
        self.lock_shard(shard).checkpoints.retain(|(_, other)| *other >= height);
        Some(height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_are_deleted_only_behind_an_old_and_continued_checkpoint_of_every_shard() {
        let progress = InputProgress {
            shards: vec![Mutex::default(), Mutex::default()],
            contradiction: OnceLock::new(),
        };
        let started_at = Instant::now();
        let now = started_at + RETENTION;
        let reset_shards = || {
            for shard in [ShardId(0), ShardId(1)] {
                let checkpoints = [(started_at, Height(5)), (started_at + CONTINUATION, Height(9))].into();
                *progress.lock_shard(shard) =
                    ShardInputs { checkpoints, covered_at: Some(now), ..Default::default() };
            }
        };
        reset_shards();
        assert_eq!(progress.find_deletion_height(ShardId(0), now - Duration::from_secs(1)), None);
        assert_eq!(progress.find_deletion_height(ShardId(0), now), Some(Height(5)));
        let faults: [&dyn Fn(&mut ShardInputs); 4] = [
            &|peer| peer.record_gap(Height(7)),
            &|peer| peer.covered_at = Some(started_at),
            &|peer| _ = peer.checkpoints.pop_front(),
            &|_| _ = progress.contradiction.set((ShardId(1), Height(7))),
        ];
        for inject_fault in faults {
            reset_shards();
            inject_fault(&mut progress.lock_shard(ShardId(1)));
            assert_eq!(progress.find_deletion_height(ShardId(0), now), None);
        }
    }

    #[test]
    fn cut_is_consistent_once_the_commits_of_every_shard_reach_the_last_checkpoint() {
        let progress = InputProgress {
            shards: vec![Mutex::default(), Mutex::default()],
            contradiction: OnceLock::new(),
        };
        let started_at = Instant::now();
        let get_time = |seconds| started_at + Duration::from_secs(seconds);
        for (shard, stored_s, covered_s, expected) in [(0, 1, 4, false), (1, 5, 6, false), (0, 1, 5, true)] {
            let checkpoints = [(get_time(stored_s), Height(5))].into();
            *progress.lock_shard(ShardId(shard)) =
                ShardInputs { checkpoints, covered_at: Some(get_time(covered_s)), ..Default::default() };
            assert_eq!(progress.has_consistent_cut(), expected);
        }
        progress.lock_shard(ShardId(1)).record_gap(Height(7));
        assert!(!progress.has_consistent_cut());
    }

    #[test]
    fn checkpoint_after_a_gap_counts_once_the_other_shards_reach_its_time() {
        let progress = InputProgress {
            shards: vec![Mutex::default(), Mutex::default()],
            contradiction: OnceLock::new(),
        };
        let started_at = Instant::now();
        let get_time = |seconds| started_at + Duration::from_secs(seconds);
        let shards = [ShardId(0), ShardId(1)];
        let cover_until = |index: usize, seconds| {
            progress.lock_shard(shards[index]).covered_at = Some(get_time(seconds));
            progress.confirm_checkpoints();
            shards.map(|shard| progress.lock_shard(shard).get_recovery_height().0)
        };
        for shard in shards {
            let mut inputs = progress.lock_shard(shard);
            (inputs.base_height, inputs.stored_height) = (Some(Height(0)), Height(5));
            inputs.record_gap(Height(8));
        }
        progress.lock_shard(shards[0]).record_base(Height(9), get_time(10));
        assert_eq!([cover_until(0, 12), cover_until(1, 3)], [[5, 5]; 2]);
        // The second checkpoint covers the first, but is itself of a later time than the first shard's commits.
        progress.lock_shard(shards[1]).record_base(Height(20), get_time(15));
        assert_eq!([cover_until(1, 16), cover_until(0, 15)], [[5, 5], [9, 20]]);
    }

    #[test]
    fn recovery_height_ends_before_a_pending_bucket_a_gap_and_a_loss() {
        let root = Digest::default();
        let mut inputs =
            ShardInputs { base_height: Some(Height(2)), stored_height: Height(9), ..Default::default() };
        inputs.require_bucket(root, Height(5), true);
        inputs.require_bucket(root, Height(6), false);
        inputs.require_bucket(root, Height(8), true);
        assert_eq!(inputs.get_recovery_height(), Height(4));
        assert!(!inputs.start_deletion(root));
        inputs.record_stored_bucket(root, Height(5));
        assert_eq!(inputs.get_recovery_height(), Height(5));
        inputs.record_stored_bucket(root, Height(8));
        assert_eq!(inputs.get_recovery_height(), Height(9));
        assert!(!inputs.start_deletion(root));

        inputs.record_gap(Height(19));
        inputs.stored_height = Height(25);
        assert_eq!(inputs.get_recovery_height(), Height(9));
        inputs.record_loss(Height(7));
        assert_eq!((inputs.get_recovery_height(), inputs.gap_height), (Height(6), Some(Height(24))));
    }
}
