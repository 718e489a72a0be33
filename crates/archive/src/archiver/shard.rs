//! What the threads of a shard share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_monitor::ServiceStatus;
use mojave_network::LinkEmulation;
use mojave_types::archive::Announcement;
use mojave_types::{AuthenticatedClient, ClientCredential, Height, Network, ShardId, ValidatorId};

use super::announcer::Announcer;
use super::chain::ReceivedChain;
use super::committee::Committee;
use super::input_progress::{InputProgress, ShardInputs};
use super::recovery_point::WaitingBlocks;
use crate::archive::Archive;
use crate::segments::Segments;

/// Blocks are worth storing even without their commits.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct ShardContext {
    pub archive: Arc<Archive>,
    pub credential: ClientCredential,
    pub announcer: Announcer,
    pub shard: ShardId,
    status: ServiceStatus,
    /// The blocks from this height on are left to the follower. It is `u64::MAX` while no validator has the
    /// follower's next block.
    pub repair_end_height: AtomicU64,
    /// The first block that the follower has not received.
    pub next_height: AtomicU64,
    /// The unarchived blocks of f+1 validators start at this height or above, by their last backlogs.
    pub unarchived_height: AtomicU64,
    /// Those that have answered the last request for backlogs.
    reachable_validators: Mutex<BTreeSet<ValidatorId>>,
    /// The last height for which each validator has answered the follower with `BlocksUnavailable`.
    unavailable_heights: Mutex<BTreeMap<ValidatorId, Height>>,
    /// The start and end of each range of heights that may have gaps, until `GapRepairs` takes it.
    unchecked_ranges: Mutex<BTreeSet<(Height, Height)>>,
    /// Set by a repair. It ends the follower's wait at a gap.
    pub has_repaired: AtomicBool,
    /// Set by a repair too. It makes `RowCopies` read the inputs back.
    pub has_lost_blocks: AtomicBool,
    /// Set after the location has become empty, until the follower has stored its first segment again.
    pub is_refilling: AtomicBool,
    chain: Mutex<ReceivedChain>,
    waiting_blocks: Mutex<WaitingBlocks>,
    /// Set before the process exits. The follower then stores its blocks at once.
    pub is_stopping: AtomicBool,
    /// Whether the archive has the restores of genesis. All shards share it.
    has_recorded_restores: Arc<AtomicBool>,
    /// All shards share it.
    pub input_progress: Arc<InputProgress>,
    /// The rounds in which every volume that f+1 validators have reported was archived.
    pub complete_volume_round_count: AtomicU64,
}

impl ShardContext {
    pub fn new(
        archive: Arc<Archive>,
        credential: ClientCredential,
        announcer: Announcer,
        shard: ShardId,
        status: ServiceStatus,
        has_recorded_restores: Arc<AtomicBool>,
        input_progress: Arc<InputProgress>,
    ) -> Self {
        let context = Self {
            status,
            archive,
            credential,
            announcer,
            shard,
            repair_end_height: 0.into(),
            next_height: 0.into(),
            unarchived_height: 0.into(),
            reachable_validators: Mutex::default(),
            unavailable_heights: Mutex::default(),
            unchecked_ranges: Mutex::default(),
            has_repaired: false.into(),
            has_lost_blocks: false.into(),
            is_refilling: false.into(),
            chain: Mutex::default(),
            waiting_blocks: Mutex::default(),
            is_stopping: false.into(),
            has_recorded_restores,
            input_progress,
            complete_volume_round_count: 0.into(),
        };
        // An alert on an increase needs the sample before it.
        context.count_repaired_blocks(0);
        context.count_gaps(0);
        context
    }

    pub fn count_repaired_blocks(&self, block_count: u64) {
        let help = "Blocks that were stored again because a validator could not read them back.";
        self.status.add_count("repaired_blocks", help, vec![("shard", self.shard.to_string())], block_count);
    }

    pub fn count_gaps(&self, gap_count: u64) {
        let help = "Times that no validator had the next block.";
        self.status.add_count("gaps", help, vec![("shard", self.shard.to_string())], gap_count);
    }

    pub fn count_losses(&self, loss_count: u64) {
        crate::scrubbing::count_losses(&self.status, self.shard, loss_count);
    }

    pub fn lock_reachable_validators(&self) -> MutexGuard<'_, BTreeSet<ValidatorId>> {
        self.reachable_validators.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_unavailable_heights(&self) -> MutexGuard<'_, BTreeMap<ValidatorId, Height>> {
        self.unavailable_heights.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_chain(&self) -> MutexGuard<'_, ReceivedChain> {
        self.chain.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_waiting_blocks(&self) -> MutexGuard<'_, WaitingBlocks> {
        self.waiting_blocks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn add_unchecked_range(&self, heights: Range<Height>) {
        self.unchecked_ranges
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .insert((heights.start, heights.end));
    }

    pub fn pop_unchecked_range(&self) -> Option<Range<Height>> {
        let (start, end) =
            self.unchecked_ranges.lock().unwrap_or_else(PoisonError::into_inner).pop_first()?;
        Some(start..end)
    }

    pub fn connect_committee(&self, emulation: Option<LinkEmulation>) -> Result<Committee> {
        Committee::connect(self.get_network().clone(), self.shard, Some(self.credential.clone()), emulation)
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.archive.objects.network
    }

    pub fn get_segments(&self) -> Segments<'_> {
        self.archive.get_segments(self.shard)
    }

    /// Records the handovers, and the restores of genesis if block `height` follows the last one. It must precede the write of that block.
    pub fn record_restores_before(&self, height: Height) -> Result<()> {
        let network = self.get_network();
        self.archive.record_handovers()?;
        if !self.has_recorded_restores.load(Ordering::Relaxed)
            && network.find_generation(self.shard, height) == network.get_generation()
        {
            self.archive.record_restores(&self.credential)?;
            self.has_recorded_restores.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn lock_inputs(&self) -> MutexGuard<'_, ShardInputs> {
        self.input_progress.lock_shard(self.shard)
    }

    /// Waits for the commits up to block `height`, so that a restore can keep every archived block.
    fn wait_for_commits(&self, height: Height) {
        let deadline = Instant::now() + COMMIT_TIMEOUT;
        let is_waiting = || {
            let mut inputs = self.lock_inputs();
            inputs.awaited_height = inputs.awaited_height.max(height);
            inputs.is_following && inputs.stored_height < height
        };
        while is_waiting() && Instant::now() < deadline {
            std::thread::sleep(COMMIT_POLL_INTERVAL);
        }
    }

    /// Stores verified `blocks`, and tells the shard's validators to read them back.
    pub fn publish_segment(&self, first_height: Height, blocks: &[Vec<u8>]) -> Result<()> {
        self.record_restores_before(first_height)?;
        self.wait_for_commits(first_height + blocks.len() as u64 - 1);
        let id = self.get_segments().store_segment(&self.credential, first_height, blocks)?;
        let members = self.get_network().validators().filter(|validator| validator.shard == self.shard);
        members.for_each(|validator| self.announcer.send(validator, Announcement::Segment(id)));
        Ok(())
    }

    pub fn is_own_key(&self, archiver: &AuthenticatedClient) -> bool {
        archiver.key == Some(self.credential.secret_key.public_key())
    }
}
