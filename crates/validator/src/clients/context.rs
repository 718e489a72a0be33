//! What the client service may use of the rest of a validator.

use mojave_execution::{Executor, ReadClock};
use mojave_types::Micros;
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
    /// See `Consensus::get_clock_time_ms`.
    pub clock_time_ms: u64,
    /// Within the committee.
    pub round_trip: Micros,
    pub now: Micros,
}

impl ClientContext<'_> {
    pub(super) fn get_read_clock(&self) -> ReadClock {
        let max_idle = MIN_IDLE_DURATION + IDLE_ROUND_TRIP_COUNT * self.round_trip;
        ReadClock { time_ms: self.clock_time_ms, max_idle_ms: max_idle / 1000 }
    }

    /// Orders a tick if the shard is idle, for an answer that a current ledger time may change.
    pub(super) fn refresh_ledger_time(&mut self) {
        let ReadClock { time_ms, max_idle_ms } = self.get_read_clock();
        if time_ms.saturating_sub(self.executor.get_header().ledger_time_ms) > max_idle_ms {
            self.mempool.protocol_queue.push_tick();
            self.outbox.schedule_poll(Some(self.now));
        }
    }

    pub(super) fn get_chain_time(&self) -> ChainTime {
        ChainTime { time: self.now, height: self.chain.get_height() }
    }
}
