//! Serves snapshots to `mojave archive snapshot`, for an archive that lacks the blocks before them.

use mojave_types::archive::{ArchiveReply, SnapshotRequest};
use mojave_types::{ClientId, Micros, ServerMessage};

use super::Validator;
use crate::effect::{JobQueue, JobResult};

impl Validator {
    /// The caller must have checked that `client` is an archiver. A request that cannot be served now gets no reply.
    pub fn handle_snapshot_request(&mut self, client: ClientId, request: SnapshotRequest, now: Micros) {
        match request {
            SnapshotRequest::ListHeights { min_height } => {
                let heights = self.sync.list_snapshot_heights();
                // An idle shard takes its next snapshot only with further blocks.
                if self.readiness.admits_requests() && heights.last() < Some(&min_height) {
                    self.mempool.protocol_queue.push_tick();
                }
                self.outbox.reply(client, ServerMessage::Archive(ArchiveReply::SnapshotHeights(heights)));
            }
            SnapshotRequest::GetChunk { height, start_key } => {
                let Some(read_chunk) = self.sync.start_archiver_read(height, start_key.clone(), now) else {
                    return;
                };
                // The deletion of a checkpoint follows its reads on this queue.
                self.outbox.run(JobQueue::Bulk, move || JobResult::SnapshotChunk {
                    client,
                    reply: read_chunk()
                        .map(|chunk| Box::new(ArchiveReply::SnapshotChunk { height, start_key, chunk })),
                });
            }
        }
    }

    pub(super) fn send_snapshot_chunk(&mut self, client: ClientId, reply: Option<Box<ArchiveReply>>) {
        self.sync.finish_archiver_read();
        reply.into_iter().for_each(|reply| self.outbox.reply(client, ServerMessage::Archive(*reply)));
    }
}
