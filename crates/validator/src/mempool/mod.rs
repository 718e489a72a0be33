//! The items that wait for this validator's next proposal, other than bundles.

mod admission;
mod count_table;
mod lane;
mod protocol_queue;
mod throttle;

use std::sync::Arc;

use mojave_execution::Executor;
use mojave_types::{Micros, ProtocolVersion};
use rand_chacha::ChaCha20Rng;

use self::admission::Admission;
use self::protocol_queue::ProtocolQueue;
pub(crate) use self::throttle::Slot;
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::outbox::Outbox;

pub(crate) struct Mempool {
    config: Arc<Config>,
    pub admission: Admission,
    pub protocol_queue: ProtocolQueue,
    /// The ledger time at which the executed state needs another block.
    tick_deadline_ms: Option<u64>,
    /// Whether every snapshot interval needs a block. History only expires as ledger time advances.
    pub needs_periodic_blocks: bool,
    ledger_time_ms: u64,
    /// The supported version of this validator, while the executed state has recorded another.
    unreported_version: Option<ProtocolVersion>,
    /// The earliest time for another tick or report.
    next_tick_at: Micros,
}

impl Mempool {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        Self {
            admission: Admission::new(config.clone(), rng),
            config,
            unreported_version: None,
            protocol_queue: ProtocolQueue::default(),
            tick_deadline_ms: None,
            needs_periodic_blocks: false,
            ledger_time_ms: 0,
            next_tick_at: 0,
        }
    }

    pub fn follow_execution(&mut self, executor: &Executor, now: Micros) {
        self.admission.throttle.follow_execution(executor, now);
        self.ledger_time_ms = executor.get_header().ledger_time_ms;
        let reported = executor.get_reported_version(self.config.id.index);
        self.unreported_version =
            Some(self.config.tuning.supported_protocol).filter(|version| *version != reported);
        self.tick_deadline_ms =
            self.unreported_version.map(|_| 0).or_else(|| executor.get_tick_deadline_ms());
    }

    fn get_tick_time(&self) -> Option<Micros> {
        let interval_ms = self.config.network.genesis.parameters.snapshot_interval_ms;
        let periodic_ms = self.needs_periodic_blocks.then(|| self.ledger_time_ms.saturating_add(interval_ms));
        Some(
            self.tick_deadline_ms
                .into_iter()
                .chain(periodic_ms)
                .min()?
                .saturating_mul(1000)
                .max(self.next_tick_at),
        )
    }

    /// Queues a tick or a version report if the executed state needs a block. Only a validator that is ready calls it.
    pub fn push_due_tick(&mut self, commit_time: CommitTime, now: Micros) {
        if self.get_tick_time().is_some_and(|tick_at| tick_at <= now) {
            match self.unreported_version {
                Some(version) => self.protocol_queue.push_version_report(version),
                None => self.protocol_queue.push_tick(),
            }
            self.next_tick_at = now.saturating_add(commit_time.get_backup_delay().max(1));
        }
    }

    pub fn poll(&mut self, is_ready: bool, outbox: &mut Outbox, now: Micros) {
        self.admission.poll(outbox, now);
        outbox.schedule_poll(self.get_tick_time().filter(|_| is_ready));
    }
}
