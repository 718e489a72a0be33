//! The queries that need the archive or a volume's file. They run on job threads, in turn and at a limited rate.

use std::collections::VecDeque;

use mojave_types::archive::{ArchiveReader, ArchiveReply, ArchiveRequest, Backlog, SharedArchive};
use mojave_types::{ClientId, Height, Micros, RateLimiter, ServerMessage, ShardId};
use mojave_volume::VolumeService;

use super::queries::{TARGET_BLOCKS_REPLY_BYTES, read_blocks};
use crate::chain::Chain;
use crate::effect::{JobQueue, JobResult};
use crate::outbox::Outbox;

/// A further query gets no reply, and its client retries after a timeout.
const MAX_WAITING_PER_CLIENT: usize = 4;
const MAX_WAITING: usize = 256;
const MAX_RUNNING: usize = 4;
/// Replies share the link with consensus.
const REPLY_BYTES_PER_S: u64 = 40_000_000;
/// Every query is charged this much besides its reply.
const QUERY_BYTES: u64 = 200_000;
const MAX_PAGES_PER_REPLY: usize = 4;

pub(crate) enum ArchiveQuery {
    /// A `ClientMessage::GetBlocks` for a block that this validator lacks.
    Blocks {
        id: u64,
        first_height: Height,
        next_local_height: Option<Height>,
    },
    Request(ArchiveRequest),
}

pub(crate) struct ArchiveQueries {
    pub archive: Option<SharedArchive>,
    shard: ShardId,
    waiting: VecDeque<(ClientId, ArchiveQuery)>,
    running_count: usize,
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

impl ArchiveQueries {
    pub fn new(shard: ShardId) -> Self {
        let limiter = RateLimiter::new(REPLY_BYTES_PER_S, QUERY_BYTES);
        Self { archive: None, shard, waiting: VecDeque::new(), running_count: 0, limiter }
    }

    pub fn push(&mut self, client: ClientId, query: ArchiveQuery) {
        if self.waiting.len() < MAX_WAITING
            && self.waiting.iter().filter(|(other, _)| *other == client).count() < MAX_WAITING_PER_CLIENT
        {
            self.waiting.push_back((client, query));
        }
    }

    /// Returns the reply to a `GetBlocks` for a block that this validator lacks, unless the archive must answer it.
    pub fn handle_missing_block(
        &mut self,
        client: ClientId,
        id: u64,
        first_height: Height,
        next_local_height: Option<Height>,
    ) -> Option<ServerMessage> {
        if self.archive.is_none() {
            return Some(ServerMessage::BlocksUnavailable { id, next_height: next_local_height });
        }
        self.push(client, ArchiveQuery::Blocks { id, first_height, next_local_height });
        None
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
        let count_bytes = |blocks: &[Vec<u8>]| blocks.iter().map(Vec::len).sum::<usize>();
        if self.archive.is_some()
            && self.waiting.is_empty()
            && self.limiter.has_credit(now)
            && count_bytes(blocks) >= TARGET_BLOCKS_REPLY_BYTES
        {
            for _ in 1..MAX_PAGES_PER_REPLY {
                if count_bytes(blocks) < MAX_PAGES_PER_REPLY * TARGET_BLOCKS_REPLY_BYTES {
                    let page = read_blocks(chain, first_height + blocks.len() as u64);
                    self.limiter.spend(count_bytes(&page) as u64, now);
                    blocks.extend(page);
                }
            }
        }
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.waiting.retain(|(other, _)| *other != client);
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        (!self.waiting.is_empty() && self.running_count < MAX_RUNNING).then(|| self.limiter.get_credit_time())
    }

    pub fn poll(&mut self, chain: &Chain, volumes: &VolumeService, outbox: &mut Outbox, now: Micros) {
        while self.next_deadline().is_some_and(|deadline| deadline <= now)
            && let Some((client, query)) = self.waiting.pop_front()
        {
            self.limiter.spend(QUERY_BYTES, now);
            match query {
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
