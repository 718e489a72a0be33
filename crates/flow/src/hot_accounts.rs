//! Finds the counterparties that a large part of the recent requests name.

use std::collections::VecDeque;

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
            && let Some(count @ 2..) = self.counts.remove(&oldest)
        {
            self.counts.insert(oldest, count - 1);
        }
        self.recent.push_back(account);
        let count = self.counts.entry(account).or_default();
        *count += 1;
        *count >= MIN_HOT_REQUEST_COUNT
    }
}
