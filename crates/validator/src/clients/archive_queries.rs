//! The queries that need the archive, a stored block or a volume's file. They run on job threads, in turn and at a limited rate.

use std::collections::VecDeque;

use mojave_types::archive::{ArchiveReader, ArchiveReply, ArchiveRequest, Backlog, SharedArchive};
use mojave_types::{ClientId, Height, Micros, RateLimiter, ServerMessage, ShardId};
use mojave_volume::VolumeService;

use super::queries::{TARGET_BLOCKS_REPLY_BYTES, collect_page};
use crate::chain::Chain;
use crate::effect::{JobQueue, JobResult};
use crate::outbox::Outbox;

/// A further query gets no reply, and its client retries after a timeout.
const MAX_WAITING_PER_CLIENT: usize = 4;
const MAX_WAITING: usize = 256;
/// It applies to reads of stored blocks and to other jobs separately, because object storage may hang.
const MAX_RUNNING: usize = 4;
/// Replies share the link with consensus.
const REPLY_BYTES_PER_S: u64 = 40_000_000;
/// Every query is charged this much besides its reply.
const QUERY_BYTES: u64 = 200_000;
const MAX_PAGES_PER_REPLY: usize = 4;

pub(crate) enum ArchiveQuery {
    /// A `ClientMessage::GetBlocks` for a block that is not in memory.
    StoredBlocks {
        id: u64,
        first_height: Height,
    },
    /// A `ClientMessage::GetBlocks` for a block that this validator lacks.
    Blocks {
        id: u64,
        first_height: Height,
        next_local_height: Option<Height>,
    },
    Request(ArchiveRequest),
}

/// What the local disk has for an [`ArchiveQuery::StoredBlocks`].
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
    waiting: VecDeque<(ClientId, ArchiveQuery)>,
    running_count: usize,
    running_disk_read_count: usize,
    limiter: RateLimiter,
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
        let limiter = RateLimiter::new(REPLY_BYTES_PER_S, QUERY_BYTES);
        Self {
            archive: None,
            shard,
            waiting: VecDeque::new(),
            running_count: 0,
            running_disk_read_count: 0,
            limiter,
        }
    }

    pub fn push(&mut self, client: ClientId, query: ArchiveQuery) {
        if self.waiting.len() < MAX_WAITING
            && self.waiting.iter().filter(|(other, _)| *other == client).count() < MAX_WAITING_PER_CLIENT
        {
            self.waiting.push_back((client, query));
        }
    }

    /// Replies with `page`, unless this validator lacks its first block and the archive must answer.
    pub fn handle_stored_page(&mut self, page: StoredPage, outbox: &mut Outbox, now: Micros) {
        let StoredPage { client, id, first_height, blocks, next_local_height, read_bytes } = page;
        self.running_disk_read_count -= 1;
        self.limiter.spend(read_bytes, now);
        if !blocks.is_empty() {
            outbox.reply(client, ServerMessage::Blocks { id, blocks });
        } else if self.archive.is_none() {
            outbox.reply(client, ServerMessage::BlocksUnavailable { id, next_height: next_local_height });
        } else {
            self.push(client, ArchiveQuery::Blocks { id, first_height, next_local_height });
        }
    }

    fn can_extend_page(&self) -> bool {
        self.archive.is_some() && self.waiting.is_empty()
    }

    fn start_disk_read(
        &mut self,
        client: ClientId,
        id: u64,
        first_height: Height,
        chain: &Chain,
        outbox: &mut Outbox,
    ) {
        self.running_disk_read_count += 1;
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
    /// distant archiver of a busy shard, and a larger charge to the budget of queries would delay other clients.
    pub fn extend_page(
        &mut self,
        blocks: &mut Vec<Vec<u8>>,
        first_height: Height,
        chain: &Chain,
        now: Micros,
    ) {
        if self.can_extend_page() && self.limiter.has_credit(now) {
            let size_bytes = append_pages(blocks, first_height, |height| chain.get_block(height));
            self.limiter.spend(size_bytes as u64, now);
        }
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.waiting.retain(|(other, _)| *other != client);
    }

    /// Returns the index of the oldest waiting query whose job may start.
    fn find_startable(&self) -> Option<usize> {
        self.waiting.iter().position(|(_, query)| match query {
            ArchiveQuery::StoredBlocks { .. } => self.running_disk_read_count < MAX_RUNNING,
            ArchiveQuery::Blocks { .. } | ArchiveQuery::Request(_) => self.running_count < MAX_RUNNING,
        })
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.find_startable().map(|_| self.limiter.get_credit_time())
    }

    pub fn poll(&mut self, chain: &Chain, volumes: &VolumeService, outbox: &mut Outbox, now: Micros) {
        while self.next_deadline().is_some_and(|deadline| deadline <= now)
            && let Some((client, query)) = self.find_startable().and_then(|index| self.waiting.remove(index))
        {
            self.limiter.spend(QUERY_BYTES, now);
            match query {
                ArchiveQuery::StoredBlocks { id, first_height } => {
                    self.start_disk_read(client, id, first_height, chain, outbox)
                }
                ArchiveQuery::Blocks { id, first_height, next_local_height } => {
                    let (archive, shard) = (self.archive.clone(), self.shard);
                    self.start_job(client, outbox, move || {
                        read_archived_blocks(&*archive?, id, (shard, first_height), next_local_height)
                    });
                }
                ArchiveQuery::Request(ArchiveRequest::GetPages { root, key }) => {
                    let read_nodes = volumes.prepare_node_read(root, key);
                    self.start_job(client, outbox, move || {
                        Some(ServerMessage::Archive(ArchiveReply::Pages { root, key, nodes: read_nodes() }))
                    });
                }
                // The shell passes those of archivers to `Validator::handle_announcement`.
                ArchiveQuery::Request(ArchiveRequest::Announce(_)) => {}
                ArchiveQuery::Request(ArchiveRequest::GetVolumes) => {
                    outbox.reply(client, ServerMessage::Archive(ArchiveReply::Volumes(volumes.list_roots())));
                }
                ArchiveQuery::Request(ArchiveRequest::GetBacklog) => {
                    let backlog = Backlog {
                        has_archive: self.archive.is_some(),
                        first_height: chain.find_unarchived_height(),
                        roots: volumes.get_unarchived_roots().to_vec(),
                    };
                    outbox.reply(client, ServerMessage::Archive(ArchiveReply::Backlog(backlog)));
                }
            }
        }
    }

    fn start_job(
        &mut self,
        client: ClientId,
        outbox: &mut Outbox,
        job: impl FnOnce() -> Option<ServerMessage> + Send + 'static,
    ) {
        self.running_count += 1;
        outbox.run(JobQueue::Archive, move || JobResult::ArchiveQuery { client, reply: job().map(Box::new) });
    }

    pub fn handle_job_result(
        &mut self,
        client: ClientId,
        reply: Option<Box<ServerMessage>>,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        self.running_count -= 1;
        if let Some(reply) = reply {
            self.limiter.spend(borsh::object_length(&reply).unwrap_or(0) as u64, now);
            outbox.reply(client, *reply);
        }
    }
}
