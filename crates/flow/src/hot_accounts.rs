//! Finds the counterparties that a large part of the recent requests name.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use mojave_types::AccountId;

const RECENT_REQUEST_COUNT: usize = 4096;
/// One request in 512, so that the accounts of a promoter with a few hundred of them are hot too.
const MIN_HOT_REQUEST_COUNT: u16 = 8;
const MAX_RARE_REQUEST_COUNT: u16 = 2;

/// The accounts of a sale stop being rare long before they are hot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AccountFrequency {
    Rare,
    Repeated,
    Hot,
}

#[derive(Default)]
pub struct HotAccounts {
    recent: VecDeque<AccountId>,
    /// It is never iterated.
    counts: HashMap<AccountId, u16>,
}

impl HotAccounts {
    /// Counts a request that names `account`, and returns whether that account is hot.
    pub fn record_request(&mut self, account: AccountId) -> bool {
        self.classify_request(account) == AccountFrequency::Hot
    }

    /// Like [`Self::record_request`], but it also tells whether `account` is rare.
    pub fn classify_request(&mut self, account: AccountId) -> AccountFrequency {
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
        match *count {
            ..=MAX_RARE_REQUEST_COUNT => AccountFrequency::Rare,
            MIN_HOT_REQUEST_COUNT.. => AccountFrequency::Hot,
            _ => AccountFrequency::Repeated,
        }
    }
}
