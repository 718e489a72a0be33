//! Passes one shard's pages to the sequencer, and tells when that shard can no longer release a waiting block.
//!
//! The block that emitted a hop is older than the block that applies it. So once a shard is sequenced up to a height that
//! was read after the waiting block existed, that shard has not emitted the hop, except in a gap.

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
    /// The sample that the sequencer has not reached, and when it was received. The next block is older than that.
    pending_sample: Option<(HeightSample, Instant)>,
    /// Every block that was certified before it is sequenced.
    sequenced_until: Option<Instant>,
    /// When the sequencer got the last page.
    pushed_at: Option<Instant>,
}

impl ShardFeed {
    pub fn new(shard: ShardId, pages: Receiver<Page>, samples: Receiver<HeightSample>) -> Self {
        Self { shard, pages, samples, pending_sample: None, sequenced_until: None, pushed_at: None }
    }

    pub fn push_page(&mut self, sequencer: &mut Sequencer) -> Result<(), IndexError> {
        if sequencer.needs_blocks(self.shard)
            && let Ok(page) = self.pages.try_recv()
        {
            sequencer.push_blocks(self.shard, page?);
            self.pushed_at = Some(Instant::now());
        }
        Ok(())
    }

    fn check_samples(&mut self, sequencer: &Sequencer) {
        let receive_sample = || Some((self.samples.try_recv().ok()?, Instant::now()));
        while let Some(sample @ ((time, height), _)) = self.pending_sample.take().or_else(receive_sample) {
            if sequencer.get_height(self.shard) < height {
                self.pending_sample = Some(sample);
                return;
            }
            self.sequenced_until = Some(time);
        }
    }

    /// Returns a time at which the next queued block existed.
    fn get_head_time(&self) -> Option<Instant> {
        self.pending_sample.map(|(_, received_at)| received_at).into_iter().chain(self.pushed_at).min()
    }
}

/// Returns whether the queued blocks, none of which is ready, will never become ready.
pub(crate) fn is_deadlocked(feeds: &mut [ShardFeed], sequencer: &Sequencer) -> bool {
    feeds.iter_mut().for_each(|feed| feed.check_samples(sequencer));
    let (drained, waiting): (Vec<_>, Vec<_>) =
        feeds.iter().partition(|feed| sequencer.needs_blocks(feed.shard));
    let head_time = waiting.iter().filter_map(|feed| feed.get_head_time()).max();
    head_time.is_some() && drained.iter().all(|feed| feed.sequenced_until > head_time)
}
