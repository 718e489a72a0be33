//! The queries that need the archive, a stored block or a volume's file. They run on job threads.

use mojave_crypto::Digest;
use mojave_types::archive::{ArchiveReader, ArchiveReply, Backlog, SharedArchive};
use mojave_types::volume::VolumeKey;
use mojave_types::{ClientId, Height, Micros, ServerMessage, ShardId};

use super::client_query::ClientClass;
use super::context::ClientContext;
use super::job_pool::JobPool;
use super::queries::{TARGET_BLOCKS_REPLY_BYTES, collect_page};
use crate::cost::{self, Cost};
use crate::disk_reads::{FileResult, Reader};
use crate::effect::{JobQueue, JobResult};
use crate::outbox::Outbox;

const MAX_PAGES_PER_REPLY: usize = 4;
/// What a read of blocks or of pages is charged before it starts. It may have to scan a segment of the block archive.
const HISTORY_READ_COST: Cost = 1_200_000;
const ALL_HISTORY: Reader = Reader::History(ClientClass::All);

pub(crate) enum ArchiveQuery {
    /// A `ClientMessage::GetBlocks` for a block that this validator lacks.
    Blocks { id: u64, first_height: Height, next_local_height: Option<Height> },
    HeaderPath {
        id: u64,
        /// A retired shard, or `None` for this validator's own.
        shard: Option<ShardId>,
        height: Height,
    },
}

pub(crate) struct ArchiveQueries {
    pub archive: Option<SharedArchive>,
    shard: ShardId,
    /// A pool of their own, because object storage may hang.
    archive_reads: JobPool<ArchiveQuery>,
}

/// Returns `None` after an error, which must not look like a gap that the client may skip.
fn read_archived_blocks(
    archive: &dyn ArchiveReader,
    shard: ShardId,
    id: u64,
    first_height: Height,
    next_local_height: Option<Height>,
) -> Option<ServerMessage> {
    if let Some(confirmed) = archive.read_blocks_from_any_store(shard, first_height).ok()? {
        return Some(ServerMessage::Blocks { id, blocks: confirmed.blocks });
    }
    let next_height = archive.find_next_segment_in_any_store(shard, first_height).ok()?;
    Some(ServerMessage::BlocksUnavailable {
        id,
        next_height: next_height.into_iter().chain(next_local_height).min(),
    })
}

/// Adds further pages to `blocks`, which start at `first_height`, and returns their size.
fn append_pages(
    blocks: &mut Vec<Vec<u8>>,
    first_height: Height,
    mut get_block: impl FnMut(Height) -> Option<Vec<u8>>,
) -> usize {
    let count_bytes = |blocks: &[Vec<u8>]| blocks.iter().map(Vec::len).sum::<usize>();
    let (initial_bytes, max_bytes) = (count_bytes(blocks), MAX_PAGES_PER_REPLY * TARGET_BLOCKS_REPLY_BYTES);
    for _ in 1..MAX_PAGES_PER_REPLY {
        if (TARGET_BLOCKS_REPLY_BYTES..max_bytes).contains(&count_bytes(blocks)) {
            blocks.extend(collect_page(first_height + blocks.len() as u64, &mut get_block));
        }
    }
    count_bytes(blocks) - initial_bytes
}

fn push_history_read(
    client: ClientId,
    context: &mut ClientContext<'_>,
    job: impl FnOnce() -> (FileResult, Cost) + Send + 'static,
) {
    let reader = Reader::History(ClientClass::Client(client));
    context.outbox.disk_reads.push_file_read(reader, HISTORY_READ_COST, job, context.now);
}

pub(super) fn read_pages(client: ClientId, root: Digest, key: VolumeKey, context: &mut ClientContext<'_>) {
    let read_nodes = context.volumes.prepare_node_read(root, key);
    push_history_read(client, context, move || {
        let reply = ArchiveReply::Pages { root, key, nodes: read_nodes() };
        (FileResult::ClientReply(client, ServerMessage::Archive(reply)), 0)
    });
}

impl ArchiveQueries {
    pub fn new(shard: ShardId) -> Self {
        Self { archive: None, shard, archive_reads: JobPool::new() }
    }

    /// Answers a `ClientMessage::GetBlocks` for a block that is not in memory.
    pub(crate) fn read_blocks(
        &self,
        client: ClientId,
        id: u64,
        first_height: Height,
        context: &mut ClientContext<'_>,
    ) {
        let (chain, has_archive) = (context.chain, self.archive.is_some());
        let can_extend = has_archive && !context.outbox.disk_reads.has_waiting(ALL_HISTORY);
        let mut stored = chain.get_stored_blocks();
        push_history_read(client, context, move || {
            let mut read_block = |height| stored.read_block(height);
            let mut blocks = collect_page(first_height, &mut read_block);
            if can_extend {
                append_pages(&mut blocks, first_height, read_block);
            }
            let next_height = blocks.is_empty().then(|| stored.find_next_block(first_height));
            let result = match next_height {
                None => FileResult::ClientReply(client, ServerMessage::Blocks { id, blocks }),
                Some(next_local_height) if has_archive => FileResult::MissingBlock(
                    client,
                    ArchiveQuery::Blocks { id, first_height, next_local_height },
                ),
                Some(next_height) => {
                    FileResult::ClientReply(client, ServerMessage::BlocksUnavailable { id, next_height })
                }
            };
            (result, stored.read_cost)
        });
    }

    /// Adds further pages to a full one, while the readers of history have credit. One page per round trip would be too
    /// slow for the distant archiver of a busy shard.
    pub(super) fn extend_page(
        &self,
        client: ClientId,
        blocks: &mut Vec<Vec<u8>>,
        first_height: Height,
        context: &mut ClientContext<'_>,
    ) {
        let disk_reads = &mut context.outbox.disk_reads;
        if self.archive.is_some() && disk_reads.has_spare_credit(ALL_HISTORY, context.now) {
            let size_bytes = append_pages(blocks, first_height, |height| context.chain.get_block(height));
            let reader = Reader::History(ClientClass::Client(client));
            disk_reads.charge_reader(reader, cost::REPLY_BYTE * size_bytes as Cost, context.now);
        }
    }

    pub(super) fn read_backlog(&self, client: ClientId, context: &mut ClientContext<'_>) {
        let (has_archive, roots) = (self.archive.is_some(), context.volumes.get_unarchived_roots().to_vec());
        let (lost_height, find_first_height) =
            (context.chain.blocks.lost_height, context.chain.prepare_unarchived_search());
        push_history_read(client, context, move || {
            let backlog =
                Backlog { has_archive, first_height: lost_height.or_else(find_first_height), roots };
            (FileResult::ClientReply(client, ServerMessage::Archive(ArchiveReply::Backlog(backlog))), 0)
        });
    }

    pub fn push_archive_query(&mut self, client: ClientId, query: ArchiveQuery, now: Micros) {
        self.archive_reads.push_query(client, query, now);
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.archive_reads.remove_client(client);
    }

    pub fn poll(&mut self, outbox: &mut Outbox, now: Micros) {
        while let Some((client, query)) = self.archive_reads.start_job(outbox, now) {
            let (archive, shard) = (self.archive.clone(), self.shard);
            outbox.run(JobQueue::Archive, move || {
                let reply = match query {
                    ArchiveQuery::Blocks { id, first_height, next_local_height } => {
                        archive.and_then(|archive| {
                            read_archived_blocks(&*archive, shard, id, first_height, next_local_height)
                        })
                    }
                    ArchiveQuery::HeaderPath { id, shard: retired_shard, height } => {
                        let shard = retired_shard.unwrap_or(shard);
                        let path =
                            archive.and_then(|archive| archive.read_header_path(shard, height).ok()?);
                        Some(ServerMessage::Archive(ArchiveReply::HeaderPath { id, path }))
                    }
                };
                JobResult::ArchiveQuery { client, reply: reply.map(Box::new) }
            });
        }
    }

    pub fn finish_job(&mut self, client: ClientId, reply: Option<&ServerMessage>, now: Micros) {
        self.archive_reads.finish_job(client, borsh::object_length(&reply).unwrap_or(0) as u64, now);
    }
}
