//! Rate limits on the work that one sender can cause.

use std::hash::Hash;

use hashbrown::HashMap;
use mojave_types::Micros;

/// How far a sender may spend ahead of the clock.
const BURST: Micros = 500_000;

/// A token bucket per sender, kept as the time up to which it has spent its credit.
pub(crate) struct Credits<K> {
    spent_until: HashMap<K, Micros>,
}

impl<K: Eq + Hash> Credits<K> {
    pub fn new() -> Self {
        Self { spent_until: HashMap::new() }
    }

    pub fn has_credit(&self, sender: &K, now: Micros) -> bool {
        self.spent_until.get(sender).is_none_or(|until| *until <= now.saturating_add(BURST))
    }

    /// Returns whether `sender` could also pay `pending_cost`. While it has half of its credit, it is trusted to.
    pub fn can_cover(&self, sender: &K, pending_cost: impl FnOnce() -> Micros, now: Micros) -> bool {
        let debt = self.spent_until.get(sender).map_or(0, |until| until.saturating_sub(now));
        debt <= BURST / 2 || debt.saturating_add(pending_cost()) <= BURST
    }

    pub fn spend(&mut self, sender: K, cost: Micros, now: Micros) {
        if self.spent_until.len() == self.spent_until.capacity() {
            self.spent_until.retain(|_, until| *until > now);
        }
        let until = self.spent_until.entry(sender).or_insert(now);
        *until = now.max(*until).saturating_add(cost);
    }

    /// Spends `cost` if the sender has credit, and returns whether it had.
    pub fn try_spend(&mut self, sender: K, cost: Micros, now: Micros) -> bool {
        let has_credit = self.has_credit(&sender, now);
        if has_credit {
            self.spend(sender, cost, now);
        }
        has_credit
    }
}
