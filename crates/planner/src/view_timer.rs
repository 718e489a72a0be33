//! The time by which the planner weighs views. It advances with ledger time, or with the planner's own clock while loads
//! change although ledger time stands still.

use mojave_types::{BucketLoad, ControlView};

#[derive(Default)]
pub struct ViewTimer {
    pub time_ms: u64,
    // These are from the last view that advanced `time_ms`.
    ledger_time_ms: u64,
    now_ms: u64,
    loads: Vec<BucketLoad>,
}

impl ViewTimer {
    /// Returns how far the time advances with `view`, or `None` if that has nothing new. `now_ms` is monotonic.
    pub fn observe_view(&mut self, view: &ControlView, now_ms: u64) -> Option<u64> {
        let elapsed_ms = if view.ledger_time_ms > self.ledger_time_ms {
            view.ledger_time_ms - self.ledger_time_ms
        } else if view.loads != self.loads && now_ms > self.now_ms {
            now_ms - self.now_ms
        } else {
            return None;
        };
        (self.ledger_time_ms, self.now_ms) = (view.ledger_time_ms, now_ms);
        self.loads.clone_from(&view.loads);
        self.time_ms = self.time_ms.saturating_add(elapsed_ms);
        Some(elapsed_ms)
    }
}
