//! When a watch or a waiting query is forgotten.
//!
//! Time alone must not end one: on a slow enough network, every subscription would end before its block. So it also
//! lasts a number of blocks, unless its client needs the capacity for newer ones.

use mojave_types::{Height, Micros, SUBSCRIPTION_LIFETIME_BLOCKS, SUBSCRIPTION_LIFETIME_MS};

/// A time, and the height that was certified then.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChainTime {
    pub time: Micros,
    pub height: Height,
}

impl ChainTime {
    /// Returns whether a subscription that started at `self` has ended at `now`.
    pub fn has_expired(self, now: Self, lacks_capacity: impl FnOnce() -> bool) -> bool {
        now.time.saturating_sub(self.time) >= SUBSCRIPTION_LIFETIME_MS * 1000
            && (lacks_capacity() || now.height.count_since(self.height) >= SUBSCRIPTION_LIFETIME_BLOCKS)
    }
}
