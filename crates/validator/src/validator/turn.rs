//! The order of work in one turn of the event loop.

use std::time::Duration;

use mojave_execution::{ExecutionError, StoreReads};
use mojave_types::storage::allow_blocking_reads;
use mojave_types::{Micros, ValidatorId};

use super::Validator;
use super::offloaded_commits::DeferredInput;
use crate::cost::{self, Cost};
use crate::disk_reads::{FileResult, Reader};
use crate::effect::{HaltCause, JobQueue, JobResult};
use crate::message::PeerMessage;
use crate::payload::Payload;
use crate::peer_queue::MessageKind;
use crate::pipeline::Pipeline;

impl Validator {
    pub fn poll(&mut self, now: Micros) {
        self.last_polled_at = now;
        if self.pipeline.find_running_job().is_some() {
            return self.poll_without_executor(now);
        }
        if self.outbox.release_durable(&mut *self.log) {
            // Effects leave only after the turn, so any further work in this one would lengthen the round.
            self.sign_blocks();
            self.pipeline.verification.verdicts.poll(&mut self.outbox, now);
            self.has_more_work = true;
            return;
        }
        self.outbox.timers.clear();
        while let Some((class, message)) = self.peer_queue.pop_message(now) {
            self.serve_peer_message(class, message, now);
        }
        self.outbox.schedule_poll(self.peer_queue.get_turn_time());
        self.pipeline.write_signed_blocks();
        self.submit_durable_flushes(now);
        self.sync.poll(now);
        self.process_sync_outputs(now);
        self.poll_terms(now);
        let was_behind = self.readiness.is_behind;
        self.poll_consensus(now);
        let had_protocol_items = !self.mempool.protocol_queue.is_empty();
        let status = self.consensus.get_status();
        let is_postponed = self.pipeline.postpone(status.pending_commit_count, &self.outbox, now);
        // Little work fits into the log sync. Its signature or verdicts then share the write of the held message.
        let overlaps_sync = is_postponed && self.pipeline.has_small_blocks();
        if !is_postponed || overlaps_sync {
            self.pipeline.verification.prepare_received(status.eligible, &mut self.outbox, now);
            if overlaps_sync {
                self.pipeline.verification.verify_deferred(now);
            }
            allow_blocking_reads(|| self.execute_commits(now));
        }
        let was_execution_paused = self.pipeline.certification.is_full();
        let has_certified = !is_postponed && self.certify_blocks(now);
        let has_deferred_batches =
            !is_postponed && self.pipeline.verify_deferred_batches(status.has_waiting_proposals, now);
        self.update_readiness(now);
        self.repair_state(now);
        self.order_disk_maintenance();
        self.process_consensus_outputs(now);
        self.process_sync_outputs(now);
        self.inspect_decoded_batches();

        self.mempool.poll(
            self.readiness.is_ready && self.pipeline.is_in_term(),
            &self.consensus,
            &mut self.outbox,
            now,
        );
        if self.readiness.is_ready {
            let coin_secret = self.get_coin_secret().clone();
            self.mempool.push_due_shares(
                &coin_secret,
                self.pipeline.chain.get_height(),
                self.commit_time,
                &mut self.outbox,
                now,
            );
            self.relay.poll(self.pipeline.executor(), &mut self.outbox, now);
        }
        let has_resumed_clients = self.poll_volumes(now);
        self.serve_clients(now);
        self.poll_archive(now);
        self.start_disk_reads(now);
        self.pipeline.state.start_preloads(&self.sync, &mut self.outbox);
        self.outbox.release_durable(&mut *self.log);
        self.pipeline.verification.verdicts.poll(&mut self.outbox, now);
        let is_waiting = self.mempool.admission.count_pending() > 0 && self.readiness.is_ready;
        self.statistics.record_progress(has_certified, is_waiting, now);
        let has_new_payload = was_behind && !self.readiness.is_behind
            || !had_protocol_items && !self.mempool.protocol_queue.is_empty();
        let can_resume =
            if is_postponed { !self.outbox.has_held() } else { self.pipeline.verification.has_received() };
        self.has_more_work = has_new_payload
            || has_deferred_batches
            || has_certified && self.pipeline.speculation.is_rolling_back()
            || has_resumed_clients
            || can_resume
            || was_execution_paused && has_certified;
        self.offload_large_commit(now);
    }

    /// Returns when to poll again if no event arrives. `None` means that the validator is idle.
    pub fn next_deadline(&self) -> Option<Micros> {
        if self.pipeline.find_running_job().is_some() {
            return self.find_deadline_without_executor();
        }
        let now = self.last_polled_at;
        [
            self.has_more_work.then_some(now),
            self.consensus.next_deadline(),
            self.sync.next_deadline(),
            self.sealed.volumes.next_deadline(),
            self.pipeline.next_deadline(self.outbox.has_held()),
            self.relay.next_deadline(self.readiness.is_ready, now),
            self.outbox.timers.get_earliest().map(|deadline| deadline.max(now)),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    fn update_readiness(&mut self, now: Micros) {
        let status = self.consensus.get_status();
        let (version, supported) = (
            status.unsupported_version.unwrap_or(status.protocol_version),
            self.config.tuning.supported_protocol,
        );
        if version > supported {
            let error = ExecutionError::UnsupportedVersion { active: version, supported };
            self.outbox.halt(HaltCause::OutdatedRelease, error.to_string());
        }
        self.readiness.update(&status, self.consensus.get_clock_state(), &self.pipeline, &self.sync);
        self.readiness.is_ready &= !self.is_retired() && !self.pipeline.has_skipped_blocks();
        self.consensus.set_execution_lag(self.readiness.is_behind);
        self.relay.set_active_round(status.is_active.then_some(status.round));
        self.pipeline.observe_backlog(status.pending_commit_count, &mut self.outbox, now);
        if status.is_ready && !status.lacks_commits && status.pending_commit_count == 0 {
            self.sync.finish_catch_up(now);
            if !self.sync.is_syncing() {
                self.pipeline.certification.prefetcher.stop();
            }
        }
        if !self.is_retired()
            && self.stall_timer.poll(
                &status,
                &self.pipeline,
                Duration::from_micros(self.config.tuning.stall_timeout),
                &mut self.outbox,
                now,
            )
            || self.pipeline.executor().is_before_restore()
        {
            self.sync.start_state_sync(self.pipeline.get_decided_height(), now);
        }
    }

    /// Returns whether it handled deferred client messages, or has more to start.
    fn poll_volumes(&mut self, now: Micros) -> bool {
        let can_read_state = self.can_read_state();
        let Pipeline { state, chain, .. } = &mut self.pipeline;
        let status = self.consensus.get_status();
        let active_round = status.is_active.then_some(status.round);
        let has_queued = can_read_state
            && self.sealed.serve_queue(active_round, &mut state.executor, chain, &mut self.outbox, now);
        let flushed_height = self.sync.get_certificate().map(|certificate| certificate.header.height);
        self.sealed.volumes.poll(flushed_height.unwrap_or_default(), self.readiness.is_ready, now);
        self.sealed.process_outputs(&mut state.executor, &mut self.mempool, &mut self.outbox, now);
        let messages = self.sealed.take_resumed();
        let has_messages = !messages.is_empty();
        for (client, message) in messages {
            self.dispatch_client_message(client, message, StoreReads::default(), now);
        }
        has_messages || has_queued
    }

    fn poll_archive(&mut self, now: Micros) {
        self.clients.archive_queries.poll(&mut self.outbox, now);
        if let Some(confirmations) = &mut self.confirmations {
            confirmations.poll(
                &mut self.pipeline.chain,
                &self.pipeline.state.executor,
                &mut self.outbox,
                now,
            );
        }
        self.gap_search.poll(&mut self.pipeline.chain, self.readiness.is_ready, &mut self.outbox, now);
    }

    fn serve_clients(&mut self, now: Micros) {
        let (clients, mut context) = self.borrow_clients(now);
        for request in clients.poll(&mut context) {
            let mut status = self.get_status(now);
            // Clients of every release then advise against replacing another disk.
            status.missing_volume_count +=
                u64::from(self.lacks_unarchived_blocks()) + u64::from(self.has_damaged_checkpoint());
            request.reply(status, &mut self.outbox);
        }
    }

    pub(super) fn poll_consensus(&mut self, now: Micros) {
        if self.readiness.is_ready && self.pipeline.is_in_term() {
            self.mempool.push_due_tick(&self.consensus, self.commit_time, now);
        }
        let allows_requests = !self.readiness.is_behind && self.pipeline.is_in_term();
        let mut payload = Payload {
            mempool: &mut self.mempool,
            relay: &mut self.relay,
            verification: &mut self.pipeline.verification,
            executor: &self.pipeline.state.executor,
            outbox: &mut self.outbox,
            allows_requests,
            now,
        };
        self.consensus.poll(&mut payload, &mut *self.log, now);
        while self.consensus.can_stream_batch()
            && let Some(batch) = payload.take_streamed_batch()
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
                mojave_consensus::Output::SendFromLog {
                    to,
                    read_message,
                    after,
                    record_count,
                    size_bytes,
                } => {
                    let peer = ValidatorId { index: to, ..self.config.id };
                    let term_index = self.get_term().index;
                    let create_reply = move |message| FileResult::ConsensusReply(term_index, message, after);
                    self.outbox.disk_reads.push_file_read(
                        Reader::for_peer(peer, MessageKind::ConsensusRequest),
                        record_count as Cost * cost::FILE_READ + cost::estimate_bytes(size_bytes),
                        move || (read_message().map_or(FileResult::NotFound, create_reply), 0),
                        now,
                    );
                }
                mojave_consensus::Output::LoadBatch(job) => {
                    self.outbox.run(JobQueue::Archive, || JobResult::LoadedBatch(job()))
                }
                mojave_consensus::Output::BatchReceived { author, batch } => {
                    self.pipeline.verification.push_received(author, batch, now)
                }
                mojave_consensus::Output::SnapshotNeeded => {
                    self.sync.start_state_sync(self.pipeline.get_decided_height(), now)
                }
            }
        }
        self.outbox.release_durable(&mut *self.log);
    }

    pub(super) fn process_sync_outputs(&mut self, now: Micros) {
        loop {
            let outputs = self.sync.take_outputs();
            if outputs.is_empty() {
                return;
            }
            outputs.into_iter().for_each(|output| self.handle_sync_output(output, now));
        }
    }

    pub(super) fn handle_sync_output(&mut self, output: mojave_sync::Output, now: Micros) {
        if self.should_defer_sync_output(&output) {
            return self.defer_input(DeferredInput::SyncOutput(output), now);
        }
        match output {
            mojave_sync::Output::Send { to, message } => self.outbox.send(to, PeerMessage::Sync(message)),
            mojave_sync::Output::Run { queue, job } => {
                let queue = match queue {
                    mojave_sync::JobQueue::Flush => JobQueue::Flush,
                    mojave_sync::JobQueue::Bulk => JobQueue::Bulk,
                    mojave_sync::JobQueue::Scan => JobQueue::Archive,
                };
                self.outbox.run(queue, || JobResult::Sync(job()));
            }
            mojave_sync::Output::Flushed { height } => self.pipeline.state.executor.confirm_flush(height),
            mojave_sync::Output::ReleaseLog { before } => self.consensus.release_log(before, &mut *self.log),
            mojave_sync::Output::Attest(attestation) => {
                self.mempool.protocol_queue.push_attestation(attestation)
            }
            mojave_sync::Output::SnapshotChosen { position, height } => {
                self.pipeline.certification.prefetcher.start(height);
                allow_blocking_reads(|| self.handle_snapshot_chosen(height, position, now))
            }
            mojave_sync::Output::SnapshotStalled => self.resume_from_log(now),
            mojave_sync::Output::SnapshotUnavailable => {
                tracing::warn!("peers refuse the chosen snapshot and have no later one; abandoning it");
                self.return_to_executed_state(now)
            }
            mojave_sync::Output::StateReplaced => allow_blocking_reads(|| self.handle_state_replaced(now)),
        }
    }
}
