//! The items that wait for this validator's next proposal, other than bundles.

mod admission;
mod backlog;
mod count_table;
mod draw_shares;
mod hot_shards;
mod lane;
mod protocol_queue;
mod slot;
mod throttle;
mod windows;

use std::sync::Arc;

use mojave_consensus::Consensus;
use mojave_crypto::coin::CoinSecret;
use mojave_execution::Executor;
use mojave_types::{Attestation, Height, Item, Micros, ProtocolVersion};
use rand_chacha::ChaCha20Rng;

use self::admission::Admission;
use self::draw_shares::DrawShares;
use self::protocol_queue::ProtocolQueue;
pub(crate) use self::slot::{Counterparty, Priority, Slot};
use crate::commit_time::CommitTime;
use crate::config::Config;
use crate::demand_meter::DemandMeter;
use crate::outbox::Outbox;

const MIN_HOLD_TICK_BACKOFF: Micros = 50_000;
const MAX_HOLD_TICK_BACKOFF: Micros = 15_000_000;

pub(crate) struct Mempool {
    config: Arc<Config>,
    pub admission: Admission,
    pub protocol_queue: ProtocolQueue,
    pub demand: DemandMeter,
    draw_shares: DrawShares,
    /// The executed height, and when it was reached.
    height: (Height, Micros),
    /// How long after that the shard's own work needs another block. Ledger time may be ahead of every clock, so this
    /// is compared with none.
    tick_delay_ms: Option<u64>,
    /// The ledger time at which a hold ends, and the least delay of a tick for it after `height`.
    hold_end: Option<(u64, Micros)>,
    /// Whether every snapshot interval needs a block, to free or repair the disk.
    pub needs_periodic_blocks: bool,
    /// The supported version of this validator, while the executed state has recorded another.
    unreported_version: Option<ProtocolVersion>,
    /// Whether the executed state waits for this validator's [`Attestation::ArchiveRestorable`].
    pub lacks_archive_attestation: bool,
    pub is_archive_restorable: bool,
    /// The earliest time for another tick or report.
    next_tick_at: Micros,
}

impl Mempool {
    pub fn new(config: Arc<Config>, rng: ChaCha20Rng) -> Self {
        Self {
            demand: DemandMeter::new(&config.network),
            admission: Admission::new(config.clone(), rng),
            config,
            unreported_version: None,
            lacks_archive_attestation: false,
            is_archive_restorable: true,
            protocol_queue: ProtocolQueue::default(),
            draw_shares: DrawShares::default(),
            height: (Height::MAX, 0),
            tick_delay_ms: None,
            hold_end: None,
            needs_periodic_blocks: false,
            next_tick_at: 0,
        }
    }

    pub fn follow_execution(&mut self, executor: &Executor, now: Micros) {
        self.admission.throttle.follow_execution(executor, now);
        self.admission.windows.follow_execution(executor, now);
        self.draw_shares.set_tasks(executor.list_share_tasks(self.config.id.index));
        self.lacks_archive_attestation = executor.lacks_archive_attestation(self.config.id.index);
        let reported = executor.get_reported_version(self.config.id.index);
        self.unreported_version =
            Some(self.config.tuning.supported_protocol).filter(|version| *version != reported);
        let header = executor.get_header();
        let measure_delay_ms = |time_ms: u64| time_ms.saturating_sub(header.ledger_time_ms);
        self.tick_delay_ms = self
            .unreported_version
            .map(|_| 0)
            .or_else(|| executor.get_tick_deadline_ms().map(measure_delay_ms));
        if self.height.0 == header.height {
            return;
        }
        self.height = (header.height, now);
        let previous = self.hold_end.filter(|(end_ms, _)| Some(*end_ms) == executor.get_hold_end_ms());
        let backoff = previous.map_or(0, |(_, backoff)| backoff);
        self.hold_end = executor.get_hold_end_ms().map(|end_ms| (end_ms, backoff));
    }

    fn is_archive_attestation_due(&self) -> bool {
        self.lacks_archive_attestation && self.is_archive_restorable
    }

    fn get_tick_time(&self, consensus: &Consensus, now: Micros) -> Option<Micros> {
        let interval_ms = self.config.network.genesis.parameters.snapshot_interval_ms;
        let delays_ms =
            self.tick_delay_ms.into_iter().chain(self.needs_periodic_blocks.then_some(interval_ms));
        let delays_ms = delays_ms.chain(self.is_archive_attestation_due().then_some(0));
        let work_time =
            delays_ms.min().map(|delay_ms| self.height.1.saturating_add(delay_ms.saturating_mul(1000)));
        let hold_time = self
            .hold_end
            .map(|(end_ms, backoff)| consensus.find_timestamp_time(end_ms, now).max(self.height.1 + backoff));
        Some(work_time.into_iter().chain(hold_time).min()?.max(self.next_tick_at))
    }

    /// Queues a tick or a version report if the executed state needs a block. Only a validator that is ready calls it.
    pub fn push_due_tick(&mut self, consensus: &Consensus, commit_time: CommitTime, now: Micros) {
        if self.get_tick_time(consensus, now).is_some_and(|tick_at| tick_at <= now) {
            match self.unreported_version {
                Some(version) => self.protocol_queue.push_unique(Item::SupportedVersion(version)),
                None if self.is_archive_attestation_due() => {
                    self.protocol_queue.push_unique(Item::Attestation(Attestation::ArchiveRestorable))
                }
                None => self.protocol_queue.push_tick(),
            }
            // If this clock is ahead of the others, this tick does not end the hold, and nor would another at once.
            if let Some((end_ms, backoff)) = &mut self.hold_end
                && *end_ms <= consensus.get_clock_time_ms(now)
            {
                *backoff = (2 * *backoff).clamp(MIN_HOLD_TICK_BACKOFF, MAX_HOLD_TICK_BACKOFF);
            }
            self.next_tick_at = now.saturating_add(commit_time.get_backup_delay().max(1));
        }
    }

    /// Queues the shares of the draws that have closed up to `certified_height`. Only a validator that is ready calls it.
    pub fn push_due_shares(
        &mut self,
        coin_secret: &CoinSecret,
        certified_height: Height,
        commit_time: CommitTime,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        let retry_at = now.saturating_add(commit_time.get_backup_delay().max(1));
        for share in self.draw_shares.take_due_shares(
            (&self.config.network, coin_secret),
            certified_height,
            retry_at,
            now,
        ) {
            self.protocol_queue.push_unique(share);
        }
        outbox.schedule_poll(self.draw_shares.get_retry_time(certified_height));
    }

    pub fn poll(&mut self, is_ready: bool, consensus: &Consensus, outbox: &mut Outbox, now: Micros) {
        self.admission.poll(outbox, now);
        outbox.schedule_poll(self.get_tick_time(consensus, now).filter(|_| is_ready));
    }
}
