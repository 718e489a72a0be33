//! Decides which blocks this validator may delete, by reading them back from the archive twice.
//!
//! The first read follows the archiver's announcement, or a timeout. It advances the archived height. The second follows
//! after the deletion delay and finds the blocks as any reader does. Only that one permits their deletion. If the archive
//! has lost them in between, the archived height falls back, and the archiver stores them again.
//!
//! Jobs do all reading and hashing, one at a time.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::BorshDeserialize;
use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_flow::{Backoff, RetryTimer, add_duration};
use mojave_types::archive::{ArchiveError, ArchiveReader, SegmentId, SharedArchive};
use mojave_types::{AuthenticatedClient, BlockHeader, Height, Micros, ShardId};

use crate::chain::Chain;
use crate::effect::{JobQueue, JobResult};
use crate::outbox::Outbox;
use crate::stored_blocks::StoredBlocks;

/// Without an announcement it lists after this time, which doubles with each miss. A listing is the costliest request.
pub(crate) const LISTING_BACKOFF: Backoff = Backoff::new(Duration::from_secs(10), MAX_LISTING_DELAY);
const MAX_LISTING_DELAY: Duration = Duration::from_secs(80);
/// It limits a backlog of reads to 40 MB/s, since a validator's link also carries consensus.
pub(crate) const READ_BYTES_PER_US: u64 = 40;
const MAX_ANNOUNCEMENTS: usize = 64;
const MAX_SKIPPED_BLOCKS_PER_JOB: u64 = 4096;

/// Blocks that were read back once.
#[derive(Clone, Copy)]
struct ConfirmedRange {
    first_height: Height,
    last_height: Height,
    last_hash: Digest,
    first_time_ms: u64,
    /// When the second read is due.
    due_at: Micros,
}

/// The result of a job.
pub(crate) struct ReadBack {
    /// The job began at this height.
    first_height: Height,
    size_bytes: u64,
    outcome: Outcome,
}

enum Outcome {
    /// A first read has found blocks with these header hashes. `stored_hash` is that of the newest one on the disk.
    Found {
        hashes: Vec<Digest>,
        first_time_ms: u64,
        stored_hash: Option<(Height, Digest)>,
        was_announced: bool,
    },
    /// A first read has failed. This validator has at most the certificates of the first `skipped_count` blocks.
    NotFound {
        skipped_count: u64,
    },
    /// A second read has succeeded.
    Retained,
    Lost,
    /// A second read got no answer.
    Unreachable,
}

/// What a job needs to read the archive.
struct Reader {
    archive: SharedArchive,
    shard: ShardId,
    is_authorized: Box<dyn Fn(&AuthenticatedClient) -> bool + Send>,
    size_bytes: u64,
}

impl Reader {
    /// Returns the headers from `height` to the end of a segment, or none. `announced` must hold that height.
    fn read_headers(
        &mut self,
        height: Height,
        announced: Option<SegmentId>,
    ) -> Result<Vec<BlockHeader>, ArchiveError> {
        let archive: &dyn ArchiveReader = &*self.archive;
        let segment = match announced {
            Some(id) => archive
                .read_segment(self.shard, &id)?
                .filter(|segment| (self.is_authorized)(&segment.archiver)),
            None => archive.find_blocks(self.shard, height, &self.is_authorized)?,
        };
        let blocks = segment.map(|segment| segment.blocks).unwrap_or_default();
        self.size_bytes += blocks.iter().map(|block| block.len() as u64).sum::<u64>();
        let headers = blocks.iter().map_while(|block| BlockHeader::deserialize(&mut block.as_slice()).ok());
        Ok(headers.skip_while(|header| header.height < height).collect())
    }

    /// `stored` has all of this validator's blocks below `stored_end`.
    fn read_first(
        &mut self,
        first_height: Height,
        announced: Option<SegmentId>,
        (mut stored, stored_end): (StoredBlocks, Height),
    ) -> Outcome {
        let headers = self.read_headers(first_height, announced).unwrap_or_default();
        let Some(first_time_ms) = headers.first().map(|header| header.ledger_time_ms) else {
            let offsets = 0..stored_end.0.saturating_sub(first_height.0).min(MAX_SKIPPED_BLOCKS_PER_JOB);
            let skipped = offsets.take_while(|offset| stored.read_block(first_height + *offset).is_none());
            return Outcome::NotFound { skipped_count: skipped.count() as u64 };
        };
        let hashes: Vec<_> = headers.iter().map(BlockHeader::compute_hash).collect();
        let mut heights = (0..hashes.len() as u64).rev().map(|offset| first_height + offset);
        let stored_hash =
            heights.find_map(|height| Some((height, stored.read_certificate(height)?.header.compute_hash())));
        Outcome::Found { hashes, first_time_ms, stored_hash, was_announced: announced.is_some() }
    }

    fn read_again(&mut self, range: ConfirmedRange) -> Outcome {
        let mut height = range.first_height;
        loop {
            let headers = match self.read_headers(height, None) {
                Err(ArchiveError::Unreachable(_)) => return Outcome::Unreachable,
                result => result.unwrap_or_default(),
            };
            match headers.get((range.last_height - height) as usize) {
                Some(header) if header.compute_hash() == range.last_hash => return Outcome::Retained,
                None if !headers.is_empty() => height += headers.len() as u64,
                _ => return Outcome::Lost,
            }
        }
    }
}

pub(crate) struct Confirmations {
    archive: SharedArchive,
    shard: ShardId,
    deletion_delay: Micros,
    /// The earliest start of the next job, or `None` while one runs.
    ready_at: Option<Micros>,
    announced: VecDeque<SegmentId>,
    /// It is stopped until a block waits for its announcement, and counts the first reads that have failed in a row.
    listing_timer: RetryTimer,
    /// In ascending order. It is as long as the deletion delay, plus an outage of the store.
    confirmed: VecDeque<ConfirmedRange>,
    /// Whether the archive has to be read from the oldest block again.
    needs_restart: bool,
}

impl Confirmations {
    pub fn new(archive: SharedArchive, shard: ShardId, deletion_delay: Micros) -> Self {
        Self {
            archive,
            shard,
            deletion_delay,
            ready_at: Some(0),
            announced: VecDeque::new(),
            listing_timer: RetryTimer::fire_at(0),
            confirmed: VecDeque::new(),
            needs_restart: false,
        }
    }

    pub fn handle_announcement(&mut self, id: SegmentId) {
        if self.announced.len() == MAX_ANNOUNCEMENTS {
            self.announced.pop_front();
        }
        self.announced.push_back(id);
    }

    /// Withdraws every confirmation of a block that is still here.
    pub fn handle_new_archive(&mut self) {
        self.needs_restart = true;
    }

    /// Returns when the next first read is due.
    fn get_first_read_time(&self, chain: &Chain) -> Option<Micros> {
        let (archived_height, height) = (chain.blocks.get_archived_height(), chain.get_height());
        // A later segment shows that an announcement was missed, unless a read has just failed.
        let is_announced = self.announced.iter().any(|id| {
            (archived_height + 1..=height).contains(&id.last_height)
                && (id.first_height <= archived_height + 1 || self.listing_timer.attempt_count == 0)
        });
        (archived_height < height).then(|| self.listing_timer.deadline.filter(|_| !is_announced).unwrap_or(0))
    }

    /// Returns when the next job is due, unless one is running.
    fn get_job_time(&self, chain: &Chain) -> Option<Micros> {
        let second_read_time = self.confirmed.front().map(|range| range.due_at);
        let times = [self.get_first_read_time(chain), second_read_time, self.needs_restart.then_some(0)];
        Some(times.into_iter().flatten().min()?.max(self.ready_at?))
    }

    pub fn poll(&mut self, chain: &mut Chain, executor: &Executor, outbox: &mut Outbox, now: Micros) {
        if self.get_job_time(chain).is_some_and(|time| time <= now) {
            self.start_due_job(chain, executor, outbox, now);
        }
        outbox.schedule_poll(self.get_job_time(chain));
    }

    fn start_due_job(&mut self, chain: &mut Chain, executor: &Executor, outbox: &mut Outbox, now: Micros) {
        if std::mem::take(&mut self.needs_restart) {
            self.fall_back(Height(0), chain, now);
        }
        if chain.blocks.get_archived_height() < chain.get_height() {
            self.listing_timer.deadline.get_or_insert(LISTING_BACKOFF.compute_expiry(0, now));
        }
        if self.get_first_read_time(chain).is_some_and(|time| time <= now) {
            self.start_first_read(chain, executor, outbox);
        } else if let Some(&range) = self.confirmed.front().filter(|range| range.due_at <= now) {
            self.start_job(range.first_height, executor, outbox, move |reader| reader.read_again(range));
        }
    }

    fn start_first_read(&mut self, chain: &Chain, executor: &Executor, outbox: &mut Outbox) {
        let (first_height, end_height) = (chain.blocks.get_archived_height() + 1, chain.get_height() + 1);
        self.announced.retain(|id| id.last_height >= first_height);
        let index = self.announced.iter().position(|id| id.first_height <= first_height);
        let announced = index.and_then(|index| self.announced.remove(index));
        let stored = (chain.get_stored_blocks(), end_height);
        let find_stored_height = chain.prepare_unarchived_search();
        self.start_job(first_height, executor, outbox, move |reader| {
            // A state sync leaves a gap.
            match find_stored_height().unwrap_or(end_height) - first_height {
                0 => reader.read_first(first_height, announced, stored),
                skipped_count => Outcome::NotFound { skipped_count },
            }
        });
    }

    fn start_job(
        &mut self,
        first_height: Height,
        executor: &Executor,
        outbox: &mut Outbox,
        read: impl FnOnce(&mut Reader) -> Outcome + Send + 'static,
    ) {
        let revocations = executor.get_system_config().revoked_credentials.clone();
        let time_ms = executor.get_header().ledger_time_ms;
        let is_authorized = Box::new(move |archiver: &AuthenticatedClient| {
            let result = archiver.check_validity(&revocations, time_ms);
            result
                .inspect_err(|cause| tracing::warn!(?cause, "ignoring a confirmation by an invalid archiver"))
                .is_ok()
        });
        let mut reader =
            Reader { archive: self.archive.clone(), shard: self.shard, is_authorized, size_bytes: 0 };
        self.ready_at = None;
        outbox.run(JobQueue::Archive, move || {
            let outcome = read(&mut reader);
            JobResult::ReadBack(ReadBack { first_height, size_bytes: reader.size_bytes, outcome })
        });
    }

    pub fn handle_job_result(&mut self, result: ReadBack, chain: &mut Chain, now: Micros) {
        let ReadBack { first_height, size_bytes, outcome } = result;
        self.ready_at = Some(now.saturating_add(size_bytes / READ_BYTES_PER_US));
        match outcome {
            Outcome::Found { hashes, first_time_ms, stored_hash, was_announced } => {
                let Some((last_height, last_hash)) =
                    compare_chains(first_height, &hashes, stored_hash, chain)
                else {
                    return self.listing_timer.start_attempt(LISTING_BACKOFF, now);
                };
                if self.deletion_delay > 0 {
                    let due_at = now.saturating_add(self.deletion_delay);
                    self.confirmed.push_back(ConfirmedRange {
                        first_height,
                        last_height,
                        last_hash,
                        first_time_ms,
                        due_at,
                    });
                }
                self.set_archived_height(last_height, chain);
                chain.blocks.confirmed_height = last_height;
                let has_backlog = !was_announced && last_height < chain.get_height();
                self.listing_timer = RetryTimer { deadline: has_backlog.then_some(now), attempt_count: 0 };
            }
            Outcome::NotFound { skipped_count: 0 } => self.listing_timer.start_attempt(LISTING_BACKOFF, now),
            Outcome::NotFound { skipped_count } => {
                self.set_archived_height(first_height + (skipped_count - 1), chain);
                chain.blocks.mark_unchecked(first_height + (skipped_count - 1));
                self.listing_timer.deadline = Some(now);
            }
            Outcome::Retained => {
                self.confirmed.pop_front();
                self.set_archived_height(chain.blocks.get_archived_height(), chain);
            }
            Outcome::Lost => {
                tracing::error!(height = %first_height, "the archive has lost confirmed blocks; keeping them");
                self.fall_back(first_height - 1, chain, now);
            }
            Outcome::Unreachable => {
                self.confirmed
                    .iter_mut()
                    .take(1)
                    .for_each(|range| range.due_at = add_duration(now, MAX_LISTING_DELAY));
            }
        }
    }

    fn fall_back(&mut self, archived_height: Height, chain: &mut Chain, now: Micros) {
        self.confirmed.clear();
        chain.blocks.mark_unchecked(chain.blocks.get_archived_height());
        self.listing_timer.deadline = Some(now);
        self.set_archived_height(archived_height, chain);
    }

    fn set_archived_height(&self, height: Height, chain: &mut Chain) {
        chain.blocks.set_archived_height(height, self.confirmed.front().map(|range| range.first_time_ms));
    }
}

/// Returns the newest block of `hashes` that `chain` has, unless they are of another chain. A header commits to all
/// earlier ones, so that block decides.
fn compare_chains(
    first_height: Height,
    hashes: &[Digest],
    stored_hash: Option<(Height, Digest)>,
    chain: &Chain,
) -> Option<(Height, Digest)> {
    let last_height = chain.get_height().min(first_height + (hashes.len() as u64 - 1));
    let recent_hash = chain.get_certificate(last_height).map(|certificate| certificate.header.compute_hash());
    let (height, hash) = (recent_hash.map(|hash| (last_height, hash)).or(stored_hash))
        .filter(|(height, _)| (first_height..=last_height).contains(height))?;
    if hashes[(height - first_height) as usize] != hash {
        tracing::error!(%height, "the archive holds another chain; keeping all blocks");
        return None;
    }
    Some((height, hash))
}
