//! Passes one shard's pages to the sequencer, and tells when that shard can no longer release a waiting block.
//!
//! The block that emitted a hop is older than the block that applies it. So once a shard is fetched up to a height that
//! was read after the waiting block existed, no later block of that shard has emitted the hop.

use std::collections::VecDeque;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use mojave_types::{Height, ShardId};

use crate::IndexError;
use crate::fetcher::Page;
use crate::sequencer::Sequencer;

/// A height at or above every block that was certified before the time.
pub(crate) type HeightSample = (Instant, Height);

pub(crate) struct ShardFeed {
    shard: ShardId,
    pages: Receiver<Page>,
    samples: Receiver<HeightSample>,
    /// The error that follows the queued blocks.
    pending_error: Option<IndexError>,
    /// The sample that the fetched blocks have not reached.
    pending_sample: Option<HeightSample>,
    /// Every block that was certified before it is queued or sequenced.
    fetched_until: Option<Instant>,
    /// Ascending heights that are not sequenced, each with a time at which its block existed.
    known_heights: VecDeque<(Height, Instant)>,
}

impl ShardFeed {
    pub fn new(shard: ShardId, pages: Receiver<Page>, samples: Receiver<HeightSample>) -> Self {
        Self {
            shard,
            pages,
            samples,
            pending_error: None,
            pending_sample: None,
            fetched_until: None,
            known_heights: VecDeque::new(),
        }
    }

    pub fn push_page(&mut self, sequencer: &mut Sequencer) -> Result<(), IndexError> {
        if sequencer.needs_blocks(self.shard) && !self.receive_page(sequencer) {
            self.pending_error.take().map_or(Ok(()), Err)?;
        }
        let sequenced_height = sequencer.get_height(self.shard);
        self.known_heights
            .drain(..self.known_heights.partition_point(|(height, _)| *height <= sequenced_height));
        Ok(())
    }

    /// Returns whether a page was passed to `sequencer`.
    fn receive_page(&mut self, sequencer: &mut Sequencer) -> bool {
        let Ok(page) = self.pages.try_recv() else { return false };
        match page {
            Ok(blocks) => {
                if let Some(last) = blocks.last() {
                    self.record_height(last.get_height());
                }
                sequencer.push_blocks(self.shard, blocks);
            }
            Err(error) => self.pending_error = Some(error),
        }
        self.pending_error.is_none()
    }

    fn record_height(&mut self, height: Height) {
        if self.known_heights.back().is_none_or(|(known_height, _)| height > *known_height) {
            self.known_heights.push_back((height, Instant::now()));
        }
    }

    fn check_samples(&mut self, sequencer: &Sequencer) {
        while let Some((time, height)) = self.pending_sample.take().or_else(|| self.samples.try_recv().ok()) {
            if sequencer.get_fetched_height(self.shard) < height {
                self.record_height(height);
                self.pending_sample = Some((time, height));
                return;
            }
            self.fetched_until = Some(time);
        }
    }

    /// Returns a height at or above every block that was certified before `time`, once those blocks are fetched.
    pub fn find_height_bound(&mut self, sequencer: &Sequencer, time: Instant) -> Option<Height> {
        self.check_samples(sequencer);
        (self.fetched_until > Some(time)).then(|| sequencer.get_fetched_height(self.shard))
    }

    /// Queues the fetched pages up to the limit, so that the fetcher stays ahead of the validators' pruning.
    fn read_ahead(&mut self, sequencer: &mut Sequencer) {
        while self.can_queue_blocks(sequencer) && self.receive_page(sequencer) {}
        self.check_samples(sequencer);
    }

    fn can_queue_blocks(&self, sequencer: &Sequencer) -> bool {
        !sequencer.is_queue_full(self.shard) && self.pending_error.is_none()
    }
}

/// Returns whether the first queued blocks, none of which is ready, will never become ready, and `sequencer` has the
/// later blocks that show which of them wait only for a gap.
pub(crate) fn is_deadlocked(feeds: &mut [ShardFeed], sequencer: &mut Sequencer) -> bool {
    if sequencer.count_gaps() == 0 {
        return false;
    }
    feeds.iter_mut().for_each(|feed| feed.check_samples(sequencer));
    let (drained, mut waiting): (Vec<_>, Vec<_>) =
        feeds.iter_mut().partition(|feed| sequencer.needs_blocks(feed.shard));
    let head_times = waiting.iter().filter_map(|feed| feed.known_heights.front().map(|(_, time)| *time));
    let Some(head_time) = head_times.max() else { return false };
    waiting.iter_mut().for_each(|feed| feed.read_ahead(sequencer));
    drained.iter().all(|feed| feed.fetched_until > Some(head_time))
        && waiting
            .iter()
            .all(|feed| feed.fetched_until > Some(head_time) || !feed.can_queue_blocks(sequencer))
}
