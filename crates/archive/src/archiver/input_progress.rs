//! What the threads of all shards know of the archived inputs, and the rule for deleting old ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use mojave_crypto::Digest;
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
    /// The last block whose commit is stored. It is `None` while no f+1 validators serve the next commit.
    pub stored_height: Option<Height>,
    /// A segment up to this block waits for its commits.
    pub awaited_height: Height,
    /// When the newest commit that f+1 validators had was last asked for, if that is stored.
    pub reached_at: Option<Instant>,
    /// The size of the commits since the last checkpoint was chosen.
    pub commit_bytes: usize,
    /// A restore cannot pass this block without a later checkpoint.
    pub gap_height: Option<Height>,
    /// The staged buckets to store, each with the first block that needs it.
    pub pending_buckets: BTreeMap<Digest, Height>,
    /// The complete checkpoints since the last gap, each with the time at which it was stored.
    pub checkpoints: VecDeque<(Instant, Height)>,
}

impl ShardInputs {
    pub fn record_gap(&mut self, height: Height) {
        self.gap_height = self.gap_height.max(Some(height));
        self.checkpoints.clear();
    }

    /// Returns the newest checkpoint that was stored by `time`, if commits have continued it for long enough.
    fn find_continued_checkpoint(&self, time: Instant) -> Option<Height> {
        let (_, height) = self.checkpoints.iter().rfind(|(stored_at, _)| *stored_at <= time)?;
        let is_continued = self.reached_at? >= time + CONTINUATION && self.pending_buckets.is_empty();
        is_continued.then_some(*height)
    }
}

pub struct InputProgress(Vec<Mutex<ShardInputs>>);

impl InputProgress {
    pub fn new(network: &Network) -> Self {
        Self(
            network
                .shards()
                .map(|shard| {
                    Mutex::new(ShardInputs {
                        is_retired: network.is_retired(shard),
                        ..ShardInputs::default()
                    })
                })
                .collect(),
        )
    }

    pub fn lock_shard(&self, shard: ShardId) -> MutexGuard<'_, ShardInputs> {
        self.0[shard.index()].lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the checkpoint of `shard` before which no restore needs an input.
    pub fn find_deletion_height(&self, shard: ShardId, now: Instant) -> Option<Height> {
        let time = now.checked_sub(RETENTION)?;
        let find_height = |index| {
            let inputs = self.lock_shard(ShardId(index as u16));
            if inputs.is_retired { Some(Height(0)) } else { inputs.find_continued_checkpoint(time) }
        };
        let height = (0..self.0.len()).map(find_height).collect::<Option<Vec<_>>>()?[shard.index()];
        self.lock_shard(shard).checkpoints.retain(|(_, other)| *other >= height);
        Some(height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_are_deleted_only_behind_an_old_and_continued_checkpoint_of_every_shard() {
        let (progress, started_at) =
            (InputProgress(vec![Mutex::default(), Mutex::default()]), Instant::now());
        let now = started_at + RETENTION;
        let reset_shards = || {
            for shard in [ShardId(0), ShardId(1)] {
                let checkpoints = [(started_at, Height(5)), (started_at + CONTINUATION, Height(9))].into();
                *progress.lock_shard(shard) =
                    ShardInputs { checkpoints, reached_at: Some(now), ..Default::default() };
            }
        };
        reset_shards();
        assert_eq!(progress.find_deletion_height(ShardId(0), now - Duration::from_secs(1)), None);
        assert_eq!(progress.find_deletion_height(ShardId(0), now), Some(Height(5)));
        let faults: [&dyn Fn(&mut ShardInputs); 4] = [
            &|peer| peer.record_gap(Height(7)),
            &|peer| peer.reached_at = Some(started_at),
            &|peer| _ = peer.pending_buckets.insert(Digest::default(), Height(6)),
            &|peer| _ = peer.checkpoints.pop_front(),
        ];
        for inject_fault in faults {
            reset_shards();
            inject_fault(&mut progress.lock_shard(ShardId(1)));
            assert_eq!(progress.find_deletion_height(ShardId(0), now), None);
        }
    }
}
