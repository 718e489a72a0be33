//! The validator's state, and the order of work in one turn of its event loop.

use std::sync::Arc;

use mojave_consensus::{Batch, Commit, Consensus};
use mojave_execution::Executor;
use mojave_sync::{StateStore, SyncService};
use mojave_types::storage::Log;
use mojave_types::{ClientId, Height, Micros, ShardId, ValidatorId, ValidatorIndex};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::admission::Admission;
use crate::certification::Certification;
use crate::chain::Chain;
use crate::credit::Credits;
use crate::effect::JobResult;
use crate::inbound_relay::InboundRelay;
use crate::outbound_relay::OutboundRelay;
use crate::outbox::Outbox;
use crate::payload::{Payload, ProtocolQueue, STREAMED_BATCH_REQUESTS};
use crate::query_queue::QueryQueue;
use crate::statistics::{CommitTime, Statistics};
use crate::verification::Verification;
use crate::watches::Watches;
use crate::{Completion, Config, Effect, JobQueue, PeerMessage, Storage};

/// With more committed blocks than this uncertified, a validator orders no client requests.
const MAX_CERTIFICATION_LAG: usize = 32;

/// A shell passes in the events that have arrived, calls [`Self::poll`], and carries out [`Self::take_effects`].
/// It also polls at [`Self::next_deadline`] and whenever more of the log has become durable.
pub struct Validator {
    pub(crate) config: Arc<Config>,
    pub(crate) rng: ChaCha20Rng,
    pub(crate) log: Box<dyn Log>,
    pub(crate) store: Arc<dyn StateStore>,
    pub(crate) outbox: Outbox,

    pub(crate) admission: Admission,
    pub(crate) protocol_queue: ProtocolQueue,
    pub(crate) consensus: Consensus,
    /// Peers' batches that verification has not seen yet.
    pub(crate) received_batches: Vec<(ValidatorIndex, Batch)>,
    /// While verification, execution and certification wait for a proposal or vote to leave: the end of that wait.
    pub(crate) postponed_until: Option<Micros>,
    pub(crate) verification: Verification,
    /// The next commit to execute, while it waits for verification.
    pub(crate) commit: Option<Commit>,
    /// When to try executing `commit` again, even without an event.
    pub(crate) execute_at: Option<Micros>,
    pub(crate) executor: Executor,
    pub(crate) executor_generation: u64,
    pub(crate) prefetch_job_count: usize,
    pub(crate) certification: Certification,
    pub(crate) chain: Chain,

    pub(crate) inbound: InboundRelay,
    pub(crate) outbound: OutboundRelay,
    pub(crate) sync: SyncService,
    pub(crate) watches: Watches,
    pub(crate) queries: QueryQueue,
    pub(crate) plan_submissions: Credits<ClientId>,
    pub(crate) peer_requests: Credits<ValidatorId>,

    /// Whether the executed height covers every block that this validator may have signed.
    pub(crate) can_report_height: bool,
    pub(crate) is_ready: bool,
    /// Whether certified blocks trail committed ones by more than the budget.
    pub(crate) is_behind: bool,
    pub(crate) commit_time: CommitTime,
    pub(crate) statistics: Statistics,
    /// The ledger time at which the executed state needs another block.
    pub(crate) tick_deadline_ms: Option<u64>,
    /// While commits wait: the executed height, and when to seek a snapshot if it is still the same.
    stall: Option<(Height, Micros)>,
    /// The earliest time for another `Item::Tick`.
    next_tick_at: Micros,
    /// Whether the last turn left work that needs no further event.
    has_more_work: bool,
    last_polled_at: Micros,
}

impl Validator {
    pub fn open(config: Config, storage: Storage, now: Micros) -> Self {
        let config = Arc::new(config);
        let Storage { condition, mut log, store, archive } = storage;
        let (network, id) = (config.network.clone(), config.id);
        let mut rng = ChaCha20Rng::from_seed(config.seed);
        let sync_config = mojave_sync::Config {
            network: network.clone(),
            id,
            tuning: config.tuning.sync.clone(),
            seed: rng.random(),
        };
        let sync = SyncService::open(sync_config, store.clone(), now);
        let executor = Executor::open(network.clone(), id.shard, store.clone(), config.tuning.cache.clone());
        let consensus_config = mojave_consensus::Config {
            network,
            id,
            secret_key: config.secret_key.clone(),
            coin_secret: config.coin_secret.clone(),
            timing: config.tuning.consensus.clone(),
            seed: rng.random(),
        };
        let mut validator = Self {
            consensus: Consensus::open(consensus_config, executor.get_position(), condition, &mut *log, now),
            outbox: Outbox::new(&config),
            admission: Admission::new(config.clone(), ChaCha20Rng::from_rng(&mut rng)),
            protocol_queue: ProtocolQueue::default(),
            verification: Verification::new(config.clone(), ChaCha20Rng::from_rng(&mut rng)),
            received_batches: Vec::new(),
            postponed_until: None,
            commit: None,
            execute_at: None,
            executor_generation: 0,
            prefetch_job_count: 0,
            certification: Certification::new(
                config.clone(),
                executor.get_height(),
                ChaCha20Rng::from_rng(&mut rng),
            ),
            chain: Chain::new(archive, config.tuning.archives_entries),
            inbound: InboundRelay::new(config.clone(), ChaCha20Rng::from_rng(&mut rng)),
            outbound: OutboundRelay::new(config.clone()),
            watches: Watches::default(),
            queries: QueryQueue::default(),
            plan_submissions: Credits::new(),
            peer_requests: Credits::new(),
            can_report_height: false,
            is_ready: false,
            is_behind: false,
            commit_time: CommitTime::new(&config.tuning),
            statistics: Statistics::default(),
            tick_deadline_ms: None,
            stall: None,
            next_tick_at: now,
            has_more_work: true,
            last_polled_at: now,
            config,
            rng,
            log,
            store,
            executor,
            sync,
        };
        validator.adopt_snapshot(now);
        validator
    }

    pub(crate) fn list_other_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let own_shard = self.config.id.shard;
        self.config.network.shards().filter(move |shard| *shard != own_shard)
    }

    pub fn handle_completion(&mut self, completion: Completion, now: Micros) {
        match completion.0 {
            JobResult::Submissions(checked) => {
                self.admission.handle_job_result(checked, &mut self.outbox, now)
            }
            JobResult::Batch(prepared) => self.verification.handle_job_result(prepared, now),
            JobResult::Prefetch { generation, rows } => {
                self.prefetch_job_count -= 1;
                if generation == self.executor_generation && !self.sync.is_syncing() {
                    self.executor.insert_prefetched(rows);
                }
            }
            JobResult::Sync(completion) => {
                self.sync.handle_completion(completion, now);
                self.process_sync_outputs(now);
            }
        }
    }

    pub fn poll(&mut self, now: Micros) {
        self.last_polled_at = now;
        if self.outbox.release_durable(&mut *self.log) {
            // Effects leave only after the turn, so any further work in this one would lengthen the round.
            self.verification.poll(&mut self.outbox, now);
            self.has_more_work = true;
            return;
        }
        self.sync.poll(now);
        self.process_sync_outputs(now);
        let was_behind = self.is_behind;
        self.poll_consensus(now);
        let had_protocol_items = !self.protocol_queue.is_empty();
        let is_postponed = self.postpone_pipeline(now);
        if !is_postponed {
            self.verify_received_batches(now);
            self.execute_commits(now);
        }
        let was_execution_paused = self.certification.is_full();
        let has_certified = !is_postponed && self.certify_blocks(now);
        self.update_readiness();
        self.poll_stall(now);
        self.process_consensus_outputs(now);
        self.process_sync_outputs(now);
        self.inspect_decoded_batches();

        self.admission.poll(&mut self.outbox, now);
        if self.is_ready {
            self.outbound.poll(&self.executor, &mut self.outbox, now);
        }
        self.watches.sweep(now);
        self.serve_queries(now);
        self.outbox.release_durable(&mut *self.log);
        self.verification.poll(&mut self.outbox, now);
        let is_waiting = self.admission.count_pending() > 0 && self.is_ready;
        self.statistics.record_progress(has_certified, is_waiting, now);
        let has_new_payload =
            was_behind && !self.is_behind || !had_protocol_items && !self.protocol_queue.is_empty();
        let can_resume =
            if is_postponed { !self.outbox.has_held() } else { !self.received_batches.is_empty() };
        self.has_more_work = has_new_payload
            || can_resume
            || self.queries.has_ready()
            || was_execution_paused && has_certified;
    }

    fn update_readiness(&mut self) {
        let status = self.consensus.get_status();
        let has_executed_all =
            status.has_replayed && status.pending_commit_count == 0 && self.commit.is_none();
        self.can_report_height |= status.is_ready && has_executed_all;
        self.is_behind =
            status.pending_commit_count + self.certification.count_pending() > MAX_CERTIFICATION_LAG;
        self.consensus.set_execution_lag(self.is_behind);
        self.outbound.set_active_round(status.is_active.then_some(status.round));
        self.is_ready = self.can_report_height
            && status.is_ready
            && !self.sync.is_execution_blocked()
            && !self.sync.lacks_attested_copy();
    }

    /// Seeks a snapshot when execution has work but makes no progress, whatever the cause. Peers that have synced
    /// their own state lack older vertices, batches and certificates without having deleted them.
    fn poll_stall(&mut self, now: Micros) {
        let height = self.executor.get_height();
        let status = self.consensus.get_status();
        let has_work =
            status.pending_commit_count > 0 || status.lacks_commits || self.certification.is_full();
        let deadline = now.saturating_add(self.config.tuning.stall_timeout.max(1));
        self.stall = match self.stall {
            _ if !has_work => None,
            Some((stalled_height, due_at)) if stalled_height == height && now < due_at => self.stall,
            Some((stalled_height, _)) if stalled_height == height => {
                self.sync.start_state_sync(height, now);
                Some((height, deadline))
            }
            _ => Some((height, deadline)),
        };
    }

    fn get_tick_time(&self) -> Option<Micros> {
        let deadline_ms = self.tick_deadline_ms.filter(|_| self.is_ready)?;
        Some(deadline_ms.saturating_mul(1000).max(self.next_tick_at))
    }

    fn poll_consensus(&mut self, now: Micros) {
        if self.get_tick_time().is_some_and(|tick_at| tick_at <= now) {
            self.protocol_queue.push_tick();
            self.next_tick_at = now.saturating_add(self.commit_time.get_backup_delay().max(1));
        }
        let mut payload = Payload {
            admission: &mut self.admission,
            queue: &mut self.protocol_queue,
            inbound: &mut self.inbound,
            verification: &mut self.verification,
            executor: &self.executor,
            outbox: &mut self.outbox,
            allows_requests: !self.is_behind,
            now,
        };
        self.consensus.poll(&mut payload, &mut *self.log, now);
        while payload.admission.count_verified() >= STREAMED_BATCH_REQUESTS
            && self.consensus.can_stream_batch()
            && let Some(batch) = payload.take_request_batch()
        {
            self.consensus.stream_batch(batch, &mut *self.log);
        }
        self.process_consensus_outputs(now);
    }

    fn process_consensus_outputs(&mut self, now: Micros) {
        for output in self.consensus.take_outputs() {
            match output {
                mojave_consensus::Output::Send { to, message, after } => {
                    self.outbox.send_when_durable(to, PeerMessage::Consensus(message), after);
                }
                mojave_consensus::Output::BatchReceived { author, batch } => {
                    self.received_batches.push((author, batch))
                }
                mojave_consensus::Output::SnapshotNeeded => {
                    self.sync.start_state_sync(self.executor.get_height(), now)
                }
            }
        }
        self.outbox.release_durable(&mut *self.log);
    }

    fn process_sync_outputs(&mut self, now: Micros) {
        loop {
            let outputs = self.sync.take_outputs();
            if outputs.is_empty() {
                return;
            }
            for output in outputs {
                match output {
                    mojave_sync::Output::Send { to, message } => {
                        self.outbox.send(to, PeerMessage::Sync(message))
                    }
                    mojave_sync::Output::Run { queue, job } => {
                        let queue = match queue {
                            mojave_sync::JobQueue::Flush => JobQueue::Flush,
                            mojave_sync::JobQueue::Bulk => JobQueue::Bulk,
                        };
                        self.outbox.run(queue, || JobResult::Sync(job()));
                    }
                    mojave_sync::Output::Flushed { height } => self.executor.confirm_flush(height),
                    mojave_sync::Output::ReleaseLog { before } => {
                        self.consensus.release_log(before, &mut *self.log)
                    }
                    mojave_sync::Output::Attest(attestation) => {
                        self.protocol_queue.push_attestation(attestation)
                    }
                    mojave_sync::Output::StateReplaced => self.handle_state_replaced(now),
                }
            }
        }
    }

    /// Returns when to poll again if no event arrives. `None` means that the validator is idle.
    pub fn next_deadline(&self) -> Option<Micros> {
        let now = self.last_polled_at;
        [
            self.has_more_work.then_some(now),
            self.admission.next_deadline(),
            self.stall.map(|(_, due_at)| due_at),
            self.consensus.next_deadline(),
            self.verification.next_deadline(),
            self.postponed_until
                .or_else(|| self.execute_at.into_iter().chain(self.certification.next_deadline()).min()),
            // A bundle that is already due has been offered to consensus, which takes it with its next proposal.
            self.inbound.find_due_time().filter(|due_at| *due_at > now),
            self.outbound.next_deadline().filter(|_| self.is_ready),
            self.sync.next_deadline(),
            self.get_tick_time(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns how many snapshots from peers this process has installed.
    pub fn count_state_syncs(&self) -> u64 {
        self.executor_generation
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        self.outbox.take_effects()
    }
}
