//! Serves the requests of peers, which share the rate of replies by a fair queue.

mod replies;

use mojave_crypto::Digest;
use mojave_flow::{Capacity, FairClass, PacedQueue};
use mojave_types::storage::Log;
use mojave_types::{Micros, Round, ValidatorIndex};

use self::replies::Replier;
use crate::context::Context;
use crate::dag::Dag;
use crate::message::Progress;
use crate::store::Store;
use crate::vertex::VertexId;

/// In bytes that are read and sent.
const CAPACITY: Capacity = Capacity {
    cost_per_s: 16_000_000,
    burst_cost: 4 << 20,
    quantum: 32 << 10,
    max_bytes: 1024 * REQUEST_BYTES,
};
/// The memory of the largest queued request.
const REQUEST_BYTES: usize = 1280;
/// A batch counts as certified if a certified vertex of this many newest rounds names it.
const CERTIFIED_SEARCH_ROUNDS: u64 = 16;

/// Everything that a reply may contain.
#[derive(Clone, Copy)]
pub(crate) struct ReplySource<'a> {
    pub store: &'a Store,
    pub log: &'a dyn Log,
    pub progress: Progress,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Request {
    Ping { sent_at: Micros },
    Progress,
    Fence { nonce: [u8; 16] },
    Vertices(Vec<VertexId>),
    Rounds { first_round: Round },
    Batch { digest: Digest, is_bulk: bool },
}

/// Faulty validators can make an honest one send more requests of some kinds, but not of all. Each kind has a share of
/// its own, so those requests delay no others.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Control,
    Vertices,
    Rounds,
    BulkBatch,
    CertifiedBatch { is_repeated: bool },
    UncertifiedBatch { is_repeated: bool },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Class {
    peer: ValidatorIndex,
    kind: Kind,
}

impl FairClass for Class {
    fn get_weight(&self) -> u32 {
        match self.kind {
            Kind::CertifiedBatch { is_repeated: false } => 8,
            Kind::Vertices | Kind::BulkBatch | Kind::UncertifiedBatch { is_repeated: false } => 4,
            Kind::Control | Kind::Rounds | Kind::CertifiedBatch { .. } | Kind::UncertifiedBatch { .. } => 1,
        }
    }
}

pub(crate) struct Server {
    queue: PacedQueue<Class, Request>,
    replier: Replier,
}

fn is_batch_certified(digest: &Digest, dag: &Dag) -> bool {
    let mut rounds = (0..CERTIFIED_SEARCH_ROUNDS).map(|age| (dag.quorum_round() + 1).saturating_sub(age));
    rounds.any(|round| {
        let mut nodes = dag.iter_entries(round).filter_map(|(_, entry)| entry.get_certified_node());
        nodes.any(|node| node.vertex().batches.contains(digest))
    })
}

fn classify_request(peer: ValidatorIndex, request: &Request, store: &Store) -> Class {
    let kind = match request {
        Request::Ping { .. } | Request::Progress | Request::Fence { .. } => Kind::Control,
        Request::Vertices(_) => Kind::Vertices,
        Request::Rounds { .. } => Kind::Rounds,
        Request::Batch { digest, is_bulk } => {
            let is_repeated = store.batches.was_fetched(digest, peer);
            match is_bulk {
                true if !is_repeated => Kind::BulkBatch,
                _ if is_batch_certified(digest, &store.dag) => Kind::CertifiedBatch { is_repeated },
                _ => Kind::UncertifiedBatch { is_repeated },
            }
        }
    };
    Class { peer, kind }
}

impl Server {
    pub fn new() -> Self {
        Self { queue: PacedQueue::new(CAPACITY), replier: Replier::default() }
    }

    /// Replies at once, or queues a request that exceeds the share of its class.
    pub fn handle_request(
        &mut self,
        peer: ValidatorIndex,
        request: Request,
        source: ReplySource,
        context: &mut Context,
    ) {
        let class = classify_request(peer, &request, source.store);
        if self.queue.can_run(&class, context.now) {
            return self.serve_request(class, request, source, context);
        }
        if class.kind == Kind::Rounds {
            // A peer has one such request at a time.
            self.queue.remove_class(&class);
        }
        if !self.queue.iter_jobs(&class).any(|queued| *queued == request) {
            self.queue.push(class, request, REQUEST_BYTES, context.now);
        }
        context.schedule_poll(self.queue.get_turn_time());
    }

    pub fn request_batches<'a>(
        &mut self,
        peer: ValidatorIndex,
        digests: impl Iterator<Item = &'a Digest>,
        is_bulk: bool,
        source: ReplySource,
        context: &mut Context,
    ) {
        let mut is_complete = true;
        for &digest in digests {
            if source.store.batches.is_logged(&digest) {
                self.handle_request(peer, Request::Batch { digest, is_bulk }, source, context);
            } else {
                is_complete = false;
            }
        }
        if !is_complete {
            self.handle_request(peer, Request::Progress, source, context);
        }
    }

    pub fn has_requests(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Serves the queued requests whose turn has come.
    pub fn poll_queue(&mut self, source: ReplySource, context: &mut Context) {
        while let Some((class, request)) = self.queue.pop(context.now) {
            self.serve_request(class, request, source, context);
        }
        context.schedule_poll(self.queue.get_turn_time());
    }

    fn serve_request(&mut self, class: Class, request: Request, source: ReplySource, context: &mut Context) {
        let cost_bytes = self.replier.send_reply(class.peer, request, source, context);
        self.queue.charge(&class, cost_bytes as u64, context.now);
    }
}
