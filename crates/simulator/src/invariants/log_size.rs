//! Log size: whatever the faulty validators send or lease, the log of a correct one is bounded by the size of its state and by
//! its recent rounds, and leaves the reserve of its disk free.

use std::collections::VecDeque;

use mojave_consensus::GC_DEPTH;
use mojave_types::storage::Log;
use mojave_types::{Round, ValidatorId, ValidatorStatus};
use mojave_validator::DiskPressure;

use crate::node::Node;

/// Consensus needs one garbage collection depth. The rest is for the checkpoint and the snapshots that release the log, with
/// a snapshot every 8 to 16 rounds.
const MAX_RECENT_ROUND_COUNT: usize = 3 * GC_DEPTH as usize;

#[derive(Clone, Default)]
pub struct LogSizeMonitor {
    round: Round,
    /// The end of the log in each recent observed round.
    recent_ends: VecDeque<u64>,
}

impl LogSizeMonitor {
    pub fn observe_node(&mut self, node: &Node, status: &ValidatorStatus) -> Result<(), String> {
        let (id, tuning) = (node.id(), &node.config.tuning.sync);
        if node.get_disk_pressure() >= Some(DiskPressure::Refusing) {
            return Err(format!(
                "disk space: validator {id} refuses requests with {} bytes of log",
                status.log_bytes
            ));
        }
        let max_old_bytes =
            status.snapshot_bytes.max(tuning.min_releasable_log_bytes) + tuning.max_leased_log_bytes;
        self.observe_log(id, &node.disk.open().log, status.round, max_old_bytes)
    }

    /// Fails if `log` has more than `max_old_bytes` from before the recent rounds.
    pub fn observe_log(
        &mut self,
        id: ValidatorId,
        log: &impl Log,
        round: Round,
        max_old_bytes: u64,
    ) -> Result<(), String> {
        let (end, size_bytes) = (log.get_end().0, log.get_size_bytes());
        if std::mem::replace(&mut self.round, round) < round {
            self.recent_ends.push_back(end);
        }
        if self.recent_ends.len() > MAX_RECENT_ROUND_COUNT {
            self.recent_ends.pop_front();
        }
        let max_bytes = max_old_bytes + (end - self.recent_ends.front().copied().unwrap_or(0));
        if self.recent_ends.len() == MAX_RECENT_ROUND_COUNT && size_bytes > max_bytes {
            return Err(format!(
                "log size: validator {id} retains {size_bytes} bytes, the limit is {max_bytes}"
            ));
        }
        Ok(())
    }
}
