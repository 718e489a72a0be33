//! The routing table. Only a quorum read changes it; a hint redirects one call and requests such a read.

use std::collections::BTreeMap;

use mojave_types::{BUCKET_COUNT, BucketId, Epoch, Micros, Ownership, ShardId};

use crate::{CallId, IdClock};

const MIN_REFRESH_INTERVAL: Micros = 50_000;
/// A refresh that takes longer is joined by one on another shard.
const PARALLEL_REFRESH_INTERVAL: Micros = 1_000_000;

pub struct Routes {
    shard_count: usize,
    /// Whether a validator has named an unknown shard, so that the next refresh reads the governance.
    pub lacks_shard: bool,
    ownership: Ownership,
    pub id_clock: IdClock,
    /// The shard to read the map from, and the epoch that it is known to have reached, if any.
    requested: Option<(ShardId, Option<Epoch>)>,
    /// The shards to ask next while no refresh has found a newer map.
    fallback_shards: Vec<ShardId>,
    /// The reads in flight, so that a silent shard does not delay one on another. Their ids count down from the top,
    /// apart from the caller's ids.
    refreshes: BTreeMap<CallId, ShardId>,
    refresh_count: u64,
    refresh_started_at: Option<Micros>,
}

impl Routes {
    /// `shard_count` is that of genesis.
    pub fn new(shard_count: usize) -> Self {
        Self {
            shard_count,
            lacks_shard: false,
            ownership: Ownership::for_genesis(shard_count),
            id_clock: IdClock::new(shard_count),
            requested: None,
            fallback_shards: Vec::new(),
            refreshes: BTreeMap::new(),
            refresh_count: 0,
            refresh_started_at: None,
        }
    }

    pub fn set_shard_count(&mut self, shard_count: usize) {
        self.shard_count = shard_count;
        self.id_clock.set_shard_count(shard_count);
    }

    /// Requests a read of the governance from `source`, which has named an unknown shard.
    pub fn request_governance(&mut self, source: ShardId) {
        (self.lacks_shard, self.requested) = (true, Some((source, None)));
    }

    pub fn get_owner(&self, bucket: BucketId) -> ShardId {
        self.ownership.get_owner(bucket)
    }

    pub fn request_refresh(&mut self, shard: ShardId) {
        if self.shard_count > 1 {
            self.requested = Some((shard, None));
        }
    }

    /// Requests a refresh from the first of `shards`, and from one more per interval until one has a newer map.
    pub fn request_refresh_from_any(&mut self, shards: Vec<ShardId>) {
        if let Some(first) = shards.first().filter(|_| self.shard_count > 1) {
            self.request_refresh(*first);
            self.fallback_shards = shards;
        }
    }

    fn find_next_shard(&self) -> Option<ShardId> {
        let mut shards = self.requested.iter().map(|(shard, _)| shard).chain(&self.fallback_shards);
        shards.find(|shard| !self.refreshes.values().any(|other| other == *shard)).copied()
    }

    /// Requests a refresh if a certified header of `shard` is ahead of the table.
    pub fn observe_epoch(&mut self, shard: ShardId, epoch: Epoch) {
        if epoch > self.ownership.epoch {
            self.requested = Some((shard, Some(epoch)));
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let interval =
            if self.refreshes.is_empty() { MIN_REFRESH_INTERVAL } else { PARALLEL_REFRESH_INTERVAL };
        self.find_next_shard()
            .map(|_| self.refresh_started_at.map_or(0, |time| time.saturating_add(interval)))
    }

    /// Returns the id and the shard of a refresh that is due.
    pub fn start_refresh(&mut self, now: Micros) -> Option<(CallId, ShardId)> {
        self.next_deadline().filter(|deadline| *deadline <= now)?;
        let shard = self.find_next_shard()?;
        self.requested.take_if(|(requested, _)| *requested == shard);
        let call = CallId(u64::MAX - self.refresh_count);
        self.refresh_count += 1;
        self.refresh_started_at = Some(now);
        self.refreshes.insert(call, shard);
        Some((call, shard))
    }

    pub fn get_refreshes(&self) -> &BTreeMap<CallId, ShardId> {
        &self.refreshes
    }

    /// Ends the refresh `call`, which found no newer map. Its shard may be behind, so the other shards are still asked.
    pub fn finish_refresh(&mut self, call: CallId) {
        let shard = self.refreshes.remove(&call);
        self.fallback_shards.retain(|other| Some(*other) != shard);
    }

    pub fn finish_refreshes(&mut self) {
        self.refreshes.clear();
        self.fallback_shards.clear();
    }

    /// Takes the result of a quorum read. Returns whether the table changed.
    pub fn adopt_ownership(&mut self, ownership: &Ownership) -> bool {
        if ownership.epoch <= self.ownership.epoch
            || ownership.owners.len() != BUCKET_COUNT
            || ownership.owners.iter().any(|owner| owner.index() >= self.shard_count)
        {
            return false;
        }
        self.requested.take_if(|(_, epoch)| epoch.is_some_and(|epoch| epoch <= ownership.epoch));
        self.ownership = ownership.clone();
        self.id_clock.set_ownership(ownership.clone());
        true
    }
}
