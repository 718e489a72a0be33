//! Log age: a validator that takes frequent snapshots retains a bounded number of rounds.

use mojave_consensus::GC_DEPTH;
use mojave_types::storage::Log;
use mojave_types::{Round, ValidatorId};

/// Twice the garbage collection depth behind the older of two snapshots, with a margin.
const MAX_RETAINED_ROUNDS: usize = 4 * GC_DEPTH as usize;

#[derive(Clone, Default)]
pub struct LogAgeMonitor {
    round: Round,
    /// The end of the log in each observed round.
    ends: Vec<u64>,
}

impl LogAgeMonitor {
    /// Call it only while requests arrive: rounds without payload make no block, and hence no snapshot.
    pub fn observe_log(&mut self, id: ValidatorId, log: &impl Log, round: Round) -> Result<(), String> {
        if std::mem::replace(&mut self.round, round) < round {
            self.ends.push(log.get_end().0);
        }
        let start = log.get_end().0 - log.get_size_bytes();
        match self.ends.len() - self.ends.partition_point(|end| *end < start) {
            ..=MAX_RETAINED_ROUNDS => Ok(()),
            round_count => Err(format!(
                "log age: validator {id} retains {round_count} rounds, the limit is {MAX_RETAINED_ROUNDS}"
            )),
        }
    }
}
