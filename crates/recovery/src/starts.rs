//! Where the replay of a shard starts: at a checkpoint of its chain, or at genesis.

use std::collections::BTreeSet;

use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot};
use mojave_types::{Height, ShardId};
use rand_chacha::ChaCha20Rng;

use crate::{Generations, PlanError, ShardChain, Sources};

/// After a fork, the replay starts at most this many checkpoints back. A store without deletion has all since genesis.
const MAX_REPLAYED_CHECKPOINTS: usize = 16;

/// A checkpoint, or `None` for genesis.
pub(crate) type Start = Option<CheckpointRoot>;

pub(crate) fn get_start_height(start: Start) -> Height {
    start.map_or(Height(0), |root| root.height)
}

/// Returns the certified checkpoints of `shard` from which execution leads to the newest generation. One root may have
/// several, even with proofs of two chains.
pub fn list_checkpoints(
    generations: &Generations,
    shard: ShardId,
    sources: Sources<'_>,
    rng: &mut ChaCha20Rng,
) -> Result<Vec<(CheckpointRoot, CertifiedCheckpoint)>, PlanError> {
    let mut checkpoints = Vec::new();
    for source in sources {
        for checkpoint in source.list_checkpoints()? {
            if let Some(network) = generations.find_certifier(&checkpoint.certificate.header)
                && network.get_generation() >= generations.find_first_executable()
                && let Ok(root) = checkpoint.verify(network, shard, rng)
            {
                checkpoints.push((root, checkpoint));
            }
        }
    }
    Ok(checkpoints)
}

/// Returns whether execution leads from genesis to the newest generation.
pub fn can_start_from_genesis(generations: &Generations) -> bool {
    generations.get_newest().genesis.protocol_version.get_config().has_checkpoints
        && generations.find_first_executable() == 0
}

/// Returns the generation in which `shard` has begun, if execution leads from its first state to the newest one.
pub fn find_first_generation(generations: &Generations, shard: ShardId) -> Option<usize> {
    let additions = generations.get_newest().governance.additions.iter();
    let mut starts =
        additions.filter_map(|signed| signed.proposal.find_addition()).map(|addition| &addition.start);
    match starts.find(|start| start.shard == shard) {
        Some(start) => Some(start.generation as usize).filter(|generation| {
            *generation >= generations.find_first_executable()
                && generations.find_network(*generation).is_some()
        }),
        None => can_start_from_genesis(generations).then_some(0),
    }
}

/// What earlier attempts have decided about the start of one shard.
#[derive(Default)]
pub(crate) struct StartLimits {
    /// Those that lack rows, or that do not lead to the cut of an earlier restore.
    unusable_starts: BTreeSet<Start>,
    /// No consistent cut has the checkpoint at this height, nor a later one.
    excluded_height: Option<Height>,
    /// The replay starts at or below it, if it can.
    preferred_height: Option<Height>,
}

impl StartLimits {
    /// Returns the usable starts in ascending order, each with whether it is linked to the chain. Once a fork is known, it must be.
    fn list_starts(&self, chain: &ShardChain<'_>) -> Result<Vec<(Start, bool)>, PlanError> {
        let mut starts =
            Vec::from_iter(find_first_generation(chain.generations, chain.shard).map(|_| (None, true)));
        let (cut_height, has_fork) = (chain.generations.get_last_cut_height(chain.shard), chain.has_fork());
        for (root, checkpoint) in &chain.checkpoints {
            let hash = chain.find_hash(root.height)?;
            let is_linked = hash == Some(checkpoint.certificate.header.compute_hash());
            // The cut of a restore decides on an earlier one.
            if is_linked || hash.is_none() && (!has_fork || root.height <= cut_height) {
                starts.push((Some(*root), is_linked || root.height <= cut_height));
            }
        }
        starts.retain(|(start, _)| {
            !self.unusable_starts.contains(start)
                && self.excluded_height.is_none_or(|height| get_start_height(*start) < height)
        });
        Ok(starts)
    }

    /// An unlinked checkpoint needs [`Self::skip_gap`], since the commits before it may show that it is of a fork.
    pub fn choose_start(&self, chain: &ShardChain<'_>) -> Result<Start, PlanError> {
        let starts = self.list_starts(chain)?;
        let preferred = starts.iter().rfind(|(start, is_linked)| match self.preferred_height {
            Some(height) if get_start_height(*start) >= height => get_start_height(*start) == height,
            _ => *is_linked || !chain.has_archived_block(),
        });
        preferred.or(starts.first()).map(|(start, _)| *start).ok_or(PlanError::NoCheckpoint(chain.shard))
    }

    pub fn exclude_starts_after(&mut self, height: Height) {
        self.excluded_height = Some(height.saturating_add(1));
    }

    /// Returns whether a checkpoint has given way to an earlier start.
    pub fn has_excluded_start(&self) -> bool {
        self.excluded_height.is_some()
    }

    pub fn mark_unusable(&mut self, start: Start) {
        self.unusable_starts.insert(start);
    }

    /// Makes the next attempt replay all that it can, since a checkpoint does not name the blocks on which it depends.
    pub fn prefer_oldest(&mut self, chain: &ShardChain<'_>) {
        let heights =
            chain.checkpoints.keys().map(|root| root.height).filter(|height| *height <= chain.linked_height);
        let oldest_height = heights.rev().nth(MAX_REPLAYED_CHECKPOINTS - 1).unwrap_or_default();
        self.preferred_height = Some(oldest_height.max(chain.generations.get_last_cut_height(chain.shard)));
        self.excluded_height = None;
    }

    /// Makes the next attempt start at the first checkpoint after `height`. Returns false if there is none.
    pub fn skip_gap(
        &mut self,
        chain: &ShardChain<'_>,
        height: Height,
        requires_link: bool,
    ) -> Result<bool, PlanError> {
        let starts =
            self.list_starts(chain)?.into_iter().filter(|(_, is_linked)| *is_linked || !requires_link);
        let next_height = starts.map(|(start, _)| get_start_height(start)).find(|next| *next > height);
        self.preferred_height = next_height.or(self.preferred_height);
        Ok(next_height.is_some())
    }

    /// Makes the next attempt start before `start`. Returns false, and changes nothing, if no start does.
    pub fn exclude_start(&mut self, chain: &ShardChain<'_>, start: Start) -> Result<bool, PlanError> {
        let height = get_start_height(start);
        let has_earlier =
            self.list_starts(chain)?.first().is_some_and(|(first, _)| get_start_height(*first) < height);
        self.excluded_height = has_earlier.then_some(height).or(self.excluded_height);
        Ok(has_earlier)
    }
}
