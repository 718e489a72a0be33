//! The time for new request ids: the wall clock, or the ledger time of the sender's shard if that is later.
//!
//! Ledger time never decreases. After validators with fast clocks are corrected, ids of the true time may be older than
//! the retention period until the true time has caught up.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mojave_types::{AccountId, BlockHeader, BucketId, Height, Ownership, ShardId};

struct Observations {
    /// Indexed by shard: the ledger time and the height of the newest verified header, or zeros.
    headers: Vec<(u64, Height)>,
    ownership: Ownership,
}

/// What a client has verified about ledger times. Clones share it.
#[derive(Clone)]
pub struct IdClock(Arc<Mutex<Observations>>);

/// A shard whose ledger time is ahead of the wall clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerLead {
    pub shard: ShardId,
    /// A block that has `ledger_time_ms`.
    pub height: Height,
    pub ledger_time_ms: u64,
    pub buckets: Vec<BucketId>,
}

impl IdClock {
    pub(crate) fn new(shard_count: usize) -> Self {
        let ownership = Ownership::for_genesis(shard_count);
        Self(Arc::new(Mutex::new(Observations { headers: vec![(0, Height(0)); shard_count], ownership })))
    }

    fn lock(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn observe_header(&self, header: &BlockHeader) {
        if let Some(newest) = self.lock().headers.get_mut(header.shard.index()) {
            *newest = (header.ledger_time_ms, header.height).max(*newest);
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
        let Observations { headers, ownership } = &*self.lock();
        let ledger_time_ms = match sender {
            Some(account) => headers[ownership.get_owner(account.bucket()).index()].0,
            None => headers.iter().map(|header| header.0).filter(|time_ms| *time_ms > 0).min().unwrap_or(0),
        };
        ledger_time_ms.max(wall_time_ms)
    }

    /// Returns the shards whose ledger time is after `time_ms`.
    pub fn list_leads(&self, time_ms: u64) -> Vec<LedgerLead> {
        let Observations { headers, ownership } = &*self.lock();
        let create_lead = |(shard, &(ledger_time_ms, height))| {
            let owners = (0..).map(BucketId).zip(&ownership.owners);
            let buckets = owners.filter(|(_, owner)| **owner == shard).map(|(bucket, _)| bucket).collect();
            LedgerLead { shard, height, ledger_time_ms, buckets }
        };
        (0..).map(ShardId).zip(headers).filter(|(_, header)| header.0 > time_ms).map(create_lead).collect()
    }
}
