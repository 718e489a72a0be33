//! The routing table. Only a quorum read changes it; a hint redirects one call and requests such a read.

use mojave_types::{BUCKET_COUNT, BucketId, Epoch, Micros, Ownership, ShardId};

use crate::CallId;

const MIN_REFRESH_INTERVAL: Micros = 50_000;
/// A refresh that takes longer gives way to one on another shard.
const REFRESH_TIMEOUT: Micros = 1_000_000;

pub struct Routes {
    shard_count: usize,
    ownership: Ownership,
    /// The shard to read the map from, and the epoch that it is known to have reached, if any.
    requested: Option<(ShardId, Option<Epoch>)>,
    /// The read in flight. Its id counts down from the top, apart from the caller's ids.
    refresh: Option<CallId>,
    refresh_count: u64,
    refresh_started_at: Option<Micros>,
}

impl Routes {
    pub fn new(shard_count: usize) -> Self {
        Self {
            shard_count,
            ownership: Ownership::for_genesis(shard_count),
            requested: None,
            refresh: None,
            refresh_count: 0,
            refresh_started_at: None,
        }
    }

    pub fn get_owner(&self, bucket: BucketId) -> ShardId {
        self.ownership.get_owner(bucket)
    }

    pub fn request_refresh(&mut self, shard: ShardId) {
        if self.shard_count > 1 {
            self.requested = Some((shard, None));
        }
    }

    /// Requests a refresh if a certified header of `shard` is ahead of the table.
    pub fn observe_epoch(&mut self, shard: ShardId, epoch: Epoch) {
        if epoch > self.ownership.epoch {
            self.requested = Some((shard, Some(epoch)));
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let interval = if self.refresh.is_some() { REFRESH_TIMEOUT } else { MIN_REFRESH_INTERVAL };
        self.requested.map(|_| self.refresh_started_at.map_or(0, |time| time.saturating_add(interval)))
    }

    /// Returns the id and the shard of a refresh that is due, and the read that it replaces.
    pub fn start_refresh(&mut self, now: Micros) -> Option<(CallId, ShardId, Option<CallId>)> {
        self.next_deadline().filter(|deadline| *deadline <= now)?;
        let (shard, _) = self.requested.take()?;
        let call = CallId(u64::MAX - self.refresh_count);
        self.refresh_count += 1;
        self.refresh_started_at = Some(now);
        Some((call, shard, self.refresh.replace(call)))
    }

    pub fn get_refresh(&self) -> Option<CallId> {
        self.refresh
    }

    /// Ends the refresh. Returns whether the table changed.
    pub fn finish_refresh(&mut self, ownership: Option<Ownership>) -> bool {
        self.refresh = None;
        let Some(ownership) = ownership.filter(|ownership| {
            ownership.epoch > self.ownership.epoch
                && ownership.owners.len() == BUCKET_COUNT
                && ownership.owners.iter().all(|owner| owner.index() < self.shard_count)
        }) else {
            return false;
        };
        self.requested.take_if(|(_, epoch)| epoch.is_some_and(|epoch| epoch <= ownership.epoch));
        self.ownership = ownership;
        true
    }
}
