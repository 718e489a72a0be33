//! Stores some of a shard's checkpoints, replaces inputs that the store has lost, and deletes those that no restore needs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mojave_types::{CONTROL_SHARD, Height};

use super::chain::ChainLink;
use super::input_client::InputClient;
use super::row_download::{RowDownload, RowDownloader};
use super::shard::ShardContext;
use crate::header_hashes::HeaderHashes;
use crate::input_check::InputCheck;
use crate::inputs::ArchivedInputs;

const WAIT_STEP: Duration = Duration::from_millis(100);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The commits between two stored checkpoints have twice the size of the first, within these limits. They bound the time of
/// a restore.
const INTERVAL_BYTES: (usize, usize) = (16 << 20, 1 << 30);
/// A checkpoint whose volumes are not archived by then is stored anyway, but counts only once they are.
const VOLUME_TIMEOUT: Duration = Duration::from_secs(60);
/// A checkpoint whose blocks are not stored by then is stored anyway, since it may be the only copy of the state.
const SEGMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The first sources of a download. Each that is asked for a checkpoint hashes it.
const SOURCE_COUNT: usize = 2;
/// The time that sources have for that. It doubles after each checkpoint that none has sent.
const HASHING_TIMEOUTS: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(3600));
/// The names of the checkpoint and the commits that a restore needs are listed this often.
const LISTING_INTERVAL: Duration = Duration::from_secs(30);
/// Everything that a restore needs is read back this often, unless a newer checkpoint replaces it first.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);

pub struct RowCopies {
    context: Arc<ShardContext>,
    downloader: RowDownloader,
    /// The newest checkpoint that this process has stored.
    checkpoint_height: Option<Height>,
    /// While that lacks volumes: the count of complete volume rounds before its download.
    volume_round_count: Option<u64>,
    interval_bytes: usize,
    hashing_timeout: Duration,
    poll_at: Instant,
    list_at: Instant,
    check_at: Instant,
    deletion_height: Option<Height>,
    /// When it next checks [`crate::Archive::has_cut_record`]. Only one shard's thread does.
    cut_check_at: Option<Instant>,
}

impl RowCopies {
    pub fn new(context: Arc<ShardContext>, client: Arc<InputClient>) -> Self {
        let now = Instant::now();
        Self {
            cut_check_at: (context.shard == CONTROL_SHARD && !context.get_network().is_genesis_checkpoint())
                .then_some(now),
            context,
            downloader: RowDownloader::new(client),
            checkpoint_height: None,
            volume_round_count: None,
            interval_bytes: 0,
            hashing_timeout: HASHING_TIMEOUTS.0,
            poll_at: now,
            list_at: now + LISTING_INTERVAL,
            check_at: now + CHECK_INTERVAL,
            deletion_height: None,
        }
    }

    fn get_inputs(&self) -> ArchivedInputs<'_> {
        ArchivedInputs::new(&self.context.archive, self.context.shard)
    }

    /// Returns whether a whole round of `VolumeCopies` has found every volume archived since it had `round_count`.
    fn has_volumes(&self, round_count: u64) -> bool {
        self.context.complete_volume_round_count.load(Ordering::Relaxed) >= round_count + 2
    }

    fn wait_for_volumes(&self, round_count: u64) {
        let (deadline, weak_quorum) =
            (Instant::now() + VOLUME_TIMEOUT, self.context.get_network().committee_size.weak_quorum());
        // Without a quorum no round is complete, and the checkpoint may be the only copy of the state.
        let lacks_quorum = || (1..weak_quorum).contains(&self.context.lock_reachable_validators().len());
        while !self.has_volumes(round_count) && Instant::now() < deadline && !lacks_quorum() {
            std::thread::sleep(WAIT_STEP);
        }
    }

    /// A restore from a checkpoint beyond the stored blocks would leave a permanent gap before it.
    fn wait_for_segments(&self, height: Height) {
        let deadline = Instant::now() + SEGMENT_TIMEOUT;
        while self.context.repair_end_height.load(Ordering::Relaxed) <= height.0 && Instant::now() < deadline
        {
            std::thread::sleep(WAIT_STEP);
        }
    }

    /// Makes the newest checkpoint the base of the recovery point, once it has its volumes and no gap follows it.
    fn complete_checkpoint(&mut self) {
        if let Some((height, round_count)) = self.checkpoint_height.zip(self.volume_round_count)
            && self.has_volumes(round_count)
        {
            self.volume_round_count = None;
            let mut inputs = self.context.lock_inputs();
            if inputs.gap_height.is_none() {
                inputs.record_base(height, Instant::now());
                inputs.checkpoints.push_back((Instant::now(), height));
            }
        }
    }

    fn store_checkpoint_if_due(&mut self) -> Result<()> {
        let (gap_height, commit_bytes) = {
            let mut inputs = self.context.lock_inputs();
            // A gap may be recorded after the checkpoint that closes it was stored.
            if inputs.gap_height.take_if(|height| Some(*height) < self.checkpoint_height).is_some() {
                let round_count = self.context.complete_volume_round_count.load(Ordering::Relaxed);
                self.volume_round_count.get_or_insert(round_count);
            }
            (inputs.gap_height, inputs.commit_bytes)
        };
        if Instant::now() < self.poll_at
            || gap_height.is_none() && commit_bytes < self.interval_bytes
            || self.context.has_contradiction()
        {
            return Ok(());
        }
        self.poll_at = Instant::now() + CHECKPOINT_POLL_INTERVAL;
        let offer = self.downloader.client.find_checkpoint(gap_height);
        let Some((root, checkpoint, holders)) =
            offer.filter(|(root, ..)| Some(root.height) > self.checkpoint_height)
        else {
            return Ok(());
        };
        let (archive, header) = (&self.context.archive, &checkpoint.certificate.header);
        let link = loop {
            match self.context.check_header(header, &mut HeaderHashes::new(archive, self.context.shard))? {
                ChainLink::Pending if Instant::now() < self.poll_at => std::thread::sleep(WAIT_STEP),
                ChainLink::Pending | ChainLink::Contradicted => return Ok(()),
                link => break link,
            }
        };
        let round_count = self.context.complete_volume_round_count.load(Ordering::Relaxed);
        self.get_inputs().record_row_use((header.epoch.get_generation(), root.height), root.manifest_root)?;
        let download = RowDownload::new(
            &self.downloader,
            root.manifest_root,
            (&holders, SOURCE_COUNT),
            self.hashing_timeout,
        );
        let size_bytes = download.copy_rows(&self.get_inputs(), |_| Ok(0))?;
        self.hashing_timeout =
            size_bytes.map_or(2 * self.hashing_timeout, |_| HASHING_TIMEOUTS.0).min(HASHING_TIMEOUTS.1);
        let size_bytes = size_bytes
            .with_context(|| format!("no validator has sent the checkpoint at height {}", root.height))?;
        self.wait_for_volumes(round_count);
        if link == ChainLink::OnChain {
            self.wait_for_segments(root.height);
        }
        if self.context.has_contradiction() {
            return Ok(());
        }
        self.context.record_restores_before(root.height)?;
        self.get_inputs().store_checkpoint(&checkpoint)?;
        tracing::info!(height = %root.height, size_bytes, "stored a checkpoint");
        if link == ChainLink::Unlinked {
            tracing::warn!(height = %root.height, "the archive lacks the block of that checkpoint, so no link to its chain is proven");
        }
        (self.checkpoint_height, self.volume_round_count) = (Some(root.height), Some(round_count));
        self.interval_bytes = (2 * size_bytes).clamp(INTERVAL_BYTES.0, INTERVAL_BYTES.1);
        self.check_at = Instant::now() + CHECK_INTERVAL;
        let mut inputs = self.context.lock_inputs();
        inputs.commit_bytes -= commit_bytes;
        inputs.gap_height.take_if(|height| *height < root.height);
        Ok(())
    }

    /// Asks for a checkpoint beyond the damage. No shard deletes an input until that is stored.
    fn record_loss(&mut self, lost_height: Height) {
        tracing::error!(height = %lost_height, "an input is missing or damaged in the archive; storing a checkpoint");
        self.context.count_losses(1);
        self.context.lock_inputs().record_loss(lost_height);
        self.context.lock_waiting_blocks().observe_block(lost_height, None, Instant::now());
        (self.checkpoint_height, self.volume_round_count) = (None, None);
    }

    /// Another archiver deletes the inputs before its own checkpoint. Returns whether one from `lost_height` on reaches
    /// `last_height`, and then relies on that.
    fn adopt_later_checkpoint(&mut self, lost_height: Height, last_height: Height) -> Result<bool> {
        let mut check = InputCheck::new(&self.context.archive, self.context.shard);
        let Some(height) = check.find_checkpoint_height(lost_height)? else { return Ok(false) };
        if check.follow_commits(height, last_height)? < last_height {
            return Ok(false);
        }
        self.checkpoint_height = self.checkpoint_height.max(Some(height));
        let mut inputs = self.context.lock_inputs();
        if inputs.base_height.is_some() {
            (inputs.base_height, inputs.checkpoints) = (Some(height), [(Instant::now(), height)].into());
        }
        Ok(true)
    }

    fn check_inputs_if_due(&mut self) -> Result<()> {
        let (base_height, last_height) = {
            let inputs = self.context.lock_inputs();
            (inputs.base_height, inputs.get_stored_reach())
        };
        // A store that has lost blocks has probably lost inputs too.
        if self.context.has_lost_blocks.swap(false, Ordering::Relaxed) {
            self.check_at = self.check_at.min(self.list_at);
        }
        let Some(height) = base_height.filter(|_| Instant::now() >= self.list_at) else { return Ok(()) };
        let (mut check, now) = (InputCheck::new(&self.context.archive, self.context.shard), Instant::now());
        let lost_height = if now < self.check_at {
            self.get_inputs().find_unlisted_height(height, last_height)?
        } else if height == Height(0) {
            Some(check.follow_commits(height, last_height)? + 1).filter(|height| *height <= last_height)
        } else {
            check.find_unreachable_height(height, last_height)?
        };
        self.list_at = Instant::now() + LISTING_INTERVAL;
        self.check_at = if now < self.check_at { self.check_at } else { Instant::now() + CHECK_INTERVAL };
        if let Some(lost_height) = lost_height
            && !self.adopt_later_checkpoint(lost_height, last_height)?
        {
            self.record_loss(lost_height);
        }
        Ok(())
    }

    fn delete_inputs_if_due(&mut self) -> Result<()> {
        let context = self.context.clone();
        let height = context.input_progress.find_deletion_height(context.shard, Instant::now());
        let Some(height) =
            height.filter(|height| Some(*height) > self.deletion_height && *height > Height(0))
        else {
            return Ok(());
        };
        if !InputCheck::new(&context.archive, context.shard).has_checkpoint(height)? {
            let last_height = context.lock_inputs().get_stored_reach();
            if !self.adopt_later_checkpoint(height, last_height)? {
                self.record_loss(height);
            }
            return Ok(());
        }
        self.deletion_height = Some(height);
        context.lock_inputs().stored_buckets.retain(|_, used_height| *used_height >= height);
        // One of two stores may have inputs from an outage of the other.
        let delete_inputs = |store| {
            ArchivedInputs::new(store, context.shard)
                .delete_inputs_before(height, |root| context.lock_inputs().start_deletion(root))
        };
        let result = context.archive.list_stores().iter().map(delete_inputs).reduce(Result::or);
        context.lock_inputs().deleted_root = None;
        // A store may refuse deletions, and is no worse for a restore then.
        if let Some(Err(error)) = result {
            tracing::warn!("old inputs stay in the archive: {error:#}");
        }
        Ok(())
    }

    fn record_cut_if_due(&mut self) -> Result<()> {
        let ShardContext { archive, input_progress, .. } = &*self.context;
        if self.cut_check_at.is_some_and(|time| time <= Instant::now()) && input_progress.has_consistent_cut()
        {
            if !archive.has_cut_record()? {
                archive.record_consistent_cut()?;
            }
            self.cut_check_at = Some(Instant::now() + LISTING_INTERVAL);
        }
        Ok(())
    }

    pub fn run_round(&mut self) -> Result<()> {
        std::thread::sleep(WAIT_STEP);
        if self.context.lock_inputs().start_height.is_none() {
            return Ok(());
        }
        let result = self.store_checkpoint_if_due();
        self.complete_checkpoint();
        // One failure must not block the other work.
        result.and(self.record_cut_if_due()).and(self.check_inputs_if_due()).and(self.delete_inputs_if_due())
    }
}
