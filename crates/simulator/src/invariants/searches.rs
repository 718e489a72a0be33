//! Searches: a laggard that can reach its correct peers soon finds a snapshot, whatever the faulty ones offer.

use mojave_types::{Micros, ValidatorId};

/// Requests are at most 4 s apart, and two equal replies show that the shard is idle.
const MAX_SEARCH_TIME: Micros = 9_000_000;

/// Observes the requests for offers of one correct validator.
#[derive(Clone, Copy, Default)]
pub struct SearchMonitor {
    search_id: u64,
    first_request_at: Micros,
    last_request_at: Micros,
}

impl SearchMonitor {
    pub fn observe_request(&mut self, search_id: u64, now: Micros) {
        if std::mem::replace(&mut self.search_id, search_id) != search_id {
            self.first_request_at = now;
        }
        self.last_request_at = now;
    }

    /// Fails if the newest search has continued for too long since `connected_at`, the end of the last outage.
    pub fn check_duration(&self, id: ValidatorId, connected_at: Micros) -> Result<(), String> {
        let duration = self.last_request_at.saturating_sub(self.first_request_at.max(connected_at));
        if duration > MAX_SEARCH_TIME {
            return Err(format!("search: validator {id} has found no snapshot in {} ms", duration / 1000));
        }
        Ok(())
    }
}
