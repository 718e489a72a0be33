//! Serves commits, checkpoints, staged buckets and exports to the archiver.

use mojave_types::archive::ArchiveReply;
use mojave_types::inputs::{InputReply, InputRequest};
use mojave_types::{Attestation, ClientId, Height, Micros, ServerMessage};

use super::Validator;
use crate::effect::{JobQueue, JobResult};

/// The jobs of all archivers together. A further request is answered with `InputReply::Unavailable`.
const MAX_JOB_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct InputServer {
    job_count: usize,
    /// The height of the certified checkpoint at the last `Attestation::CheckpointNeeded`, and its `above`.
    last_order: Option<(Height, Height)>,
}

impl Validator {
    /// The caller must have checked that `client` is an archiver. Each request gets one reply.
    pub fn handle_input_request(&mut self, client: ClientId, request: InputRequest, now: Micros) {
        let can_start_job = self.input_server.job_count < MAX_JOB_COUNT;
        let reply = match request {
            InputRequest::GetCommits { height, needs_contents } => {
                let index = &self.pipeline.commit_index;
                let digests = index.list_digests(height);
                if needs_contents && can_start_job && !digests.is_empty() {
                    let read_contents = index.prepare_read(height, |digest| {
                        let mut instances =
                            [&self.consensus].into_iter().chain(&self.terms.previous_consensus);
                        instances.find_map(|consensus| consensus.prepare_batch_read(digest, &*self.log))
                    });
                    let job = move || Some(InputReply::Commits { digests, contents: read_contents() });
                    return self.start_input_job(JobQueue::Archive, (client, request), job);
                }
                Some(InputReply::Commits { digests, contents: Vec::new() })
            }
            InputRequest::GetCheckpoint { above } => {
                above.into_iter().for_each(|above| self.order_checkpoint(above));
                self.sync.get_checkpoint().map(|checkpoint| InputReply::Checkpoint(checkpoint.into()))
            }
            InputRequest::GetPage { root, index } => {
                self.sync.get_manifest_page(root, index as usize, now).map(InputReply::Page)
            }
            InputRequest::GetChunk { root, index } => {
                if can_start_job
                    && let Some(read_chunk) = self.sync.start_chunk_read(root, index as usize, now)
                {
                    let job = move || read_chunk().map(InputReply::Chunk);
                    return self.start_input_job(JobQueue::Bulk, (client, request), job);
                }
                None
            }
            InputRequest::ListExports => Some(InputReply::Exports(self.sync.list_large_exports())),
            InputRequest::GetExportEntries { id, first_index } => {
                Some(InputReply::ExportEntries(self.sync.list_export_entries(id, first_index as usize)))
            }
            InputRequest::GetExportChunk { id, index } => {
                if can_start_job && let Some(read_chunk) = self.sync.start_export_read(id, index as usize) {
                    let job = move || read_chunk().map(InputReply::Chunk);
                    return self.start_input_job(JobQueue::Bulk, (client, request), job);
                }
                None
            }
        };
        self.send_input_reply(client, request, reply);
    }

    /// Orders a checkpoint unless one above `above` is certified or under way, or this validator has asked for it already.
    fn order_checkpoint(&mut self, above: Height) {
        let executor = self.pipeline.executor();
        let status = executor.get_checkpoint_status(self.config.id.index);
        let order = (status.certified_height.unwrap_or_default(), above);
        if self.readiness.admits_requests()
            && status.pending_height.is_none()
            && status.certified_height.is_some_and(|height| height <= above)
            && self.input_server.last_order.replace(order) != Some(order)
        {
            self.mempool.protocol_queue.push_attestation(Attestation::CheckpointNeeded { above });
            self.has_more_work = true;
        }
    }

    fn start_input_job(
        &mut self,
        queue: JobQueue,
        (client, request): (ClientId, InputRequest),
        job: impl FnOnce() -> Option<InputReply> + Send + 'static,
    ) {
        self.input_server.job_count += 1;
        self.outbox.run(queue, move || JobResult::Input { client, request, reply: job() });
    }

    pub(super) fn finish_input_job(
        &mut self,
        client: ClientId,
        request: InputRequest,
        reply: Option<InputReply>,
    ) {
        self.input_server.job_count -= 1;
        self.send_input_reply(client, request, reply);
    }

    fn send_input_reply(&mut self, client: ClientId, request: InputRequest, reply: Option<InputReply>) {
        let reply = ArchiveReply::Input(request, reply.unwrap_or(InputReply::Unavailable));
        self.outbox.reply(client, ServerMessage::Archive(reply));
    }
}
