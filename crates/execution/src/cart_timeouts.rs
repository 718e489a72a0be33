//! The timeouts of the undecided carts whose buyers are on this shard.
//!
//! They are replicated state outside all buckets. A handoff takes those of its bucket along, so that no cart depends on
//! its buyer's former shard. Before protocol 6 they stay, and follow the buyer like any receipt once they are due.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_state::State;
use mojave_types::{BucketMove, Receipt, RequestKey};

use crate::channels::{Channels, Message};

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

    /// Sends the timeouts of the buckets in `routes` to their destinations. Timers differ, so each has its remaining time.
    pub fn hand_off_timeouts<'a>(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        routes: impl Iterator<Item = &'a BucketMove>,
        timer_ms: u64,
    ) {
        let destinations = BTreeMap::from_iter(routes.map(|route| (route.bucket, route.destination)));
        if destinations.is_empty() {
            return;
        }
        let timeouts =
            self.receipts.extract_if(.., |(_, key), _| destinations.contains_key(&key.account.bucket()));
        for ((deadline_ms, key), receipt) in timeouts {
            self.deadlines_ms.remove(&key);
            let message = Message::CartTimeout {
                remaining_ms: deadline_ms.saturating_sub(timer_ms),
                receipt: Box::new(receipt),
            };
            channels.send_message(state, destinations[&key.account.bucket()], message);
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.receipts.first_key_value().map(|((deadline_ms, _), _)| *deadline_ms)
    }

    pub fn pop_due_receipt(&mut self, timer_ms: u64) -> Option<Receipt> {
        let (&(deadline_ms, key), _) = self.receipts.first_key_value()?;
        if deadline_ms <= timer_ms { self.remove_timeout(key) } else { None }
    }
}
