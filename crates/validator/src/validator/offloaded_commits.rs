//! What the protocol thread does while a job executes a large commit: it votes, proposes, verifies and transfers buckets,
//! and defers the inputs that need the executor. See `journal/decisions/execution-thread.md`.

use mojave_types::storage::allow_blocking_reads;
use mojave_types::{ClientId, ClientMessage, Micros, ValidatorId};

use super::Validator;
use crate::effect::{Completion, JobResult};
use crate::message::PeerMessage;

/// Above this, the protocol thread waits for the job, and so reads no sockets.
const MAX_DEFERRED_BYTES: usize = 32 << 20;

pub(super) enum DeferredInput {
    Peer(ValidatorId, Box<PeerMessage>),
    Client(ClientId, ClientMessage),
    ClientClosed(ClientId),
    Completion(Box<Completion>),
    SyncOutput(mojave_sync::Output),
}

#[derive(Default)]
pub(super) struct DeferredInputs {
    inputs: Vec<DeferredInput>,
    size_bytes: usize,
}

impl Validator {
    /// Returns whether a job executes a commit. [`Self::get_status`] would wait for that, and no vote would leave meanwhile.
    pub fn is_executing_commit(&self) -> bool {
        self.pipeline.find_running_job().is_some()
    }

    /// A saturated validator nearly always executes, so the moves that relieve it must not wait for the executor. Only a
    /// state sync does, since it replaces the store that the job reads. None ends during a job.
    fn can_sync_without_executor(&self) -> bool {
        !self.sync.is_syncing()
    }

    /// Returns whether `message` must wait for the running job. A round, the next commit and a move never do.
    pub(super) fn should_defer_message(&self, message: &PeerMessage) -> bool {
        self.pipeline.find_running_job().is_some()
            && !match message {
                PeerMessage::Sync(message) => {
                    message.is_transfer_traffic() && self.can_sync_without_executor()
                }
                _ => matches!(message, PeerMessage::Consensus(_) | PeerMessage::BatchesVerified(_)),
            }
    }

    /// Like [`Self::should_defer_message`], for the result of a job.
    pub(super) fn should_defer_result(&self, result: &JobResult) -> bool {
        self.pipeline.find_running_job().is_some()
            && !match result {
                JobResult::Sync(_) => self.can_sync_without_executor(),
                _ => matches!(
                    result,
                    JobResult::Executed(_)
                        | JobResult::Submissions(..)
                        | JobResult::Batch { .. }
                        | JobResult::LoadedBatch(_)
                ),
            }
    }

    /// Like [`Self::should_defer_message`], for an output of the sync service.
    pub(super) fn should_defer_sync_output(&self, output: &mojave_sync::Output) -> bool {
        use mojave_sync::Output::{Attest, Run, Send};
        self.pipeline.find_running_job().is_some() && !matches!(output, Send { .. } | Run { .. } | Attest(_))
    }

    /// Keeps `input` until the running commit has ended.
    pub(super) fn defer_input(&mut self, input: DeferredInput, now: Micros) {
        let encoded_bytes = match &input {
            DeferredInput::Peer(_, message) => borsh::object_length(message),
            DeferredInput::Client(_, message) => borsh::object_length(message),
            DeferredInput::ClientClosed(_) | DeferredInput::Completion(_) | DeferredInput::SyncOutput(_) => {
                Ok(0)
            }
        };
        self.deferred.size_bytes += size_of::<DeferredInput>() + encoded_bytes.unwrap_or(0);
        self.deferred.inputs.push(input);
        if self.deferred.size_bytes > MAX_DEFERRED_BYTES {
            self.finish_offloaded_commit(now);
        }
    }

    /// Starts the job for the large commit that this turn has left. It comes last, since the rest needs the executor.
    pub(super) fn offload_large_commit(&mut self, now: Micros) {
        if self.pipeline.allow_offloading() {
            allow_blocking_reads(|| self.execute_commits(now));
            self.pipeline.forbid_offloading();
        }
    }

    /// Waits for the job unless it has ended, and then handles the deferred inputs in their order.
    pub(super) fn finish_offloaded_commit(&mut self, now: Micros) {
        let Some(batches) = allow_blocking_reads(|| self.pipeline.finish_job(&mut self.outbox, now)) else {
            return;
        };
        self.relay.observe_executed(batches.iter().flat_map(|items| items.iter()), self.pipeline.executor());
        allow_blocking_reads(|| self.follow_execution(now));
        let mut inputs = std::mem::take(&mut self.deferred).inputs;
        for input in inputs.drain(..) {
            match input {
                DeferredInput::Peer(from, message) => self.handle_peer_message(from, *message, now),
                DeferredInput::Client(client, message) => self.handle_client_message(client, message, now),
                DeferredInput::ClientClosed(client) => self.handle_client_closed(client),
                DeferredInput::Completion(completion) => self.handle_completion(*completion, now),
                DeferredInput::SyncOutput(output) => self.handle_sync_output(output, now),
            }
        }
        self.deferred.inputs = inputs;
        self.has_more_work = true;
    }

    /// The turn while the job runs. Its end causes a whole turn, which renews the timers of the other components.
    pub(super) fn poll_without_executor(&mut self, now: Micros) {
        self.outbox.timers.clear();
        if self.can_sync_without_executor() {
            self.sync.poll(now);
            self.process_sync_outputs(now);
        }
        self.poll_consensus(now);
        let status = self.consensus.get_status();
        self.pipeline.verification.prepare_received(status.eligible, &mut self.outbox, now);
        let has_deferred_batches = self.pipeline.verify_deferred_batches(status.has_waiting_proposals, now);
        self.mempool.admission.poll(&mut self.outbox, now);
        self.pipeline.verification.verdicts.poll(&mut self.outbox, now);
        self.has_more_work = has_deferred_batches || self.pipeline.verification.has_received();
    }

    pub(super) fn find_deadline_without_executor(&self) -> Option<Micros> {
        let (verification, now) = (&self.pipeline.verification, self.last_polled_at);
        let deadlines = [
            self.has_more_work.then_some(now),
            self.consensus.next_deadline(),
            self.sync.next_deadline().filter(|_| self.can_sync_without_executor()),
            verification.get_deferred_deadline(),
            verification.verdicts.next_deadline().filter(|_| !self.outbox.has_held()),
            self.outbox.timers.get_earliest().map(|deadline| deadline.max(now)),
        ];
        deadlines.into_iter().flatten().min()
    }
}
