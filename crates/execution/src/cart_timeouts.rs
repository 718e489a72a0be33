//! The timeouts of the undecided carts that this shard has started.
//!
//! They are replicated state outside all buckets. If a buyer has moved, its timeout follows it like any receipt.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{Receipt, RequestKey};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct CartTimeouts {
    deadlines_ms: BTreeMap<RequestKey, u64>,
    receipts: BTreeMap<(u64, RequestKey), Receipt>,
}

impl CartTimeouts {
    /// Keeps `receipt` until the shard's timer shows `deadline_ms`.
    pub fn insert_timeout(&mut self, deadline_ms: u64, receipt: Receipt) {
        self.deadlines_ms.insert(receipt.key, deadline_ms);
        self.receipts.insert((deadline_ms, receipt.key), receipt);
    }

    pub fn remove_timeout(&mut self, key: RequestKey) -> Option<Receipt> {
        let deadline_ms = self.deadlines_ms.remove(&key)?;
        self.receipts.remove(&(deadline_ms, key))
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.receipts.first_key_value().map(|((deadline_ms, _), _)| *deadline_ms)
    }

    pub fn pop_due_receipt(&mut self, timer_ms: u64) -> Option<Receipt> {
        let (&(deadline_ms, key), _) = self.receipts.first_key_value()?;
        if deadline_ms <= timer_ms { self.remove_timeout(key) } else { None }
    }
}
