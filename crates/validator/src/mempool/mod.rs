//! The items that wait for this validator's next proposal, other than bundles.

mod admission;
mod protocol_queue;

use std::sync::Arc;

use mojave_execution::Executor;
use mojave_types::Micros;
use rand_chacha::ChaCha20Rng;

use self::admission::Admission;
pub(crate) use self::admission::OVERLOADED;
use self::protocol_queue::ProtocolQueue;
use crate::commit_time::CommitTime;
use crate::config::Config;

pub(crate) struct Mempool {
    pub admission: Admission,
    pub protocol_queue: ProtocolQueue,
    /// The ledger time at which the executed state needs another block.
    tick_deadline_ms: Option<u64>,
    /// The earliest time for another `Item::Tick`.
    next_tick_at: Micros,
}

impl Mempool {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        Self {
            admission: Admission::new(config, rng),
            protocol_queue: ProtocolQueue::default(),
            tick_deadline_ms: None,
            next_tick_at: 0,
        }
    }

    pub fn follow_execution(&mut self, executor: &Executor) {
        self.tick_deadline_ms = executor.get_tick_deadline_ms();
    }

    fn get_tick_time(&self) -> Option<Micros> {
        Some(self.tick_deadline_ms?.saturating_mul(1000).max(self.next_tick_at))
    }

    /// Queues an `Item::Tick` if the executed state needs a block. Only a validator that is ready calls it.
    pub fn push_due_tick(&mut self, commit_time: CommitTime, now: Micros) {
        if self.get_tick_time().is_some_and(|tick_at| tick_at <= now) {
            self.protocol_queue.push_tick();
            self.next_tick_at = now.saturating_add(commit_time.get_backup_delay().max(1));
        }
    }

    pub fn next_deadline(&self, is_ready: bool) -> Option<Micros> {
        self.admission.next_deadline().into_iter().chain(self.get_tick_time().filter(|_| is_ready)).min()
    }
}
