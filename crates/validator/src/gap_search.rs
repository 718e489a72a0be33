//! Searches backwards for a block whose only copies may be on the disks of peers.
//!
//! A state sync leaves a gap on this disk, and so does a time without entries. Without an archive, peers keep those blocks
//! for the retention period. With one, they keep them until a deletion delay after their confirmation, and the archive may
//! lose them meanwhile. So the search reads the archive's copy of the gap, back to that delay before its end, and
//! reports a loss to the archiver, which stores those blocks again. An outage of the archiver or a restart makes peers keep
//! older blocks too, so the search continues for as long as a peer sends the certificate of the next one.
//!
//! Jobs do all reading, one at a time.

use std::time::Duration;

use borsh::BorshDeserialize;
use mojave_flow::{Backoff, RetryTimer};
use mojave_types::archive::{ArchiveError, SharedArchive};
use mojave_types::{BlockHeader, Height, Micros, ShardId, ValidatorIndex, ValidatorSet};

use crate::chain::Chain;
use crate::config::Config;
use crate::confirmations::{LISTING_BACKOFF, READ_BYTES_PER_US};
use crate::effect::{JobQueue, JobResult};
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::stored_blocks::StoredBlocks;

const MAX_BLOCKS_PER_JOB: u64 = 256;
/// A running archiver stores the blocks that a peer reports as lost within this time.
const MAX_REPAIR_DURATION: Micros = 600_000_000;
/// A backlog names only one block, so a loss that nobody can repair must not displace the own blocks for longer.
const REPORT_DURATION: Micros = 120_000_000;
/// A peer that lacks the requested certificate does not reply, so the search ends after this many requests.
const MAX_PROBE_ATTEMPTS: u32 = 5;
const PROBE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(1));

/// The requests for the certificate of the block at the cursor.
#[derive(Default)]
struct PeerProbe {
    timer: RetryTimer,
    responders: ValidatorSet,
    /// Whether `responders` has reached the required size.
    is_confirmed: bool,
}

#[derive(Clone, Copy, Default)]
struct Cursor {
    /// The newest block that has not been found, or 0.
    height: Height,
    /// The ledger time of the block after it, if that was read.
    next_time_ms: Option<u64>,
    /// The ledger time of the newest block that was found only in the archive.
    gap_end_time_ms: Option<u64>,
}

pub(crate) struct SearchResult {
    start_height: Height,
    cursor: Cursor,
    /// The first of the blocks up to the cursor that the archive has lost.
    lost_height: Option<Height>,
    size_bytes: u64,
}

fn decode_time_ms(mut block: &[u8]) -> Option<u64> {
    BlockHeader::deserialize(&mut block).ok().map(|header| header.ledger_time_ms)
}

impl SearchResult {
    /// Moves the cursor over the blocks from `min_height` on that `stored` has.
    fn skip_stored_blocks(&mut self, min_height: Height, mut stored: StoredBlocks) {
        while self.cursor.height >= min_height
            && let Some(block) = stored.read_block(self.cursor.height)
        {
            self.size_bytes += block.len() as u64;
            (self.cursor.height, self.cursor.next_time_ms) = (self.cursor.height - 1, decode_time_ms(&block));
        }
    }

    /// Moves the cursor over the blocks from `min_height` on that `archive` has. If it lacks the first of them but has a
    /// later one, `finds_loss` makes it find the start of that loss. A segment counts even if its archiver has been revoked
    /// since, as it does for readers.
    fn skip_archived_blocks(
        &mut self,
        min_height: Height,
        (archive, shard): (&SharedArchive, ShardId),
        finds_loss: bool,
    ) -> Result<(), ArchiveError> {
        let last_height = self.cursor.height;
        let mut read_times_ms = |height| {
            let blocks = match archive.read_blocks(shard, height) {
                Err(ArchiveError::Damaged(_)) => Vec::new(),
                result => result?.map(|segment| segment.blocks).unwrap_or_default(),
            };
            self.size_bytes += blocks.iter().map(|block| block.len() as u64).sum::<u64>();
            Ok(Vec::from_iter(blocks.iter().map_while(|block| decode_time_ms(block))))
        };
        let last_time_ms = read_times_ms(last_height)?.first().copied();
        if last_time_ms.is_none() && !(finds_loss && archive.find_next_segment(shard, last_height)?.is_some())
        {
            return Ok(());
        }
        // `start` has the first height and time of the consecutive blocks that end before `height`.
        let (mut height, mut start, mut lost_height) = (min_height, None, min_height);
        while height < last_height {
            let times_ms = read_times_ms(height)?;
            if let Some(&time_ms) = times_ms.first() {
                start.get_or_insert((height, time_ms));
                height += times_ms.len() as u64;
                lost_height = height;
            } else {
                (start, height) = (None, archive.find_next_segment(shard, height)?.unwrap_or(last_height));
            }
        }
        let Some(last_time_ms) = last_time_ms else {
            self.lost_height = Some(lost_height);
            return Ok(());
        };
        let (first_height, first_time_ms) = start.unwrap_or((last_height, last_time_ms));
        self.cursor.gap_end_time_ms.get_or_insert(last_time_ms);
        (self.cursor.height, self.cursor.next_time_ms) = (first_height - 1, Some(first_time_ms));
        Ok(())
    }
}

pub(crate) struct GapSearch {
    pub archive: Option<SharedArchive>,
    shard: ShardId,
    /// A restore has left no block up to this height on any validator.
    restored_height: Height,
    deletion_delay_ms: u64,
    retention_ms: u64,
    cursor: Cursor,
    /// The earliest start of the next job, or `None` while one runs.
    ready_at: Option<Micros>,
    /// It counts the jobs that have made no progress in a row.
    retry_timer: RetryTimer,
    /// When a job first failed to find the block at the cursor.
    missed_at: Option<Micros>,
    /// When the backlog began to name its loss.
    reported_at: Option<Micros>,
    /// The first confirmation of a later block after every peer's second read of that one.
    repair_started_at: Option<Micros>,
    confirmed_height: Height,
    probe: PeerProbe,
    /// When this search sent its first probe.
    first_probe_at: Option<Micros>,
    weak_quorum: usize,
}

impl GapSearch {
    pub fn new(config: &Config) -> Self {
        let (shard, restores) = (config.id.shard, &config.network.genesis.restores);
        let restored_height = restores.last().and_then(|restore| restore.heights.get(shard.index()).copied());
        Self {
            archive: None,
            shard,
            restored_height: restored_height.unwrap_or_default(),
            deletion_delay_ms: config.tuning.deletion_delay_ms,
            retention_ms: config.tuning.archive_retention_ms,
            cursor: Cursor::default(),
            ready_at: Some(0),
            retry_timer: RetryTimer::default(),
            missed_at: None,
            reported_at: None,
            repair_started_at: None,
            confirmed_height: Height(0),
            probe: PeerProbe::default(),
            first_probe_at: None,
            weak_quorum: config.network.committee_size.weak_quorum(),
        }
    }

    /// The archive has a new segment, which may hold the missing block.
    pub fn handle_announcement(&mut self) {
        self.retry_timer.deadline = None;
    }

    /// One peer may have the last copy. A deletion delay after the first probe it takes f+1, which bounds the reads that
    /// faulty peers can cause. So the certificate of `height` needs no verification.
    pub fn handle_certificate(&mut self, from: ValidatorIndex, height: Height, now: Micros) {
        if let Some(time) = self.first_probe_at.filter(|_| height == self.cursor.height) {
            self.probe.responders.insert(from);
            self.probe.is_confirmed |= now.saturating_sub(time) / 1000 < self.deletion_delay_ms
                || self.probe.responders.len() >= self.weak_quorum;
        }
    }

    /// Sends the probe if it is due, and returns whether its last attempt has timed out.
    fn poll_probe(&mut self, outbox: &mut Outbox, now: Micros) -> bool {
        let (timer, height) = (&mut self.probe.timer, self.cursor.height);
        if outbox.poll_timer(timer.deadline.unwrap_or(0), now) {
            if timer.attempt_count >= MAX_PROBE_ATTEMPTS {
                return true;
            }
            outbox.broadcast(PeerMessage::GetCertificate { certified: height - 1, executed: height });
            timer.start_attempt(PROBE_BACKOFF, now);
            outbox.schedule_poll(timer.deadline);
            self.first_probe_at.get_or_insert(now);
        }
        false
    }

    fn set_cursor(&mut self, cursor: Cursor, chain: &mut Chain) {
        self.cursor = if cursor.height > self.restored_height { cursor } else { Cursor::default() };
        chain.blocks.missing_height = self.cursor.height;
        chain.blocks.lost_height = None;
        (self.retry_timer, self.missed_at, self.reported_at, self.repair_started_at) = Default::default();
        self.probe = PeerProbe::default();
    }

    /// Returns whether the block at the cursor is old enough for peers to have deleted it.
    fn is_complete(&self, now: Micros) -> bool {
        let Cursor { next_time_ms, gap_end_time_ms, .. } = self.cursor;
        let (end_time_ms, duration_ms) = match self.archive {
            Some(_) => (gap_end_time_ms, self.deletion_delay_ms),
            None => (Some(now / 1000), self.retention_ms),
        };
        next_time_ms
            .zip(end_time_ms)
            .is_some_and(|(next_ms, end_ms)| next_ms.saturating_add(duration_ms) <= end_ms)
    }

    /// Returns whether the missing block is lost for good: a peer that had it would have had it stored again.
    fn observe_confirmation(&mut self, confirmed_height: Height, now: Micros) -> bool {
        let previous_height = std::mem::replace(&mut self.confirmed_height, confirmed_height);
        if confirmed_height <= previous_height || confirmed_height < self.cursor.height {
            return false;
        }
        if previous_height < self.cursor.height {
            self.retry_timer.deadline = None;
        }
        self.missed_at.is_some_and(|time| now.saturating_sub(time) / 1000 >= self.deletion_delay_ms)
            && now.saturating_sub(*self.repair_started_at.get_or_insert(now)) >= MAX_REPAIR_DURATION
    }

    pub fn poll(&mut self, chain: &mut Chain, is_ready: bool, outbox: &mut Outbox, now: Micros) {
        let height = chain.blocks.missing_height;
        if height != self.cursor.height {
            // It bounds the time of the gap until a stored block follows it.
            let next_time_ms = chain.tip.as_ref().map(|tip| tip.certificate.header.ledger_time_ms);
            self.set_cursor(Cursor { height, next_time_ms, gap_end_time_ms: None }, chain);
            self.first_probe_at = None;
        }
        if self.observe_confirmation(chain.blocks.confirmed_height, now) {
            self.set_cursor(Cursor::default(), chain);
        }
        if self.is_complete(now) && !self.probe.is_confirmed {
            // A validator that is not ready may be disconnected from its peers.
            if self.archive.is_none() || (is_ready && self.poll_probe(outbox, now)) {
                self.set_cursor(Cursor::default(), chain);
            }
            return;
        }
        if self.reported_at.is_some_and(|time| now.saturating_sub(time) >= REPORT_DURATION) {
            chain.blocks.lost_height = None;
        }
        // Only an archive can receive a missing block later.
        if chain.blocks.lacks_unarchived_blocks()
            && (self.archive.is_some() || self.missed_at.is_none())
            && let Some(ready_at) = self.ready_at
            && outbox.poll_timer(ready_at.max(self.retry_timer.deadline.unwrap_or(0)), now)
        {
            self.start_job(chain.get_stored_blocks(), outbox);
        }
    }

    fn start_job(&mut self, stored: StoredBlocks, outbox: &mut Outbox) {
        let (archive, shard, cursor) = (self.archive.clone(), self.shard, self.cursor);
        let min_height = cursor.height.saturating_sub(MAX_BLOCKS_PER_JOB).max(self.restored_height) + 1;
        let finds_loss = self.reported_at.is_none();
        self.ready_at = None;
        outbox.run(JobQueue::Archive, move || {
            let mut result =
                SearchResult { start_height: cursor.height, cursor, lost_height: None, size_bytes: 0 };
            result.skip_stored_blocks(min_height, stored);
            if let Some(archive) = archive.filter(|_| result.cursor.height >= min_height) {
                // The archive logs an error, and the next job retries.
                _ = result.skip_archived_blocks(min_height, (&archive, shard), finds_loss);
            }
            JobResult::GapSearch(result)
        });
    }

    pub fn handle_job_result(&mut self, result: SearchResult, chain: &mut Chain, now: Micros) {
        let SearchResult { start_height, cursor, lost_height, size_bytes } = result;
        self.ready_at = Some(now.saturating_add(size_bytes / READ_BYTES_PER_US));
        // A state sync may have left a newer gap since the job began.
        if chain.blocks.missing_height != start_height {
            return;
        }
        if cursor.height < start_height {
            self.set_cursor(cursor, chain);
        } else {
            if lost_height.is_some() {
                (chain.blocks.lost_height, self.reported_at) = (lost_height, Some(now));
            }
            self.missed_at.get_or_insert(now);
            self.retry_timer.start_attempt(LISTING_BACKOFF, now);
        }
    }
}
