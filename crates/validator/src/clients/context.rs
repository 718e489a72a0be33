//! What the client service may use of the rest of a validator.

use std::ops::Range;

use mojave_execution::{Executor, MAX_BLOCK_AGE_MS};
use mojave_types::Micros;
use mojave_volume::VolumeService;

use super::subscription::ChainTime;
use crate::chain::Chain;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::readiness::Readiness;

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
    pub now: Micros,
}

impl ClientContext<'_> {
    /// Returns the time that an own vertex would have now.
    pub(super) fn get_timestamp_ms(&self) -> u64 {
        self.unconfirmed_times.start
    }

    /// Orders a tick if the shard is idle, for an answer that a current ledger time may change.
    pub(super) fn refresh_ledger_time(&mut self) {
        if self.executor.get_header().ledger_time_ms + MAX_BLOCK_AGE_MS < self.get_timestamp_ms() {
            self.mempool.protocol_queue.push_tick();
            self.outbox.schedule_poll(Some(self.now));
        }
    }

    pub(super) fn get_chain_time(&self) -> ChainTime {
        ChainTime { time: self.now, height: self.chain.get_height() }
    }
}
