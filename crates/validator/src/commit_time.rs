//! The measured commit time, and the timeouts that are multiples of it.

use mojave_types::Micros;

use crate::config::Tuning;

const INITIAL_AVERAGE: Micros = 100_000;

/// A moving average of the time from proposing a batch to its commit, about three one-way delays.
#[derive(Clone, Copy)]
pub(crate) struct CommitTime {
    average: Micros,
    bounds: (Micros, Micros),
}

impl CommitTime {
    pub fn new(tuning: &Tuning) -> Self {
        let bounds = tuning.commit_time_bounds;
        Self { average: INITIAL_AVERAGE.clamp(bounds.0, bounds.1), bounds }
    }

    pub fn record(&mut self, sample: Micros) {
        self.average =
            (self.average - self.average / 8).saturating_add(sample.clamp(self.bounds.0, self.bounds.1) / 8);
    }

    /// How long the verdicts on a small batch may take after its arrival: one delay and the verification. It is at least
    /// that of a wide-area network, because on a local one the verification is most of it.
    pub fn get_verdict_timeout(self) -> Micros {
        self.average.max(INITIAL_AVERAGE.min(self.bounds.1)) / 2
    }

    /// How long a backup waits to see the primary's proposal: one round and one delay, with a margin.
    pub fn get_backup_delay(self) -> Micros {
        self.average
    }

    /// How long a proposed item may take to be executed.
    pub fn get_execution_timeout(self) -> Micros {
        self.average.saturating_mul(3)
    }

    /// How long an acknowledgement may take on reverse traffic: a hop in each direction, with a margin.
    pub fn get_acknowledgement_timeout(self) -> Micros {
        self.average.saturating_mul(6)
    }

    /// How long one validator has to repair a channel before the next one tries.
    pub fn get_turn_delay(self) -> Micros {
        self.average.saturating_mul(2)
    }
}
