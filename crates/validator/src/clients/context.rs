//! What the client service may use of the rest of a validator.

use std::collections::BTreeSet;
use std::ops::Range;

use mojave_execution::{Executor, HoldTimes};
use mojave_types::{BucketId, Micros};
use mojave_volume::VolumeService;

use super::subscription::ChainTime;
use crate::chain::Chain;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::readiness::Readiness;

/// A shard is idle after this time and this many round trips without a block.
const MIN_IDLE_DURATION: Micros = 3_000_000;
const IDLE_ROUND_TRIP_COUNT: u64 = 16;

pub(crate) struct ClientContext<'a> {
    pub executor: &'a mut Executor,
    pub chain: &'a Chain,
    pub volumes: &'a VolumeService,
    pub mempool: &'a mut Mempool,
    pub outbox: &'a mut Outbox,
    pub readiness: Readiness,
    /// False while a state sync replaces the store under `executor`.
    pub can_read_state: bool,
    /// The times in milliseconds that the wall clock has passed, but that ledger time does not follow yet.
    pub unconfirmed_times: Range<u64>,
    /// See `Validator::find_unconfirmed_hold_time_ms`.
    pub unconfirmed_hold_time_ms: Option<u64>,
    /// See `HoldGuard::list_awaited_buckets`.
    pub awaited_buckets: BTreeSet<BucketId>,
    /// Within the committee.
    pub round_trip: Micros,
    pub now: Micros,
}

impl ClientContext<'_> {
    pub(super) fn get_hold_times(&self) -> HoldTimes {
        let max_idle = MIN_IDLE_DURATION + IDLE_ROUND_TRIP_COUNT * self.round_trip;
        let is_idle = self.now > self.mempool.get_block_time().saturating_add(max_idle);
        HoldTimes {
            min_time_ms: self.unconfirmed_hold_time_ms.unwrap_or(0),
            max_idle_ms: Some(max_idle / 1000),
            idle_time_ms: is_idle.then_some(self.unconfirmed_times.start),
        }
    }

    /// Orders a tick if the shard is idle, for an answer that a current ledger time may change.
    pub(super) fn refresh_ledger_time(&mut self) {
        if self.get_hold_times().idle_time_ms.is_some() {
            self.mempool.protocol_queue.push_tick();
            self.outbox.schedule_poll(Some(self.now));
        }
    }

    pub(super) fn get_chain_time(&self) -> ChainTime {
        ChainTime { time: self.now, height: self.chain.get_height() }
    }
}
