//! Reads blocks and volumes back from the archive, and releases the blocks that an authorized archiver has
//! confirmed. A confirmed volume only leaves the archiver's backlog.

use borsh::BorshDeserialize;
use mojave_crypto::Digest;
use mojave_execution::Executor;
use mojave_types::archive::{ArchiveReader, SharedArchive};
use mojave_types::{AuthenticatedClient, BlockHeader, Height, Micros, ShardId};
use mojave_volume::VolumeService;

use crate::chain::Chain;
use crate::effect::{JobQueue, JobResult, ReadBack};
use crate::outbox::Outbox;

const BLOCK_POLL_INTERVAL: Micros = 250_000;
/// It applies to volumes, and to blocks after `MAX_FAST_MISSES` polls in a row have failed.
const SLOW_POLL_INTERVAL: Micros = 2_000_000;
const MAX_FAST_MISSES: u32 = 20;
const MAX_SKIPPED_BLOCKS_PER_TURN: usize = 64;
const MAX_VOLUMES_PER_JOB: usize = 32;

pub(crate) struct Confirmations {
    archive: SharedArchive,
    shard: ShardId,
    /// Each is `None` while its job runs.
    blocks_due_at: Option<Micros>,
    volumes_due_at: Option<Micros>,
    /// The height after the last segment that was read, at which the next one should start.
    next_segment_height: Height,
    miss_count: u32,
    /// Rotates the unarchived volumes, so that a missing one does not block the others.
    volume_offset: usize,
}

/// Returns the header hashes from `first_height` to the end of its segment.
fn read_header_hashes(
    archive: &dyn ArchiveReader,
    shard: ShardId,
    first_height: Height,
    is_segment_start: bool,
) -> Option<(Vec<Digest>, AuthenticatedClient)> {
    let result = match is_segment_start {
        true => archive.read_segment(shard, first_height),
        false => archive.read_blocks(shard, first_height),
    };
    let confirmed = result.ok()??;
    let hash_header =
        |block: &Vec<u8>| Some(BlockHeader::deserialize(&mut block.as_slice()).ok()?.compute_hash());
    Some((confirmed.blocks.iter().map(hash_header).collect::<Option<_>>()?, confirmed.archiver))
}

fn is_authorized(archiver: &AuthenticatedClient, executor: &Executor) -> bool {
    let revocations = &executor.get_system_config().revoked_credentials;
    let result = archiver.check_validity(revocations, executor.get_header().ledger_time_ms);
    result
        .inspect_err(|cause| tracing::warn!(?cause, "ignoring a confirmation by an invalid archiver"))
        .is_ok()
}

impl Confirmations {
    pub fn new(archive: SharedArchive, shard: ShardId) -> Self {
        Self {
            archive,
            shard,
            blocks_due_at: Some(0),
            volumes_due_at: Some(0),
            next_segment_height: Height(1),
            miss_count: 0,
            volume_offset: 0,
        }
    }

    fn get_blocks_deadline(&self, chain: &Chain) -> Option<Micros> {
        self.blocks_due_at.filter(|_| chain.blocks.get_archived_height() < chain.get_height())
    }

    fn get_volumes_deadline(&self, volumes: &VolumeService) -> Option<Micros> {
        self.volumes_due_at.filter(|_| !volumes.get_unarchived_roots().is_empty())
    }

    pub fn next_deadline(&self, chain: &Chain, volumes: &VolumeService) -> Option<Micros> {
        self.get_blocks_deadline(chain).into_iter().chain(self.get_volumes_deadline(volumes)).min()
    }

    pub fn poll(&mut self, chain: &mut Chain, volumes: &VolumeService, outbox: &mut Outbox, now: Micros) {
        if self.get_blocks_deadline(chain).is_some_and(|deadline| deadline <= now) {
            self.read_back_blocks(chain, outbox);
        }
        if self.get_volumes_deadline(volumes).is_some_and(|deadline| deadline <= now) {
            self.read_back_volumes(volumes, outbox);
        }
    }

    /// Skips the heights whose entries this validator does not have, and starts a job for the next one.
    fn read_back_blocks(&mut self, chain: &mut Chain, outbox: &mut Outbox) {
        for _ in 0..MAX_SKIPPED_BLOCKS_PER_TURN {
            let Some(first_height) = chain.find_unarchived_height() else {
                return chain.blocks.set_archived_height(chain.get_height());
            };
            if chain.read_block(first_height).is_none() {
                chain.blocks.set_archived_height(first_height);
                continue;
            }
            let is_segment_start =
                first_height == self.next_segment_height && self.miss_count < MAX_FAST_MISSES;
            let (archive, shard) = (self.archive.clone(), self.shard);
            self.blocks_due_at = None;
            return outbox.run(JobQueue::Archive, move || {
                let segment = read_header_hashes(&*archive, shard, first_height, is_segment_start);
                JobResult::ReadBack(ReadBack::Blocks { first_height, segment })
            });
        }
    }

    fn read_back_volumes(&mut self, volumes: &VolumeService, outbox: &mut Outbox) {
        let roots = volumes.get_unarchived_roots();
        self.volume_offset = (self.volume_offset + MAX_VOLUMES_PER_JOB) % roots.len();
        let selected =
            roots.iter().cycle().skip(self.volume_offset).take(MAX_VOLUMES_PER_JOB.min(roots.len()));
        let tasks: Vec<_> = selected.map(|root| (*root, volumes.is_new(root))).collect();
        let archive = self.archive.clone();
        self.volumes_due_at = None;
        outbox.run(JobQueue::Archive, move || {
            let check_volume = |(root, is_new)| Some((root, archive.check_volume(&root, is_new).ok()??));
            JobResult::ReadBack(ReadBack::Volumes(tasks.into_iter().filter_map(check_volume).collect()))
        });
    }

    pub fn handle_job_result(
        &mut self,
        result: ReadBack,
        chain: &mut Chain,
        volumes: &mut VolumeService,
        executor: &Executor,
        now: Micros,
    ) {
        match result {
            ReadBack::Blocks { first_height, segment } => {
                let has_advanced = segment.is_some_and(|(hashes, archiver)| {
                    is_authorized(&archiver, executor) && self.release_blocks(first_height, &hashes, chain)
                });
                self.miss_count = if has_advanced { 0 } else { self.miss_count.saturating_add(1) };
                self.blocks_due_at = Some(now.saturating_add(match self.miss_count {
                    0 => 0,
                    1..MAX_FAST_MISSES => BLOCK_POLL_INTERVAL,
                    _ => SLOW_POLL_INTERVAL,
                }));
            }
            ReadBack::Volumes(confirmed) => {
                self.volumes_due_at = Some(now.saturating_add(SLOW_POLL_INTERVAL));
                for (root, archiver) in confirmed {
                    if is_authorized(&archiver, executor) {
                        volumes.set_archived(root);
                        self.volumes_due_at = Some(now);
                    }
                }
            }
        }
    }

    /// Returns false if the archived headers are not those of `chain`.
    fn release_blocks(&mut self, first_height: Height, hashes: &[Digest], chain: &mut Chain) -> bool {
        // A header commits to all earlier ones, so the newest that both have decides.
        let compare_header = |(offset, hash): (usize, &Digest)| {
            let height = Some(first_height + offset as u64).filter(|height| *height <= chain.get_height())?;
            Some((height, chain.read_certificate(height)?.header.compute_hash() == *hash))
        };
        let Some((height, is_equal)) = hashes.iter().enumerate().rev().find_map(compare_header) else {
            return false;
        };
        if is_equal {
            self.next_segment_height = first_height + hashes.len() as u64;
            chain.blocks.set_archived_height(height);
        } else {
            tracing::error!(%height, "the archive holds another chain; keeping all blocks");
        }
        is_equal
    }
}
