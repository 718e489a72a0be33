//! The time for new request ids: the wall clock, or the ledger time of the sender's shard if that is later.
//!
//! Ledger time never decreases. After validators with fast clocks are corrected, ids of the true time may be older than
//! the retention period until the true time has caught up.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mojave_types::{AccountId, BlockHeader, BucketId, Ownership, ShardId};

struct Observations {
    /// Indexed by shard, from verified headers. It is 0 until there is one.
    ledger_times_ms: Vec<u64>,
    ownership: Ownership,
}

/// What a client has verified about ledger times. Clones share it.
#[derive(Clone)]
pub struct IdClock(Arc<Mutex<Observations>>);

/// A shard whose ledger time is ahead of the wall clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerLead {
    pub ledger_time_ms: u64,
    pub buckets: Vec<BucketId>,
}

impl IdClock {
    pub(crate) fn new(shard_count: usize) -> Self {
        let ownership = Ownership::for_genesis(shard_count);
        Self(Arc::new(Mutex::new(Observations { ledger_times_ms: vec![0; shard_count], ownership })))
    }

    fn lock(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn observe_header(&self, header: &BlockHeader) {
        if let Some(time_ms) = self.lock().ledger_times_ms.get_mut(header.shard.index()) {
            *time_ms = header.ledger_time_ms.max(*time_ms);
        }
    }

    pub(crate) fn set_ownership(&self, ownership: Ownership) {
        self.lock().ownership = ownership;
    }

    pub(crate) fn get_owner(&self, account: AccountId) -> ShardId {
        self.lock().ownership.get_owner(account.bucket())
    }

    /// Without a `sender`, it follows the earliest of the known ledger times, which no known shard takes for the future.
    pub fn get_id_time_ms(&self, sender: Option<AccountId>, wall_time_ms: u64) -> u64 {
        let Observations { ledger_times_ms, ownership } = &*self.lock();
        let ledger_time_ms = match sender {
            Some(account) => ledger_times_ms[ownership.get_owner(account.bucket()).index()],
            None => ledger_times_ms.iter().copied().filter(|time_ms| *time_ms > 0).min().unwrap_or(0),
        };
        ledger_time_ms.max(wall_time_ms)
    }

    /// Returns the shards whose ledger time is after `time_ms`.
    pub fn list_leads(&self, time_ms: u64) -> Vec<LedgerLead> {
        let Observations { ledger_times_ms, ownership } = &*self.lock();
        let create_lead = |(shard_index, &ledger_time_ms): (usize, &u64)| {
            let owners = (0..).map(BucketId).zip(&ownership.owners);
            let buckets = owners.filter(|(_, owner)| owner.index() == shard_index).map(|(bucket, _)| bucket);
            LedgerLead { ledger_time_ms, buckets: buckets.collect() }
        };
        ledger_times_ms.iter().enumerate().filter(|(_, other)| **other > time_ms).map(create_lead).collect()
    }
}
