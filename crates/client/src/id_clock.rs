//! The time for new request ids: the wall clock, or the ledger time of a present or previous shard of the sender if that is later.
//!
//! Ledger time never decreases. After validators with fast clocks are corrected, ids of the true time may be older than
//! the retention period until the true time has caught up.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mojave_types::{AccountId, BUCKET_COUNT, BlockHeader, BucketId, Height, Ownership, ShardId};

struct Observations {
    /// Indexed by shard: the ledger time and the height of the newest verified header, or zeros.
    headers: Vec<(u64, Height)>,
    ownership: Ownership,
    /// The ledger times that buckets have carried from their previous owners.
    inherited_times_ms: BTreeMap<BucketId, u64>,
}

impl Observations {
    fn get_bucket_time_ms(&self, bucket: BucketId) -> u64 {
        let inherited_ms = self.inherited_times_ms.get(&bucket).copied().unwrap_or(0);
        self.headers[self.ownership.get_owner(bucket).index()].0.max(inherited_ms)
    }
}

/// What a client has verified about ledger times. Clones share it.
#[derive(Clone)]
pub struct IdClock(Arc<Mutex<Observations>>);

/// Buckets whose ledger time is ahead of the wall clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerLead {
    pub shard: ShardId,
    /// A block of `shard` that has at least `ledger_time_ms`.
    pub height: Height,
    pub ledger_time_ms: u64,
    pub buckets: Vec<BucketId>,
}

impl IdClock {
    pub(crate) fn new(shard_count: usize) -> Self {
        let ownership = Ownership::for_genesis(shard_count);
        Self(Arc::new(Mutex::new(Observations {
            headers: vec![(0, Height(0)); shard_count],
            ownership,
            inherited_times_ms: BTreeMap::new(),
        })))
    }

    pub(crate) fn set_shard_count(&self, shard_count: usize) {
        self.lock().headers.resize(shard_count, (0, Height(0)));
    }

    fn lock(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn observe_header(&self, header: &BlockHeader) {
        if let Some(newest) = self.lock().headers.get_mut(header.shard.index()) {
            *newest = (header.ledger_time_ms, header.height).max(*newest);
        }
    }

    pub(crate) fn observe_inherited_times(&self, times_ms: &[(BucketId, u64)]) {
        let known_times_ms = &mut self.lock().inherited_times_ms;
        for &(bucket, time_ms) in times_ms {
            let known_ms = known_times_ms.entry(bucket).or_default();
            *known_ms = time_ms.max(*known_ms);
        }
    }

    pub(crate) fn set_ownership(&self, ownership: Ownership) {
        self.lock().ownership = ownership;
    }

    /// Returns the shard of `account` in the newest known ownership.
    pub fn get_owner(&self, account: AccountId) -> ShardId {
        self.lock().ownership.get_owner(account.bucket())
    }

    /// Without a `sender`, it follows the earliest of the known ledger times, which no known shard takes for the future.
    pub fn get_id_time_ms(&self, sender: Option<AccountId>, wall_time_ms: u64) -> u64 {
        let observations = self.lock();
        let shard_times_ms = observations.headers.iter().map(|header| header.0);
        let ledger_time_ms = match sender {
            Some(account) => observations.get_bucket_time_ms(account.bucket()),
            None => shard_times_ms.filter(|time_ms| *time_ms > 0).min().unwrap_or(0),
        };
        ledger_time_ms.max(wall_time_ms)
    }

    /// Returns the buckets whose ledger time is after `time_ms`, grouped by that time.
    pub fn list_leads(&self, time_ms: u64) -> Vec<LedgerLead> {
        let observations = self.lock();
        let shards = (0..).map(ShardId).zip(&observations.headers);
        // A shard that is ahead has a lead even if all its buckets have left.
        let mut groups: BTreeMap<u64, Vec<_>> =
            shards.clone().map(|(_, header)| (header.0, Vec::new())).collect();
        for bucket in (0..BUCKET_COUNT as u16).map(BucketId) {
            groups.entry(observations.get_bucket_time_ms(bucket)).or_default().push(bucket);
        }
        let create_lead = |(ledger_time_ms, buckets)| {
            let later_shards = shards.clone().filter(|(_, header)| header.0 >= ledger_time_ms);
            let (shard, &(_, height)) = later_shards.min_by_key(|(_, header)| header.0)?;
            Some(LedgerLead { shard, height, ledger_time_ms, buckets })
        };
        groups
            .into_iter()
            .filter(|(ledger_time_ms, _)| *ledger_time_ms > time_ms)
            .filter_map(create_lead)
            .collect()
    }
}
