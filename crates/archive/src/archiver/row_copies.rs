//! Stores a shard's staged buckets and some of its checkpoints, and deletes the inputs that those replace.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mojave_crypto::Digest;
use mojave_types::{Height, ValidatorId};
use rand::seq::SliceRandom;

use super::input_client::{InputClient, LiveRows};
use super::shard::ShardContext;
use crate::inputs::ArchivedInputs;

const WAIT_STEP: Duration = Duration::from_millis(100);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The commits between two stored checkpoints have twice the size of the first, within these limits. They bound the time of
/// a restore.
const INTERVAL_BYTES: (usize, usize) = (16 << 20, 1 << 30);
/// A checkpoint whose volumes are not archived by then is stored anyway, but replaces no input.
const VOLUME_TIMEOUT: Duration = Duration::from_secs(60);
/// The sources of one download. Each that is asked for a checkpoint hashes it.
const MAX_ATTEMPT_COUNT: usize = 4;
/// Everything that a restore needs is read back this often, unless a newer checkpoint replaces it first.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);

pub struct RowCopies {
    context: Arc<ShardContext>,
    client: Arc<InputClient>,
    /// The newest checkpoint that this process has stored.
    checkpoint_height: Option<Height>,
    interval_bytes: usize,
    poll_at: Instant,
    check_at: Instant,
    /// The buckets that it has stored since that checkpoint.
    bucket_roots: BTreeSet<Digest>,
    deletion_height: Option<Height>,
}

impl RowCopies {
    pub fn new(context: Arc<ShardContext>, client: Arc<InputClient>) -> Self {
        let (bucket_roots, poll_at) = (BTreeSet::new(), Instant::now());
        Self {
            context,
            client,
            checkpoint_height: None,
            interval_bytes: 0,
            poll_at,
            check_at: poll_at + CHECK_INTERVAL,
            bucket_roots,
            deletion_height: None,
        }
    }

    fn get_inputs(&self) -> ArchivedInputs<'_> {
        ArchivedInputs::new(&self.context.archive, self.context.shard)
    }

    /// Returns the size of the rows, or `None` if none of some random `holders` has sent them.
    fn copy_rows(
        &self,
        height: Height,
        root: Digest,
        mut holders: Vec<ValidatorId>,
    ) -> Result<Option<usize>> {
        holders.shuffle(&mut rand::rng());
        let generation = self.context.get_network().get_generation();
        for id in holders.into_iter().take(MAX_ATTEMPT_COUNT) {
            if let Some(size_bytes) =
                self.get_inputs().store_rows((generation, height), root, &[&LiveRows(&self.client, id)])?
            {
                return Ok(Some(size_bytes));
            }
        }
        Ok(None)
    }

    fn store_buckets(&mut self) -> Result<()> {
        let find_oldest = |context: &ShardContext| {
            context.lock_inputs().pending_buckets.clone().into_iter().min_by_key(|(_, height)| *height)
        };
        while let Some((root, height)) = find_oldest(&self.context) {
            let is_stored = self.bucket_roots.contains(&root)
                || self.copy_rows(height, root, self.client.find_bucket_holders(root))?.is_some();
            let mut inputs = self.context.lock_inputs();
            if !is_stored {
                tracing::warn!(%root, %height, "no validator has sent a staged bucket; storing a checkpoint instead");
                inputs.record_gap(Height(self.context.next_height.load(Ordering::Relaxed)));
                inputs.pending_buckets.clear();
                break;
            }
            inputs.pending_buckets.remove(&root);
            self.bucket_roots.insert(root);
        }
        Ok(())
    }

    /// Returns whether a whole round of `VolumeCopies` has since found every volume archived.
    fn wait_for_volumes(&mut self, round_count: u64) -> Result<bool> {
        let deadline = Instant::now() + VOLUME_TIMEOUT;
        while self.context.complete_volume_round_count.load(Ordering::Relaxed) < round_count + 2 {
            // Without a quorum no round is complete, and the checkpoint may be the only copy of the state.
            let reachable_count = self.context.lock_reachable_validators().len();
            if Instant::now() >= deadline
                || (1..self.context.get_network().committee_size.weak_quorum()).contains(&reachable_count)
            {
                return Ok(false);
            }
            self.store_buckets()?;
            std::thread::sleep(WAIT_STEP);
        }
        Ok(true)
    }

    fn store_checkpoint_if_due(&mut self) -> Result<()> {
        let (gap_height, commit_bytes) = {
            let inputs = self.context.lock_inputs();
            (inputs.gap_height, inputs.commit_bytes)
        };
        if Instant::now() < self.poll_at || gap_height.is_none() && commit_bytes < self.interval_bytes {
            return Ok(());
        }
        self.poll_at = Instant::now() + CHECKPOINT_POLL_INTERVAL;
        let offer = self.client.find_checkpoint(gap_height);
        let Some((root, checkpoint, holders)) =
            offer.filter(|(root, ..)| Some(root.height) > self.checkpoint_height)
        else {
            return Ok(());
        };
        let round_count = self.context.complete_volume_round_count.load(Ordering::Relaxed);
        let size_bytes = (self.copy_rows(root.height, root.manifest_root, holders)?)
            .with_context(|| format!("no validator has sent the checkpoint at height {}", root.height))?;
        let has_volumes = self.wait_for_volumes(round_count)?;
        self.context.record_restores_before(root.height)?;
        self.get_inputs().store_checkpoint(&checkpoint)?;
        tracing::info!(height = %root.height, size_bytes, "stored a checkpoint");
        (self.checkpoint_height, self.interval_bytes) =
            (Some(root.height), (2 * size_bytes).clamp(INTERVAL_BYTES.0, INTERVAL_BYTES.1));
        self.bucket_roots.clear();
        self.check_at = Instant::now() + CHECK_INTERVAL;
        let mut inputs = self.context.lock_inputs();
        inputs.commit_bytes -= commit_bytes;
        inputs.gap_height.take_if(|height| *height < root.height);
        if has_volumes && inputs.gap_height.is_none() {
            inputs.checkpoints.push_back((Instant::now(), root.height));
        }
        Ok(())
    }

    /// Returns whether a restore can replay from the checkpoint at `height` to `last_height`. Otherwise it asks for a
    /// checkpoint beyond the damage, and no shard deletes an input until that is stored.
    fn check_inputs(&mut self, height: Height, last_height: Height) -> Result<bool> {
        let Some(lost_height) = self.get_inputs().find_unreachable_height(height, last_height)? else {
            return Ok(true);
        };
        tracing::error!(height = %lost_height, "an input is missing or damaged in the archive; storing a checkpoint");
        self.context.count_losses(1);
        self.context.lock_inputs().record_gap(lost_height - 1);
        self.checkpoint_height = None;
        self.bucket_roots.clear();
        Ok(false)
    }

    fn check_inputs_if_due(&mut self) -> Result<()> {
        let last_height = {
            let inputs = self.context.lock_inputs();
            inputs.stored_height.filter(|_| inputs.pending_buckets.is_empty() && inputs.gap_height.is_none())
        };
        if let Some((height, last_height)) = self.checkpoint_height.zip(last_height)
            && Instant::now() >= self.check_at
        {
            self.check_inputs(height, last_height)?;
            self.check_at = Instant::now() + CHECK_INTERVAL;
        }
        Ok(())
    }

    pub fn run_round(&mut self) -> Result<()> {
        self.store_buckets()?;
        self.store_checkpoint_if_due()?;
        self.check_inputs_if_due()?;
        let height = self.context.input_progress.find_deletion_height(self.context.shard, Instant::now());
        if let Some(height) = height.filter(|_| height > self.deletion_height)
            && (height == Height(0) || self.check_inputs(height, height)?)
        {
            self.deletion_height = Some(height);
            self.bucket_roots.clear();
            // A store may refuse deletions, and is no worse for a restore then.
            if let Err(error) = self.get_inputs().delete_inputs_before(height) {
                tracing::warn!("old inputs stay in the archive: {error:#}");
            }
        }
        std::thread::sleep(WAIT_STEP);
        Ok(())
    }
}
