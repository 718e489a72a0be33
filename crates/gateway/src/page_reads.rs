//! Counts each caller's reads of pages. A validator serves one connection's reads in order, so a caller's excess needs a
//! connection that no other read uses (`journal/bugs/page-reads-blocked-other-callers.md`).

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::access::CallerId;

/// The most light reads of one caller in progress.
const MAX_LIGHT_READ_COUNT: usize = 16;

#[derive(Default)]
pub struct LightPageReads(Mutex<HashMap<CallerId, usize>>);

/// Dropping it frees the slot.
pub struct LightReadSlot<'a> {
    reads: &'a LightPageReads,
    caller: CallerId,
}

impl LightPageReads {
    fn lock_counts(&self) -> MutexGuard<'_, HashMap<CallerId, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn try_acquire_slot(&self, caller: CallerId) -> Option<LightReadSlot<'_>> {
        let mut counts = self.lock_counts();
        let count = counts.entry(caller).or_default();
        (*count < MAX_LIGHT_READ_COUNT).then(|| {
            *count += 1;
            LightReadSlot { reads: self, caller }
        })
    }
}

impl Drop for LightReadSlot<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.reads.lock_counts().entry(self.caller) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}
