//! How many requests of busy accounts may be in the ledger on one route.

/// Two full batches, so that an idle gateway delays none.
pub const INITIAL_SIZE: usize = 2048;
/// An order costs three hops, and a flood of them should not hold up the ledger until the first results are late.
pub const INITIAL_ORDER_SIZE: usize = 256;
pub const MIN_SIZE: usize = 64;
const MAX_LIMIT_FACTOR: u32 = 32;

/// How a request ended, relative to its latency limit.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Completion {
    /// It has no certificate, so it says nothing about the ledger's capacity.
    #[default]
    Inconclusive,
    /// Within a quarter of the limit.
    Fast,
    Timely,
    Late,
}

pub struct WindowSize {
    pub slot_count: usize,
    /// Multiplies the latency limit. Lateness that persists at `MIN_SIZE` has another cause than these requests, and
    /// holding them back does not cure it.
    pub limit_factor: u32,
    /// The last completion, and how often in a row it has occurred since it could have changed `limit_factor`.
    streak: (Completion, usize),
}

impl WindowSize {
    pub fn new(slot_count: usize) -> Self {
        Self { slot_count, limit_factor: 1, streak: Default::default() }
    }

    pub fn record_completion(&mut self, completion: Completion, has_queue: bool) {
        let is_shrinking = completion == Completion::Late && self.slot_count > MIN_SIZE;
        match completion {
            Completion::Inconclusive => return,
            Completion::Late => self.slot_count -= usize::from(is_shrinking),
            Completion::Fast | Completion::Timely => self.slot_count += usize::from(has_queue),
        }
        let count = if self.streak.0 == completion && !is_shrinking { self.streak.1 + 1 } else { 0 };
        self.streak = (completion, count % MIN_SIZE);
        match completion {
            Completion::Late if count == MIN_SIZE => {
                self.limit_factor = (2 * self.limit_factor).min(MAX_LIMIT_FACTOR)
            }
            Completion::Fast if count == MIN_SIZE => self.limit_factor = (self.limit_factor / 2).max(1),
            _ => {}
        }
    }
}
