//! Follows a shard's blocks, and stores a segment while it downloads the next.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use borsh::BorshDeserialize;
use mojave_client::{CallId, ClientConfig, ClientEvent, Driver, LinkEmulation};
use mojave_crypto::Digest;
use mojave_types::{BlockHeader, CertifiedBlock, Height, encode};

use super::shard::ShardContext;
use crate::confirmation::ignore_damage;
use crate::segments::count_fitting_blocks;

/// A longer interval makes fewer objects, but validators write the blocks that a flush finds unconfirmed.
const SEGMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a page that reached the newest block. Larger pages take less CPU on both sides.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A page below both limits has reached the newest block.
const FULL_PAGE_BYTES: usize = 512 << 10;
const FULL_PAGE_BLOCK_COUNT: usize = 128;
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_WAIT: Duration = Duration::from_secs(1);

pub struct BlockFollower {
    context: Arc<ShardContext>,
    driver: Driver,
    call: Option<CallId>,
    /// Where the next segment starts, unless the archive must be listed to find out.
    resume_height: Option<Height>,
    /// Since when no validator has sent the next block.
    waiting_since: Option<Instant>,
}

/// The thread that stores a segment, and the height after that segment.
type Upload<'scope> = (ScopedJoinHandle<'scope, Result<Height>>, Height);

impl BlockFollower {
    pub fn connect(context: Arc<ShardContext>, emulation: Option<LinkEmulation>) -> Result<Self> {
        let config = ClientConfig { credential: Some(context.credential.clone()), ..ClientConfig::default() };
        let driver = Driver::new(context.get_network().clone(), config, emulation)?;
        Ok(Self { context, driver, call: None, resume_height: None, waiting_since: None })
    }

    /// Stores segments until an error occurs or it must continue at another height.
    pub fn follow_blocks(&mut self) -> Result<()> {
        let result = std::thread::scope(|scope| self.store_segments(scope));
        self.call.take().into_iter().for_each(|call| self.driver.core.cancel(call));
        while self.driver.core.next_event().is_some() {}
        if result.is_err() {
            self.waiting_since = None;
        }
        result
    }

    fn find_resume_height(&self) -> Result<Height> {
        let segments = self.context.get_segments();
        let Some(start) =
            self.resume_height.map_or_else(|| segments.find_last_start(), |height| Ok(Some(height)))?
        else {
            return Ok(Height(1));
        };
        Ok(start
            + ignore_damage(segments.read_segment(start))?.map_or(0, |segment| segment.blocks.len() as u64))
    }

    /// Returns the hash of the archived block before `height`, or `None` after a gap.
    fn read_parent_hash(&self, height: Height) -> Result<Option<Digest>> {
        if height == Height(1) {
            return Ok(Some(self.context.get_network().id));
        }
        let segment = ignore_damage(self.context.get_segments().read_blocks(height - 1))?;
        let header = segment.map(|segment| BlockHeader::deserialize(&mut segment.blocks[0].as_slice()));
        Ok(header.transpose()?.map(|header| header.compute_hash()))
    }

    /// Waits up to `timeout` for the verified blocks from `next_height`.
    fn receive_page(&mut self, next_height: Height, timeout: Duration) -> Result<Vec<CertifiedBlock>> {
        if self.call.is_none() {
            let now = self.driver.now();
            self.call = Some(self.driver.core.follow_blocks(self.context.shard, next_height, now)?);
        }
        self.waiting_since.get_or_insert_with(Instant::now);
        self.driver.run_once(timeout)?;
        if let Some(cause) = self.driver.take_credential_refusal() {
            return Err(cause.into());
        }
        match self.driver.core.next_event() {
            Some(ClientEvent::Blocks { result: Ok(blocks), .. }) => {
                self.waiting_since = None;
                return Ok(blocks);
            }
            Some(ClientEvent::Blocks { result: Err(error), .. }) => {
                tracing::warn!("{error}");
                self.call = None;
                std::thread::sleep(IDLE_WAIT);
            }
            _ => {}
        }
        Ok(Vec::new())
    }

    /// If no validator sends block `next_height` and a repair has stored a later one, returns the height of that.
    fn find_end_of_gap(&self, next_height: Height) -> Result<Option<Height>> {
        let is_stalled = self.waiting_since.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT);
        let repair_end_height = if is_stalled { u64::MAX } else { self.resume_height.unwrap_or_default().0 };
        self.context.repair_end_height.store(repair_end_height, Ordering::Relaxed);
        if is_stalled && self.context.has_repaired.swap(false, Ordering::Relaxed) {
            return self.context.get_segments().find_next_start(next_height);
        }
        Ok(None)
    }

    fn store_segments<'scope>(&mut self, scope: &'scope Scope<'scope, '_>) -> Result<()> {
        if self.resume_height.is_none() {
            self.context.archive.write_marker()?;
        }
        // The height of the first of `blocks`, which are in no upload yet.
        let mut first_height = self.find_resume_height()?;
        self.resume_height = Some(first_height);
        let mut parent = self.read_parent_hash(first_height)?;
        let (mut blocks, mut upload) = (Vec::new(), None::<Upload>);
        let mut due_at = Instant::now();
        loop {
            let fitting_count = count_fitting_blocks(first_height, &blocks);
            let is_due = fitting_count < blocks.len() || !blocks.is_empty() && due_at <= Instant::now();
            if let Some((thread, expected_height)) =
                upload.take_if(|(thread, _)| is_due || thread.is_finished())
            {
                self.resume_height = Some(thread.join().map_err(|_| anyhow!("an upload has panicked"))??);
                if self.resume_height != Some(expected_height) {
                    return Ok(());
                }
            }
            if is_due {
                let (context, segment): (_, Vec<_>) =
                    (self.context.clone(), blocks.drain(..fitting_count).collect());
                let store =
                    move || context.get_segments().store_segment(&context.credential, first_height, &segment);
                first_height += fitting_count as u64;
                (upload, due_at) =
                    (Some((scope.spawn(store), first_height)), Instant::now() + SEGMENT_INTERVAL);
                continue;
            }
            let (next_height, is_idle) =
                (first_height + blocks.len() as u64, blocks.is_empty() && upload.is_none());
            let page = self.receive_page(next_height, if is_idle { IDLE_WAIT } else { POLL_INTERVAL })?;
            if let Some(end_height) = self.find_end_of_gap(next_height)? {
                tracing::warn!(%next_height, %end_height, "skipping blocks that no validator has sent");
                self.resume_height = Some(end_height);
                return Ok(());
            }
            let page_bytes = append_page(&mut blocks, &mut parent, &page)?;
            if (1..FULL_PAGE_BYTES).contains(&page_bytes) && page.len() < FULL_PAGE_BLOCK_COUNT {
                std::thread::sleep(POLL_INTERVAL.min(due_at.saturating_duration_since(Instant::now())));
            }
        }
    }
}

/// Appends the encodings of `page` if it continues the chain after `parent`, and returns their size.
fn append_page(
    blocks: &mut Vec<Vec<u8>>,
    parent: &mut Option<Digest>,
    page: &[CertifiedBlock],
) -> Result<usize> {
    for header in page.iter().map(|block| &block.certificate.header) {
        ensure!(
            parent.replace(header.compute_hash()).is_none_or(|hash| hash == header.parent),
            "block {} does not continue the archived chain; a ledger that was restored from a backup needs a new archive",
            header.height
        );
    }
    blocks.extend(page.iter().map(encode));
    Ok(blocks.iter().rev().take(page.len()).map(Vec::len).sum())
}
