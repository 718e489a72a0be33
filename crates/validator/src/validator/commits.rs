//! Feeds commits to the pipeline, and tells the other components what it has decoded, executed and certified.

use mojave_consensus::Commit;
use mojave_execution::ExecutedBlock;
use mojave_sync::FlushRequest;
use mojave_types::storage::{Log, allow_blocking_reads};
use mojave_types::{Certificate, Micros, ShardEvent};

use super::Validator;
use crate::chain::{CertifiedTip, RecentBlock};
use crate::effect::HaltCause;
use crate::message::BlockSignature;
use crate::outbox::Outbox;
use crate::pipeline::{PendingBlock, PendingSnapshot, Pipeline};

impl Validator {
    /// Continues from the snapshot on which the executor was just opened.
    pub(super) fn adopt_snapshot(&mut self, now: Micros) {
        self.pipeline.commit_index.adopt_snapshot(&self.pipeline.state.executor);
        let channel_states = self.pipeline.executor().get_channel_states();
        let certificate = self.sync.get_certificate().cloned();
        self.pipeline
            .chain
            .reset(certificate.map(|certificate| CertifiedTip::new(certificate, channel_states)));
        self.clients.set_certified_height(self.pipeline.chain.get_height(), now);
        self.follow_execution(now);
    }

    /// Reopens the executor after a state sync has replaced the store.
    pub(super) fn handle_state_replaced(&mut self, now: Micros) {
        self.pipeline.reopen(now);
        self.statistics.state_sync_count += 1;
        let executor = self.pipeline.executor();
        tracing::info!(height = executor.get_height().0, "installed a snapshot from peers");
        self.mempool.admission.forget_proposals();
        self.adopt_snapshot(now);
    }

    /// Abandons the chosen snapshot if the log continues from the executed state.
    pub(super) fn resume_from_log(&mut self, now: Micros) {
        if self.pipeline.is_in_term() && self.consensus.rewind_position(self.pipeline.get_position()) {
            tracing::info!("peers refuse the chosen snapshot; executing the log instead");
            self.abandon_snapshot(now);
        }
    }

    /// Abandons the chosen snapshot, and sets consensus to where a restart would. It then fetches the peers' log, or asks
    /// for another snapshot.
    pub(super) fn return_to_executed_state(&mut self, now: Micros) {
        let Self { pipeline, consensus, log, .. } = self;
        // The position of a refuted executor was never decided. Its rollback sets another.
        let is_refuted = pipeline.speculation.is_rolling_back() && !pipeline.speculation.is_replaying();
        if pipeline.is_in_term() && !is_refuted || pipeline.has_skipped_blocks() {
            let position = pipeline.get_position().filter(|_| pipeline.is_in_term());
            allow_blocking_reads(|| consensus.set_position(position, &mut **log, now));
        }
        self.abandon_snapshot(now);
    }

    /// Consensus must continue from the executed state.
    fn abandon_snapshot(&mut self, now: Micros) {
        self.sync.abandon_snapshot();
        self.pipeline.discard_commit(now);
        self.pipeline.certification.prefetcher.stop();
        self.follow_execution(now);
    }

    /// Tells the relay which segments are proposed, and loads the accounts of large batches ahead of their commit.
    pub(super) fn inspect_decoded_batches(&mut self) {
        for items in self.pipeline.verification.take_decoded() {
            self.relay.observe_proposed(items.iter(), self.pipeline.executor());
            // While it catches up, a batch is decoded either at its commit or long before.
            if self.readiness.is_ready {
                self.pipeline.state.prefetch_accounts(items.iter(), &self.sync, &mut self.outbox);
            }
        }
    }

    /// Passes the next commit of consensus to the pipeline. Returns false if there is none.
    fn pull_commit(&mut self, now: Micros) -> bool {
        let Some(commit) = self.consensus.next_commit(&mut *self.log) else { return false };
        for (_, batch) in commit.batches.iter().filter(|(author, _)| *author == self.config.id.index) {
            if let Some((proposed_at, origins)) = self.mempool.admission.commit_batch(&batch.digest(), now) {
                self.commit_time.record(now.saturating_sub(proposed_at));
                for origin in origins {
                    self.statistics.record_commit_latency(now.saturating_sub(origin.arrived_at));
                }
            }
        }
        self.relay.set_commit_time(self.commit_time);
        self.pipeline.verification.commit_time = self.commit_time;
        self.terms.observe_commit(commit.round);
        self.pipeline.push_commit(commit);
        true
    }

    pub(super) fn execute_commits(&mut self, now: Micros) {
        self.pipeline.start_turn();
        let is_replaying = !self.readiness.is_ready;
        let is_stalled = self.certification_stall.is_stalled_at(self.pipeline.chain.get_height());
        self.roll_back_if_refuted(now);
        while self.pipeline.can_execute(&self.sync, is_stalled)
            && (self.pipeline.has_commit() || self.pull_commit(now))
            && let Some(batches) = self.pipeline.execute_commit(is_replaying, &mut self.outbox, now)
        {
            self.relay
                .observe_executed(batches.iter().flat_map(|items| items.iter()), self.pipeline.executor());
            self.follow_execution(now);
        }
        if self.pipeline.can_execute(&self.sync, is_stalled)
            && !self.pipeline.has_commit()
            && let Some((commit, is_signable)) = self.peek_next_commit(is_replaying)
            && let Some(batches) =
                self.pipeline.execute_tentative_commit(commit, is_signable, &mut self.outbox, now)
        {
            self.relay
                .observe_executed(batches.iter().flat_map(|items| items.iter()), self.pipeline.executor());
        }
        self.roll_back_if_refuted(now);
    }

    /// Returns the commit to execute before its decision, and whether this validator may sign its blocks.
    fn peek_next_commit(&mut self, is_replaying: bool) -> Option<(Commit, bool)> {
        let speculation = &self.pipeline.speculation;
        if !is_replaying
            && speculation.can_start()
            && let Some(commit) = self.consensus.peek_tentative_commit(&mut *self.log)
        {
            return Some((commit, true));
        }
        let is_needed = self.certification_stall.is_stalled_at(self.pipeline.chain.get_height())
            && speculation.find_decided_height().is_none();
        is_needed.then(|| self.consensus.peek_undecided_commit(&mut *self.log))?.map(|commit| (commit, false))
    }

    fn roll_back_if_refuted(&mut self, now: Micros) {
        let Self { pipeline, consensus, log, .. } = self;
        if pipeline.has_skipped_blocks() {
            return;
        }
        // A round in which the leaders with payload were skipped yields no commit to compare with.
        if !pipeline.has_commit()
            && !self.sync.is_execution_blocked()
            && pipeline
                .speculation
                .get_tentative()
                .is_some_and(|own| consensus.has_consumed_round(own.commit.round))
        {
            pipeline.speculation.resolve(None);
        }
        let is_stalled = self.certification_stall.is_stalled_at(pipeline.chain.get_height());
        if pipeline.speculation.is_rolling_back() {
            self.sync.expedite_flushes();
        }
        if pipeline.start_rollback(&self.sync, is_stalled, &mut self.outbox, now) {
            let position = pipeline.get_position();
            if !consensus.rewind_position(position) {
                // An abandoned snapshot has restarted the log. Peers have the missing part, or a later checkpoint.
                tracing::warn!(
                    "the log lacks the commits after the newest snapshot; fetching them for a rollback"
                );
                allow_blocking_reads(|| consensus.set_position(position, &mut **log, now));
            }
        }
    }

    /// Brings consensus, the relay, the mempool and the bulk work in line with the executed state.
    pub(super) fn follow_execution(&mut self, now: Micros) {
        if self.pipeline.speculation.find_decided_height().is_some() {
            return;
        }
        let executor = &self.pipeline.state.executor;
        if let Some(error) = executor.get_error() {
            return self.outbox.halt(HaltCause::OutdatedRelease, error.to_string());
        }
        if self.system_config.0 != executor.get_header().epoch {
            self.system_config = (executor.get_header().epoch, executor.get_system_config().clone());
            self.config.network.observe_governance(executor.get_governance());
        }
        if executor.get_governance().count_shard_changes()
            > self.config.network.governance.count_shard_changes()
        {
            let network = std::sync::Arc::new(
                self.config.network.with_governance((**executor.get_governance()).clone()),
            );
            self.config =
                std::sync::Arc::new(crate::Config { network, ..crate::Config::clone(&self.config) });
            // Their genesis.json may lack the handovers that were announced before they existed.
            let added_peers = self
                .config
                .network
                .live_validators()
                .filter(|peer| self.config.network.is_added_shard(peer.shard));
            added_peers
                .filter(|peer| peer.shard != self.config.id.shard)
                .for_each(|peer| self.terms.gossip.start_exchange(peer, now));
            self.relay.restart(self.config.clone());
            self.relay.set_commit_time(self.commit_time);
        }
        self.relay.follow_execution(executor, &mut self.outbox, now);
        self.mempool.follow_execution(executor, now);
        let sealed = executor.borrow_sealed();
        self.sealed.volumes.set_tasks(sealed.get_pending_seal(), sealed.get_volumes());
        self.sealed.volumes.is_seal_urgent = sealed.has_unsealed_residue();
        self.consensus.set_protocol_version(executor.get_system_config().protocol_version);
        let tasks = executor.list_move_tasks(self.config.id.index);
        let prepare_phase = &mut self.pipeline.certification.prepare_phase;
        prepare_phase.is_obsolete = self.sync.has_durable_checkpoint();
        prepare_phase.follow_execution(executor, &tasks);
        self.sync.set_checkpoint_status(executor.get_checkpoint_status(self.config.id.index), now);
        self.sync.set_move_tasks(executor.get_height(), tasks, now);
    }

    /// Sends the signatures that the durable log permits to the committee, to other shards and to clients.
    pub(super) fn sign_blocks(&mut self) {
        // While it catches up, `poll` prefers the certificates of peers to signing.
        if self.readiness.is_ready && !self.sync.is_replacing_store() {
            let Self { pipeline: Pipeline { state, certification, speculation, .. }, relay, clients, .. } =
                self;
            let mut push = |block: &ExecutedBlock, signed: BlockSignature, outbox: &mut Outbox| {
                relay.push_signed_block(block, signed, &mut state.executor, outbox);
                clients.notify_watchers_tentatively(block, signed.signature, outbox);
            };
            certification.prepare_blocks(&mut *self.log, &mut self.outbox);
            let durable_end = self.log.get_durable_end();
            while let Some((pending, signed)) = certification.sign_next_block(durable_end, &mut self.outbox) {
                if !std::mem::replace(&mut pending.is_pushed, true) {
                    push(&pending.block, signed, &mut self.outbox);
                }
            }
            speculation.sign_blocks(
                &self.config,
                &certification.prepare_phase,
                &mut *self.log,
                &mut self.outbox,
                push,
            );
        }
    }

    /// Returns whether a block was certified.
    pub(super) fn certify_blocks(&mut self, now: Micros) -> bool {
        if self.pipeline.speculation.is_replaying() {
            return false;
        }
        self.sign_blocks();
        let certified = self.pipeline.certification.poll(&mut *self.log, &mut self.outbox, now);
        if certified.is_empty() {
            return false;
        }
        for (certificate, pending) in certified {
            self.publish_block(certificate, pending, now);
        }
        self.clients.set_certified_height(self.pipeline.chain.get_height(), now);
        true
    }

    /// Shows a certified block to other shards and to clients, archives it, and flushes its snapshot.
    fn publish_block(&mut self, certificate: Certificate, pending: PendingBlock, now: Micros) {
        self.observe_handover(&certificate, &pending.block.events, now);
        if self.readiness.is_ready && !self.sync.is_replacing_store() {
            let (block, executor) = ((&pending.block, &certificate), &mut self.pipeline.state.executor);
            self.relay.push_certified_block(block, pending.is_pushed, executor, &mut self.outbox);
        }
        let ExecutedBlock {
            entries, entry_tree, events, channel_states, channel_tree, refusals, sent, ..
        } = pending.block;
        let has_other_event = events.iter().any(|event| !matches!(event, ShardEvent::CheckpointCertified(_)));
        if has_other_event || !entries.is_empty() || !sent.is_empty() {
            self.sync.observe_activity();
        }
        let tip = CertifiedTip { certificate: certificate.clone(), channel_states, channel_tree };
        let block = RecentBlock { certificate: certificate.clone(), entries, entry_tree };
        self.mempool.admission.windows.record_block(block.entries.len());
        self.clients.notify_watchers(&block, refusals, &mut self.mempool, &mut self.outbox);
        self.pipeline.commit_index.observe_certificate(&certificate);
        self.pipeline.chain.append(tip, block, &events);
        self.sealed
            .replays
            .index_newest_block(&self.pipeline.chain, &self.pipeline.executor().borrow_sealed());
        let (clients, mut context) = self.borrow_clients(now);
        clients.restart_moved_watches(&events, &mut context);

        self.sync.observe_certified_block(&certificate, &events, now);
        if let Some(PendingSnapshot { changes, position, replay_from, pinned_heights }) = pending.snapshot {
            let retention_ms = self.config.tuning.archive_retention_ms;
            let (blocks, time_ms) = (&mut self.pipeline.chain.blocks, certificate.header.ledger_time_ms);
            // It reads at most one block per snapshot.
            let before_flush = allow_blocking_reads(|| {
                blocks.prepare_flush(time_ms, retention_ms, self.sync.find_replay_time_ms(), now)
            });
            let request =
                FlushRequest { changes, certificate, position, replay_from, pinned_heights, before_flush };
            self.pipeline.waiting_flushes.push_back((pending.durable_after, request));
            self.submit_durable_flushes(now);
        }
    }

    /// Flushes the snapshots whose commits are durable. A restart on a snapshot that is ahead of the log would skip the
    /// commits between them, and the log would no longer continue the checkpoint.
    pub(super) fn submit_durable_flushes(&mut self, now: Micros) {
        let durable_end = self.log.get_durable_end();
        let waiting_flushes = &mut self.pipeline.waiting_flushes;
        while let Some((_, request)) = waiting_flushes.pop_front_if(|(after, _)| *after <= durable_end) {
            self.sync.flush(request, now);
        }
        if let Some((after, _)) = waiting_flushes.back() {
            self.outbox.require_durable(*after, &mut *self.log);
        }
    }
}
