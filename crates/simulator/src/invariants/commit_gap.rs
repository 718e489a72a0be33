//! Commit gap: a shard with load certifies a block soon after 2f+1 correct validators run, also if one of them must sync its
//! state and the faulty ones sign nothing.

use mojave_types::{Height, Micros, ShardId};

/// It allows for the stall that starts a search, a download that stalls, and the download after that.
const MAX_COMMIT_GAP: Micros = 20_000_000;

#[derive(Default)]
pub struct CommitGapMonitor {
    /// The highest height that a correct validator has certified, and since when the shard owes the next block.
    height: Option<(Height, Micros)>,
}

impl CommitGapMonitor {
    /// `height` is `None` while the shard owes no block: it has no load, or a correct validator is stopped.
    pub fn observe_height(
        &mut self,
        shard: ShardId,
        height: Option<Height>,
        now: Micros,
    ) -> Result<(), String> {
        self.height.take_if(|(previous, _)| Some(*previous) != height);
        let Some(height) = height else { return Ok(()) };
        let (_, since) = *self.height.get_or_insert((height, now));
        if now - since > MAX_COMMIT_GAP {
            return Err(format!(
                "commit gap: shard {shard} is at height {height} for {} ms",
                (now - since) / 1000
            ));
        }
        Ok(())
    }
}
