//! Follows a shard's blocks, and stores a segment while it downloads the next.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use mojave_client::{CallId, ClientConfig, ClientError, ClientEvent, Driver, LinkEmulation};
use mojave_crypto::Digest;
use mojave_monitor::Task;
use mojave_types::{BlockHeader, CONTROL_SHARD, CertifiedBlock, Height, encode};

use super::retry_until_success;
use super::shard::ShardContext;
use crate::restores::OutdatedGenesis;

/// It decides the cost of the requests. A longer one costs less, but leaves more blocks without a backup.
/// `docs/restore.md` promises 3 s and 8 s, of which both intervals leave 500 ms for the fetch and the write of the commits.
const SEGMENT_INTERVAL: Duration = Duration::from_millis(2500);
/// The time of a rebuild follows the number of segments. So a segment below this size
/// waits longer, but less than validators wait for an announcement.
const SMALL_SEGMENT_BYTES: usize = 128 << 10;
const SMALL_SEGMENT_INTERVAL: Duration = Duration::from_millis(7500);
/// The pause after a page that reached the newest block. Larger pages take less CPU on both sides.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A page below both limits has reached the newest block.
const FULL_PAGE_BYTES: usize = 512 << 10;
const FULL_PAGE_BLOCK_COUNT: usize = 128;
const IDLE_WAIT: Duration = Duration::from_secs(1);
/// Each validator searches the archive for a block that it lacks, so the wait at a gap doubles up to this.
const MAX_GAP_WAIT: Duration = Duration::from_secs(300);
/// The client reports a gap only after 2f+1 replies. It is also one if no block arrives for this long, while f+1 validators
/// report that their unarchived blocks start later, or while a snapshot has it and any validator is reachable.
const GAP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct BlockFollower {
    context: Arc<ShardContext>,
    driver: Driver,
    call: Option<CallId>,
    /// Where the next segment starts, unless the archive must be listed to find out.
    resume_height: Option<Height>,
    /// The last block of the newest snapshot, at the start or at the last gap.
    snapshot_header: Option<BlockHeader>,
    gap_wait: Duration,
    /// It succeeds with each stored segment, and while there is nothing to store.
    task: Task,
}

/// The thread that stores a segment, and the height after that segment.
type Upload<'scope> = (ScopedJoinHandle<'scope, Result<()>>, Height);

impl BlockFollower {
    pub fn connect(context: Arc<ShardContext>, emulation: Option<LinkEmulation>, task: Task) -> Result<Self> {
        let config = ClientConfig {
            credential: Some(context.credential.clone()),
            reports_clock: false,
            ..ClientConfig::default()
        };
        let driver = Driver::new(context.get_network().clone(), config, emulation)?;
        Ok(Self {
            context,
            driver,
            call: None,
            resume_height: None,
            snapshot_header: None,
            gap_wait: IDLE_WAIT,
            task,
        })
    }

    /// Stores segments until an error occurs or no validator has the next block.
    pub fn follow_blocks(&mut self) -> Result<()> {
        let result = std::thread::scope(|scope| self.store_segments(scope));
        self.call.take().into_iter().for_each(|call| self.driver.core.cancel(call));
        while self.driver.core.next_event().is_some() {}
        self.skip_gap(result?)
    }

    fn find_archive_end(&self) -> Result<Height> {
        Ok(self.context.get_segments().find_last_height()?.unwrap_or_default() + 1)
    }

    /// The scrubber reports an unreadable snapshot, which must not keep blocks from being stored.
    fn read_snapshot_header(&mut self) {
        if let Ok(snapshot) = self.context.archive.find_newest_snapshot() {
            self.snapshot_header =
                snapshot.and_then(|snapshot| snapshot.headers.get(self.context.shard.index()).cloned());
        }
    }

    fn get_snapshot_height(&self) -> Height {
        self.snapshot_header.as_ref().map_or(Height(0), |header| header.height)
    }

    /// Returns the parent of block `height`, as far as the segments or the snapshot show it.
    fn find_parent_hash(&self, height: Height) -> Result<Option<Digest>> {
        let snapshot_hash = match &self.snapshot_header {
            Some(header) if header.height == height => Some(header.parent),
            Some(header) if header.height == height - 1 && header.height > Height(0) => {
                Some(header.compute_hash())
            }
            _ => None,
        };
        Ok(self.context.get_segments().read_header_hash(height - 1)?.or(snapshot_hash))
    }

    fn set_resume_height(&mut self, height: Height) {
        self.resume_height = Some(height);
        self.context.repair_end_height.store(height.0, Ordering::Relaxed);
    }

    /// Resumes at `height`. The heights that it passes without storing them, also at its start, are checked for gaps.
    fn skip_to_height(&mut self, height: Height) {
        let skipped_heights = self.resume_height.unwrap_or(Height(1))..height;
        self.set_resume_height(height);
        self.context.add_unchecked_range(skipped_heights);
    }

    /// Continues after the newest snapshot if that covers the gap, since a restore needs every later block. Otherwise it lets
    /// repairs store the oldest unarchived blocks that validators do have, and continues after those.
    fn skip_gap(&mut self, gap_height: Height) -> Result<()> {
        tracing::error!(height = %gap_height, "no validator has the next block");
        self.task.record_result(false);
        self.context.count_gaps(1);
        self.context.lock_chain().is_at_gap = true;
        self.read_snapshot_header();
        if self.get_snapshot_height() >= gap_height {
            // A restore reads uncertified blocks only after an archived one, so the snapshot's last block is tried first.
            self.skip_to_height(self.get_snapshot_height().max(gap_height.saturating_add(1)));
            return Ok(());
        }
        self.context.has_repaired.store(false, Ordering::Relaxed);
        self.context.repair_end_height.store(u64::MAX, Ordering::Relaxed);
        let deadline = Instant::now() + self.gap_wait;
        while Instant::now() < deadline && !self.context.has_repaired.load(Ordering::Relaxed) {
            std::thread::sleep(POLL_INTERVAL);
        }
        self.gap_wait = (2 * self.gap_wait).min(MAX_GAP_WAIT);
        self.skip_to_height(self.find_archive_end()?.max(gap_height));
        Ok(())
    }

    /// Waits up to `timeout` for the verified blocks from `next_height`. Returns `None` if no validator has them.
    fn receive_page(
        &mut self,
        next_height: Height,
        timeout: Duration,
    ) -> Result<Option<Vec<CertifiedBlock>>> {
        if self.call.is_none() {
            let now = self.driver.now();
            self.call = Some(self.driver.core.follow_blocks(self.context.shard, next_height, now)?);
        }
        self.driver.run_once(timeout)?;
        if let Some(heights) = self.call.and_then(|call| self.driver.core.get_unavailable_heights(call)) {
            self.context.lock_unavailable_heights().extend(heights);
        }
        if let Some(cause) = self.driver.take_credential_refusal() {
            // Any other shard may have missed the proposal that has given the credential's issuer its role.
            ensure!(self.context.shard == CONTROL_SHARD, "the validators refuse the connection: {cause}");
            return Err(cause.into());
        }
        if let Some(generation) = self.driver.core.find_unknown_generation(self.context.shard) {
            return Err(OutdatedGenesis(generation).into());
        }
        match self.driver.core.next_event() {
            Some(ClientEvent::Blocks { result: Err(ClientError::BlocksUnavailable { .. }), .. }) => Ok(None),
            Some(ClientEvent::Blocks { result, .. }) => {
                self.gap_wait = IDLE_WAIT;
                let blocks = result?;
                let generation =
                    blocks.last().map_or(0, |block| block.certificate.header.epoch.get_generation());
                ensure!(
                    generation <= self.context.get_network().get_generation(),
                    OutdatedGenesis(generation)
                );
                Ok(Some(blocks))
            }
            _ => Ok(Some(Vec::new())),
        }
    }

    /// Returns the height of a block that no validator has, once all before it are stored. It also stores them before it
    /// returns the error of a download, since they may be the last copies.
    fn store_segments<'scope>(&mut self, scope: &'scope Scope<'scope, '_>) -> Result<Height> {
        if self.resume_height.is_none() {
            self.read_snapshot_header();
        }
        // The height of the first of `blocks`, which are in no upload yet.
        let mut first_height = self.resume_height.map_or_else(|| self.find_archive_end(), Ok)?;
        self.skip_to_height(first_height);
        let mut parent = self.find_parent_hash(first_height)?;
        let (mut blocks, mut upload) = (Vec::new(), None::<Upload>);
        let (started_at, mut uploaded_at) = (Instant::now(), None::<Instant>);
        // Why the download has ended: a gap, or an error.
        let (mut download_result, mut gap_deadline) = (None::<Result<()>>, started_at + GAP_TIMEOUT);
        loop {
            let fitting_count = self.context.get_segments().count_fitting_blocks(first_height, &blocks);
            let is_small = blocks.iter().map(Vec::len).sum::<usize>() < SMALL_SEGMENT_BYTES;
            let interval = if is_small { SMALL_SEGMENT_INTERVAL } else { SEGMENT_INTERVAL };
            let is_stopping = self.context.is_stopping.load(Ordering::Relaxed);
            let due_at =
                uploaded_at.filter(|_| !is_stopping).map_or_else(Instant::now, |time| time + interval);
            let is_due = download_result.is_some()
                || fitting_count < blocks.len()
                || !blocks.is_empty() && due_at <= Instant::now();
            if let Some((thread, end_height)) = upload.take_if(|(thread, _)| is_due || thread.is_finished()) {
                thread.join().map_err(|_| anyhow!("an upload has panicked"))??;
                self.set_resume_height(end_height);
                self.task.record_result(true);
            }
            if let Some(result) = download_result.take_if(|_| blocks.is_empty()) {
                return result.map(|()| first_height);
            }
            if is_due {
                let (context, segment): (_, Vec<_>) =
                    (self.context.clone(), blocks.drain(..fitting_count).collect());
                let (task, span) = (self.task.clone(), tracing::Span::current());
                let thread = scope.spawn(move || {
                    let _span = span.entered();
                    retry_until_success(&task, || context.publish_segment(first_height, &segment))
                });
                if self.context.is_refilling.swap(false, Ordering::Relaxed) {
                    self.context.count_repaired_blocks(fitting_count as u64);
                }
                first_height += fitting_count as u64;
                (upload, uploaded_at) = (Some((thread, first_height)), Some(Instant::now()));
                continue;
            }
            let (next_height, is_idle) =
                (first_height + blocks.len() as u64, blocks.is_empty() && upload.is_none());
            self.context.next_height.store(next_height.0, Ordering::Relaxed);
            let page = self.receive_page(next_height, if is_idle { IDLE_WAIT } else { POLL_INTERVAL });
            let append =
                |page: Vec<_>| Ok((append_page(&self.context, &mut blocks, &mut parent, &page)?, page));
            let (page_bytes, page) = match page.and_then(|page| page.map(append).transpose()) {
                Ok(Some(appended)) => appended,
                result => {
                    download_result = Some(result.map(drop));
                    continue;
                }
            };
            let is_waiting = is_idle && page.is_empty();
            let is_behind = self.context.unarchived_height.load(Ordering::Relaxed) > next_height.0
                || self.get_snapshot_height() >= next_height
                    && !self.context.lock_reachable_validators().is_empty();
            if is_waiting && is_behind {
                download_result = (gap_deadline <= Instant::now()).then_some(Ok(()));
                continue;
            }
            gap_deadline = Instant::now() + GAP_TIMEOUT;
            if is_waiting && uploaded_at.map_or(started_at, |_| due_at).elapsed() > IDLE_WAIT {
                self.task.record_result(true);
            }
            self.context.next_height.store(next_height.0 + page.len() as u64, Ordering::Relaxed);
            if (1..FULL_PAGE_BYTES).contains(&page_bytes) && page.len() < FULL_PAGE_BLOCK_COUNT {
                std::thread::sleep(POLL_INTERVAL.min(due_at.saturating_duration_since(Instant::now())));
            }
        }
    }
}

/// Appends the encodings of `page` if it continues the chain after `parent`, and returns their size.
fn append_page(
    context: &ShardContext,
    blocks: &mut Vec<Vec<u8>>,
    parent: &mut Option<Digest>,
    page: &[CertifiedBlock],
) -> Result<usize> {
    let mut hashes = Vec::new();
    for header in page.iter().map(|block| &block.certificate.header) {
        let hash = header.compute_hash();
        if parent.replace(hash).is_some_and(|parent| parent != header.parent) {
            context.record_contradiction(header.height);
            bail!(
                "block {} does not continue the archived chain; only `mojave restore` can take a ledger back",
                header.height
            );
        }
        hashes.push((header.height, hash));
    }
    for BlockHeader { height, ledger_time_ms, .. } in
        [page.first(), page.last()].into_iter().flatten().map(|block| &block.certificate.header)
    {
        context.lock_waiting_blocks().observe_block(*height, Some(*ledger_time_ms), Instant::now());
    }
    let mut chain = context.lock_chain();
    chain.is_at_gap &= page.is_empty();
    hashes.into_iter().for_each(|(height, hash)| chain.insert_hash(height, hash));
    drop(chain);
    blocks.extend(page.iter().map(encode));
    Ok(blocks.iter().rev().take(page.len()).map(Vec::len).sum())
}
