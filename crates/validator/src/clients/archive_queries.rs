//! The queries that need the archive, a stored block or a volume's file. They run on job threads.

use mojave_crypto::Digest;
use mojave_types::archive::{ArchiveReader, ArchiveReply, Backlog, SharedArchive};
use mojave_types::volume::VolumeKey;
use mojave_types::{ClientId, Height, Micros, ServerMessage, ShardId};
use mojave_volume::VolumeService;

use super::job_pool::JobPool;
use super::queries::{TARGET_BLOCKS_REPLY_BYTES, collect_page};
use crate::chain::Chain;
use crate::effect::{JobQueue, JobResult};
use crate::outbox::Outbox;

const MAX_PAGES_PER_REPLY: usize = 4;

pub(super) enum DiskQuery {
    /// A `ClientMessage::GetBlocks` for a block that is not in memory.
    Blocks {
        id: u64,
        first_height: Height,
    },
    Pages {
        root: Digest,
        key: VolumeKey,
    },
}

/// A `ClientMessage::GetBlocks` for a block that this validator lacks.
struct ArchiveQuery {
    id: u64,
    first_height: Height,
    next_local_height: Option<Height>,
}

/// What the local disk has for a [`DiskQuery::Blocks`].
pub(crate) struct StoredPage {
    client: ClientId,
    id: u64,
    first_height: Height,
    blocks: Vec<Vec<u8>>,
    /// If `blocks` is empty, the next block that this validator has.
    next_local_height: Option<Height>,
    read_bytes: u64,
}

pub(crate) struct ArchiveQueries {
    pub archive: Option<SharedArchive>,
    shard: ShardId,
    disk_reads: JobPool<DiskQuery>,
    /// A pool of their own, because object storage may hang.
    archive_reads: JobPool<ArchiveQuery>,
    /// The replies of finished jobs. The client service sends and charges them like its own.
    pub(super) replies: Vec<(ClientId, ServerMessage)>,
}

/// Returns `None` after an error, which must not look like a gap that the client may skip.
fn read_archived_blocks(
    archive: &dyn ArchiveReader,
    id: u64,
    (shard, first_height): (ShardId, Height),
    next_local_height: Option<Height>,
) -> Option<ServerMessage> {
    if let Some(confirmed) = archive.read_blocks(shard, first_height).ok()? {
        return Some(ServerMessage::Blocks { id, blocks: confirmed.blocks });
    }
    let next_height = archive.find_next_segment(shard, first_height).ok()?;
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

impl ArchiveQueries {
    pub fn new(shard: ShardId) -> Self {
        Self {
            archive: None,
            shard,
            disk_reads: JobPool::new(),
            archive_reads: JobPool::new(),
            replies: Vec::new(),
        }
    }

    pub(super) fn push(&mut self, client: ClientId, query: DiskQuery, now: Micros) {
        self.disk_reads.push_query(client, query, now);
    }

    /// Replies with `page`, unless this validator lacks its first block and the archive must answer.
    pub fn handle_stored_page(&mut self, page: StoredPage, now: Micros) {
        let StoredPage { client, id, first_height, blocks, next_local_height, read_bytes } = page;
        self.disk_reads.finish_job(client, read_bytes, now);
        if !blocks.is_empty() {
            self.replies.push((client, ServerMessage::Blocks { id, blocks }));
        } else if self.archive.is_none() {
            self.replies
                .push((client, ServerMessage::BlocksUnavailable { id, next_height: next_local_height }));
        } else {
            self.archive_reads.push_query(client, ArchiveQuery { id, first_height, next_local_height }, now);
        }
    }

    fn can_extend_page(&self) -> bool {
        self.archive.is_some() && self.disk_reads.is_empty()
    }

    fn start_disk_read(
        &mut self,
        client: ClientId,
        id: u64,
        first_height: Height,
        chain: &Chain,
        outbox: &mut Outbox,
    ) {
        let (mut stored, can_extend) = (chain.get_stored_blocks(), self.can_extend_page());
        let (last_height, next_deferred) = (chain.get_height(), chain.find_next_deferred_block(first_height));
        outbox.run(JobQueue::Archive, move || {
            let mut read_block = |height| (height <= last_height).then(|| stored.read_block(height))?;
            let mut blocks = collect_page(first_height, &mut read_block);
            if can_extend {
                append_pages(&mut blocks, first_height, read_block);
            }
            let next_stored = blocks.is_empty().then(|| stored.find_next_block(first_height)).flatten();
            let next_local_height = next_stored.or(next_deferred);
            // A byte costs a nanosecond.
            let read_bytes = stored.read_cost;
            JobResult::StoredPage(StoredPage {
                client,
                id,
                first_height,
                blocks,
                next_local_height,
                read_bytes,
            })
        });
    }

    /// Adds further pages to a full one, while this rate has credit. One page per round trip would be too slow for the
    /// distant archiver of a busy shard.
    pub fn extend_page(
        &mut self,
        client: ClientId,
        blocks: &mut Vec<Vec<u8>>,
        first_height: Height,
        chain: &Chain,
        now: Micros,
    ) {
        if self.can_extend_page() && self.disk_reads.has_spare_credit(now) {
            let size_bytes = append_pages(blocks, first_height, |height| chain.get_block(height));
            self.disk_reads.charge_bytes(client, size_bytes as u64, now);
        }
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.disk_reads.remove_client(client);
        self.archive_reads.remove_client(client);
    }

    pub(super) fn build_backlog(&self, chain: &Chain, volumes: &VolumeService) -> ServerMessage {
        ServerMessage::Archive(ArchiveReply::Backlog(Backlog {
            has_archive: self.archive.is_some(),
            first_height: chain.find_unarchived_height(),
            roots: volumes.get_unarchived_roots().to_vec(),
        }))
    }

    pub fn poll(&mut self, chain: &Chain, volumes: &VolumeService, outbox: &mut Outbox, now: Micros) {
        while let Some((client, query)) = self.disk_reads.start_job(outbox, now) {
            match query {
                DiskQuery::Blocks { id, first_height } => {
                    self.start_disk_read(client, id, first_height, chain, outbox)
                }
                DiskQuery::Pages { root, key } => {
                    let read_nodes = volumes.prepare_node_read(root, key);
                    run_job(client, outbox, move || {
                        Some(ServerMessage::Archive(ArchiveReply::Pages { root, key, nodes: read_nodes() }))
                    });
                }
            }
        }
        while let Some((client, query)) = self.archive_reads.start_job(outbox, now) {
            let (archive, start) = (self.archive.clone(), (self.shard, query.first_height));
            run_job(client, outbox, move || {
                read_archived_blocks(&*archive?, query.id, start, query.next_local_height)
            });
        }
    }

    pub fn handle_job_result(&mut self, client: ClientId, reply: Option<Box<ServerMessage>>, now: Micros) {
        let size_bytes = borsh::object_length(&reply).unwrap_or(0) as u64;
        if matches!(reply.as_deref(), Some(ServerMessage::Archive(ArchiveReply::Pages { .. }))) {
            self.disk_reads.finish_job(client, size_bytes, now);
        } else {
            self.archive_reads.finish_job(client, size_bytes, now);
        }
        self.replies.extend(reply.map(|reply| (client, *reply)));
    }
}

fn run_job(
    client: ClientId,
    outbox: &mut Outbox,
    job: impl FnOnce() -> Option<ServerMessage> + Send + 'static,
) {
    outbox.run(JobQueue::Archive, move || JobResult::ArchiveQuery { client, reply: job().map(Box::new) });
}
