//! Answers chunk requests: the earliest move first, its peers in turn, and at the rate of the pacer.

use std::collections::{BTreeMap, VecDeque};

use mojave_flow::RateLimiters;
use mojave_types::{Micros, ValidatorId};

use super::cache::{ChunkCache, ChunkSlot};
use crate::checkpoint::ServedRows;
use crate::chunk::Chunk;
use crate::chunk::parts::select_part;
use crate::config::{Tuning, compute_deadline};
use crate::message::{MAX_OPEN_REQUEST_COUNT, Message, SnapshotId, Subject};
use crate::output::{JobQueue, JobResult, Outbox, SnapshotRead};
use crate::pacer::{Direction, Pacer};
use crate::store::CheckpointId;

/// Chunks are read this long before the pacer allows sending them, so that they can wait behind another job.
const READ_AHEAD_MS: u64 = 50;
const MAX_REPLY_COUNT: usize = 64;
/// One turn in this many ignores the order of moves, so that a faulty peer of an early move cannot stop the later ones.
const UNORDERED_TURN_INTERVAL: u64 = 8;

pub enum ChunkOrigin {
    Stored {
        rows: ServedRows,
        start_key: Vec<u8>,
    },
    /// This validator has downloaded it.
    Relayed(ChunkSlot),
}

pub struct ChunkRequest {
    pub origin: ChunkOrigin,
    pub received_at: Micros,
}

#[derive(Default)]
struct Client {
    /// By subject and chunk index. It is never empty.
    requests: BTreeMap<(Subject, u32), ChunkRequest>,
    /// The turn at which it was last served, or began to wait.
    last_turn: u64,
}

struct Reply {
    to: ValidatorId,
    subject: Subject,
    index: u32,
    slot: ChunkSlot,
}

pub struct Uploader {
    tuning: Tuning,
    clients: BTreeMap<ValidatorId, Client>,
    turn: u64,
    /// They wait for their read or for the pacer.
    replies: VecDeque<Reply>,
    pub cache: ChunkCache,
}

impl Uploader {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            clients: BTreeMap::new(),
            turn: 0,
            replies: VecDeque::new(),
            cache: ChunkCache::default(),
        }
    }

    pub fn add_request(&mut self, from: ValidatorId, subject: Subject, index: u32, request: ChunkRequest) {
        let client = self.clients.entry(from).or_insert(Client { last_turn: self.turn, ..Client::default() });
        if client.requests.len() < MAX_OPEN_REQUEST_COUNT {
            client.requests.entry((subject, index)).or_insert(request);
        }
    }

    fn refuse_requests(
        &mut self,
        outbox: &mut Outbox,
        is_refused: impl Fn(Subject, &ChunkRequest, &mut Outbox) -> bool,
    ) {
        self.clients.retain(|peer, client| {
            client.requests.retain(|&(subject, index), request| {
                let is_refused = is_refused(subject, request, outbox);
                if is_refused {
                    outbox.send(*peer, Message::Unavailable { subject, index: Some(index) });
                }
                !is_refused
            });
            !client.requests.is_empty()
        });
    }

    /// Refuses the requests whose checkpoint is about to be deleted.
    pub fn retain_checkpoints(&mut self, is_kept: impl Fn(CheckpointId) -> bool, outbox: &mut Outbox) {
        self.refuse_requests(outbox, |_, request, _| matches!(&request.origin, ChunkOrigin::Stored { rows, .. } if !is_kept(rows.checkpoint.id)));
    }

    /// Returns the earliest move that a peer requests, or the largest subject.
    fn find_earliest_move(&self) -> Subject {
        let subjects =
            self.clients.values().filter_map(|client| Some(client.requests.first_key_value()?.0.0));
        Subject::Move(
            subjects.filter_map(Subject::get_move_id).min().unwrap_or(mojave_types::MoveId(u32::MAX)),
        )
    }

    pub fn poll(
        &mut self,
        budgets: &mut RateLimiters<ValidatorId>,
        pacer: &mut Pacer,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let read_ahead_bytes = (pacer.get_bytes_per_s() / 1000 * READ_AHEAD_MS) as usize;
        let reply_count =
            read_ahead_bytes.min(self.tuning.max_buffered_bytes / 4) / self.tuning.chunk_bytes.max(1);
        loop {
            self.send_replies(pacer, now, outbox);
            if self.replies.len() >= reply_count.clamp(1, MAX_REPLY_COUNT) {
                break;
            }
            let Some(peer) = self.choose_client(budgets, now, outbox) else { break };
            self.start_reply(peer, budgets, now, outbox);
        }
        // A request that waits for earlier moves is refused before its sender would time out and duplicate it.
        let (earliest_move, max_wait) = (self.find_earliest_move(), self.tuning.request_timeout / 2);
        self.refuse_requests(outbox, |subject, request, outbox| {
            subject > earliest_move
                && outbox.poll_timer(compute_deadline(request.received_at, max_wait, 0), now)
        });
    }

    fn choose_client(
        &self,
        budgets: &RateLimiters<ValidatorId>,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Option<ValidatorId> {
        let is_ordered = !self.turn.is_multiple_of(UNORDERED_TURN_INTERVAL);
        let earliest_move = self.find_earliest_move();
        let rank_client = |(_, client): &(&ValidatorId, &Client)| {
            // Snapshots rank with the earliest move.
            let subject =
                client.requests.first_key_value().map(|((subject, _), _)| earliest_move.max(*subject));
            (subject.filter(|_| is_ordered), client.last_turn)
        };
        let has_credit = |(peer, _): &(&ValidatorId, &Client)| {
            outbox.poll_timer(budgets.get_limiter(peer).get_credit_time(), now)
        };
        self.clients.iter().filter(has_credit).min_by_key(rank_client).map(|(peer, _)| *peer)
    }

    fn start_reply(
        &mut self,
        peer: ValidatorId,
        budgets: &mut RateLimiters<ValidatorId>,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let Some(client) = self.clients.get_mut(&peer) else { return };
        let ((subject, index), request) = client.requests.pop_first().expect("a listed client has a request");
        self.turn += 1;
        client.last_turn = self.turn;
        if client.requests.is_empty() {
            self.clients.remove(&peer);
        }
        let chunk_bytes = self.tuning.chunk_bytes;
        budgets.spend(peer, chunk_bytes as u64, now);
        let (rows, start_key) = match request.origin {
            ChunkOrigin::Stored { rows, start_key } => (rows, start_key),
            ChunkOrigin::Relayed(slot) => {
                return self.replies.push_back(Reply { to: peer, subject, index, slot });
            }
        };
        let cache_key = subject.get_move_id().map(|id| (id, start_key.clone()));
        let slot = cache_key.as_ref().and_then(|key| self.cache.get_slot(key)).unwrap_or_else(|| {
            let slot = ChunkSlot::default();
            cache_key.into_iter().for_each(|key| self.cache.insert_slot(key, slot.clone(), chunk_bytes));
            let job_slot = slot.clone();
            outbox.run(JobQueue::Bulk, move || {
                let mut read = None;
                let bytes = rows.read_chunk(start_key.clone(), chunk_bytes).map(
                    |Chunk { bytes, last_key, cost_bytes, .. }| {
                        if let Subject::Snapshot(SnapshotId { height, .. }) = subject {
                            read = Some(SnapshotRead {
                                requester: peer,
                                is_scan: false,
                                height,
                                start_key,
                                last_key,
                                cost_bytes,
                            });
                        }
                        bytes
                    },
                );
                job_slot.get_or_init(|| bytes);
                JobResult::ChunkRead(read)
            });
            slot
        });
        self.replies.push_back(Reply { to: peer, subject, index, slot });
    }

    fn send_replies(&mut self, pacer: &mut Pacer, now: Micros, outbox: &mut Outbox) {
        while let Some(position) = self.replies.iter().position(|reply| reply.slot.get().is_some())
            && pacer.poll_credit(Direction::Upload, now, outbox)
            && let Some(Reply { to, subject, index, slot }) = self.replies.remove(position)
        {
            match slot.get().and_then(Option::as_ref).map(|bytes| select_part(bytes, index).to_vec()) {
                Some(bytes) => {
                    pacer.spend_bytes(Direction::Upload, bytes.len(), now, outbox);
                    outbox.send(to, Message::Chunk { subject, index, bytes });
                }
                None => outbox.send(to, Message::Unavailable { subject, index: Some(index) }),
            }
        }
    }
}
