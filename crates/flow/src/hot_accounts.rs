//! Finds the counterparties that a large part of the recent requests name.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use mojave_types::AccountId;

const RECENT_REQUEST_COUNT: usize = 4096;
/// One request in 512, so that the accounts of a promoter with a few hundred of them are hot too.
const MIN_HOT_REQUEST_COUNT: u16 = 8;

#[derive(Default)]
pub struct HotAccounts {
    recent: VecDeque<AccountId>,
    /// It is never iterated.
    counts: HashMap<AccountId, u16>,
}

impl HotAccounts {
    /// Counts a request that names `account`, and returns whether that account is hot.
    pub fn record_request(&mut self, account: AccountId) -> bool {
        if self.recent.len() == RECENT_REQUEST_COUNT
            && let Some(oldest) = self.recent.pop_front()
            && let Entry::Occupied(mut entry) = self.counts.entry(oldest)
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        self.recent.push_back(account);
        let count = self.counts.entry(account).or_default();
        *count += 1;
        *count >= MIN_HOT_REQUEST_COUNT
    }
}
