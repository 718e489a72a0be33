//! What the client service may use of the rest of a validator.

use std::ops::Range;

use mojave_execution::Executor;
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
    pub(super) fn get_chain_time(&self) -> ChainTime {
        ChainTime { time: self.now, height: self.chain.get_height() }
    }
}
