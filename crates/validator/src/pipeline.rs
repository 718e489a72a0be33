//! The path of a commit: verification, execution, certification, and publication to clients and other shards.

use std::collections::BTreeSet;

use mojave_consensus::Commit;
use mojave_crypto::{MerkleTree, hash_leaf};
use mojave_execution::{BlockInput, ExecutedBlock, Executor};
use mojave_types::{BucketId, Certificate, Item, Micros, MoveTask, ShardEvent, encode};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::certification::{Certification, PendingBlock, PendingSnapshot};
use crate::chain::{CertifiedTip, RecentBlock};
use crate::effect::JobResult;
use crate::prepared_batch::SharedItems;
use crate::{JobQueue, Validator};

/// One turn starts no further commit after this many items, so that a validator that catches up keeps voting.
const MAX_ITEMS_PER_TURN: usize = 4096;
/// Execution pauses while this many snapshots wait for the disk, since each holds its rows in memory.
const MAX_PENDING_FLUSHES: usize = 3;
const MAX_PREFETCH_JOBS: usize = 16;

impl Validator {
    /// Continues from the snapshot on which the executor was just opened.
    pub(crate) fn adopt_snapshot(&mut self, now: Micros) {
        let tip = self.sync.get_certificate().cloned().map(|certificate| {
            let channel_states = self.executor.get_channel_states();
            let leaves = channel_states.iter().map(|state| hash_leaf(&encode(state))).collect();
            CertifiedTip { certificate, channel_states, channel_tree: MerkleTree::new(leaves) }
        });
        self.chain.reset(tip);
        self.queries.set_certified_height(self.chain.get_height(), now);
        self.follow_execution(now);
    }

    /// Reopens the executor after a state sync has replaced the store.
    pub(crate) fn handle_state_replaced(&mut self, now: Micros) {
        let config = self.config.clone();
        self.executor = Executor::open(
            config.network.clone(),
            config.id.shard,
            self.store.clone(),
            config.tuning.cache.clone(),
        );
        self.executor_generation += 1;
        tracing::info!(height = %self.executor.get_height(), "installed a snapshot from peers");
        if let Some(position) = self.executor.get_position() {
            self.consensus.install_position(position, &mut *self.log, now);
        }
        if let Some(commit) = self.commit.take() {
            self.forget_batches(&commit);
        }
        self.admission.forget_proposals();
        self.certification =
            Certification::new(config, self.executor.get_height(), ChaCha20Rng::from_rng(&mut self.rng));
        self.adopt_snapshot(now);
    }

    /// Returns whether to leave the pipeline for a later turn. A proposal or vote that waits for its log sync would
    /// otherwise wait for that work too, and the whole committee with it. See `journal/consensus-latency.md`.
    pub(crate) fn postpone_pipeline(&mut self, now: Micros) -> bool {
        let backlog = self.consensus.get_status().pending_commit_count + usize::from(self.commit.is_some());
        let until = self.postponed_until.unwrap_or(now.saturating_add(self.config.tuning.max_pipeline_delay));
        self.postponed_until = (self.outbox.has_held() && backlog <= 1 && now < until).then_some(until);
        self.postponed_until.is_some()
    }

    pub(crate) fn verify_received_batches(&mut self, now: Micros) {
        for (author, batch) in self.received_batches.drain(..) {
            let eligible = self.consensus.get_status().eligible;
            self.verification.handle_batch(author, &batch, eligible, &mut self.outbox, now);
        }
    }

    /// Tells the relay which segments are proposed, and loads the accounts of large batches ahead of their commit.
    pub(crate) fn inspect_decoded_batches(&mut self) {
        for items in self.verification.take_decoded() {
            for item in items.iter() {
                if let Item::Bundle(bundle) = &item.item {
                    self.inbound.observe_proposal(bundle, &self.executor);
                }
            }
            if items.len() >= self.config.tuning.min_offloaded_item_count
                && self.prefetch_job_count < MAX_PREFETCH_JOBS
                && !self.sync.is_syncing()
            {
                let plan = self.executor.plan_prefetch(items.iter().map(|item| &item.item));
                if !plan.is_empty() {
                    self.prefetch_job_count += 1;
                    let generation = self.executor_generation;
                    self.outbox
                        .run(JobQueue::Compute, move || JobResult::Prefetch { generation, rows: plan.run() });
                }
            }
        }
    }

    /// Loads the buckets that move in, so that executing them reads nothing from the store.
    fn preload_moved_buckets(&mut self) {
        while self.prefetch_job_count < MAX_PREFETCH_JOBS / 2
            && !self.sync.is_syncing()
            && let Some(plan) = self.executor.plan_preload()
        {
            self.prefetch_job_count += 1;
            let generation = self.executor_generation;
            self.outbox.run(JobQueue::Bulk, move || JobResult::Prefetch { generation, rows: plan.run() });
        }
    }

    fn can_execute(&self) -> bool {
        !self.certification.is_full()
            && !self.sync.is_execution_blocked()
            && self.sync.count_pending_flushes() < MAX_PENDING_FLUSHES
    }

    fn pull_commit(&mut self, now: Micros) -> Option<Commit> {
        let commit = self.consensus.next_commit(&mut *self.log)?;
        for (_, batch) in commit.batches.iter().filter(|(author, _)| *author == self.config.id.index) {
            if let Some((proposed_at, origins)) = self.admission.record_commit(&batch.digest()) {
                self.commit_time.record(now.saturating_sub(proposed_at));
                origins.iter().for_each(|origin| {
                    self.statistics.record_commit_latency(now.saturating_sub(origin.arrived_at))
                });
            }
        }
        self.inbound.set_commit_time(self.commit_time);
        self.outbound.set_commit_time(self.commit_time);
        Some(commit)
    }

    fn forget_batches(&mut self, commit: &Commit) {
        for (author, batch) in &commit.batches {
            self.verification.remove(*author, &batch.digest());
        }
    }

    pub(crate) fn execute_commits(&mut self, now: Micros) {
        self.execute_at = None;
        let mut item_count = 0;
        while self.can_execute()
            && let Some(commit) = self.commit.take().or_else(|| self.pull_commit(now))
        {
            if item_count >= MAX_ITEMS_PER_TURN {
                (self.commit, self.execute_at) = (Some(commit), Some(now));
                return;
            }
            let batches = match self.verification.get_valid_items(&commit.batches, &mut self.outbox, now) {
                Ok(batches) => batches,
                Err(retry_at) => {
                    (self.commit, self.execute_at) = (Some(commit), retry_at);
                    return;
                }
            };
            item_count += batches.iter().map(|items| items.len() + 32).sum::<usize>();
            self.execute_commit(&commit, &batches, now);
            self.forget_batches(&commit);
        }
    }

    fn execute_commit(&mut self, commit: &Commit, batches: &[SharedItems], now: Micros) {
        let mut items = Vec::with_capacity(batches.iter().map(|items| items.len()).sum());
        for ((author, _), batch) in commit.batches.iter().zip(batches) {
            for item in batch.iter() {
                if let Item::Bundle(bundle) = &item.item {
                    self.outbound.observe_bundle(bundle);
                }
                items.push((*author, item));
            }
        }
        let Commit { timestamp_ms, eligible, durable_after, replay_from, .. } = *commit;
        let execution = self.executor.execute(BlockInput {
            timestamp_ms,
            eligible,
            position: &commit.position,
            items: &items,
        });
        self.follow_execution(now);
        self.preload_moved_buckets();

        let mut snapshot = execution.snapshot.map(|changes| {
            let pinned_heights = self.executor.list_move_tasks(self.config.id.index).into_iter().filter_map(
                |task| match task {
                    MoveTask::Export { height, .. } => Some(height),
                    MoveTask::Stage { .. } => None,
                },
            );
            PendingSnapshot { changes, replay_from, pinned_heights: pinned_heights.collect() }
        });
        for block in execution.blocks {
            let height = block.header.height;
            self.statistics.executed_entry_count += block.entries.len() as u64;
            let snapshot = snapshot.take_if(|snapshot| snapshot.changes.height == height);
            self.certification.push_block(PendingBlock { block, snapshot, durable_after }, now);
            // A block that is replayed after a restart was certified before it.
            if !self.is_ready
                && let Some(certificate) = self.chain.read_certificate(height)
            {
                self.certification.apply_certificate(certificate, &mut self.outbox, now);
            }
        }
    }

    /// Brings the relay and the bulk work in line with the executed state.
    fn follow_execution(&mut self, now: Micros) {
        let eligible = self.executor.get_header().eligible;
        for peer in self.list_other_shards() {
            let progress = self.executor.get_channel_progress(peer);
            self.inbound.prune(peer, &progress);
            self.outbound.update_progress(peer, &progress, eligible, &mut self.outbox, now);
        }
        self.tick_deadline_ms = self.executor.get_tick_deadline_ms();
        let tasks = self.executor.list_move_tasks(self.config.id.index);
        self.sync.set_move_tasks(self.executor.get_height(), tasks, now);
    }

    /// Returns whether a block was certified.
    pub(crate) fn certify_blocks(&mut self, now: Micros) -> bool {
        if let Some(position) = self.certification.get_required_durable_end() {
            self.outbox.require_durable(position, &mut *self.log);
        }
        self.certification.poll(self.log.get_durable_end(), &mut self.outbox, now);
        let certified = self.certification.take_certified();
        let has_certified = !certified.is_empty();
        for (certificate, pending) in certified {
            self.publish_block(certificate, pending, now);
        }
        if has_certified {
            self.queries.set_certified_height(self.chain.get_height(), now);
        }
        has_certified
    }

    fn publish_block(&mut self, certificate: Certificate, pending: PendingBlock, now: Micros) {
        let ExecutedBlock {
            entries, entry_tree, events, channel_states, channel_tree, sent, refusals, ..
        } = pending.block;
        let tip = CertifiedTip { certificate: certificate.clone(), channel_states, channel_tree };
        if self.is_ready && !self.sync.is_replacing_store() {
            for (peer, run) in &sent {
                self.outbound.push_segments(
                    &tip,
                    *peer,
                    run.first_sequence,
                    &mut self.executor,
                    &mut self.outbox,
                );
            }
        }
        let block = RecentBlock { certificate: certificate.clone(), entries, entry_tree };
        self.watches.notify(&block, &mut self.outbox);
        for refused in refusals {
            self.watches.refuse(refused, &mut self.outbox);
        }
        self.chain.append(tip, block, &events);
        self.restart_moved_watches(&events);

        if let Some(PendingSnapshot { changes, replay_from, pinned_heights }) = pending.snapshot {
            let oldest_time_ms =
                certificate.header.ledger_time_ms.saturating_sub(self.config.tuning.archive_retention_ms);
            let sync_archive = self.chain.archive.prepare_sync(oldest_time_ms);
            self.sync.flush(changes, certificate, replay_from, &pinned_heights, sync_archive, now);
        }
    }

    /// Redirects the watches on buckets that have left, and looks up those on buckets that have arrived.
    fn restart_moved_watches(&mut self, events: &[ShardEvent]) {
        let mut buckets: BTreeSet<BucketId> = BTreeSet::new();
        for event in events {
            match event {
                ShardEvent::EpochStarted { moves } => {
                    let routes = moves.iter().map(|(_, route)| route);
                    buckets.extend(
                        routes.filter(|route| route.source == self.config.id.shard).map(|route| route.bucket),
                    );
                }
                ShardEvent::BucketActivated { bucket, .. } => buckets.extend([*bucket]),
                _ => {}
            }
        }
        if !buckets.is_empty() {
            for (key, watch) in self.watches.take_buckets(|bucket| buckets.contains(&bucket)) {
                self.start_watch(key, watch);
            }
        }
    }
}
