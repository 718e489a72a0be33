//! Fetching what did not arrive: single vertices and certificates, batches, and whole rounds.

mod batch_window;
mod batches;
mod holders;
mod queue_probe;
mod requester;
mod round_stream;
mod rounds;
mod vertices;

use self::batches::BatchFetcher;
use self::holders::is_recent;
use self::requester::Requester;
pub(crate) use self::requester::Subject;
pub(crate) use self::rounds::LocalView;
use self::rounds::RoundFetcher;
use self::vertices::{MAX_LINK_GAP_ROUNDS, VertexFetcher};
use crate::batch_intake::BatchIntake;
use crate::claims::Claims;
use crate::context::Context;
use crate::inbox::Inbox;
use crate::store::Store;
use crate::vertex::VertexId;

pub(crate) struct Fetcher {
    pub requester: Requester,
    pub vertices: VertexFetcher,
    pub batches: BatchFetcher,
    pub rounds: RoundFetcher,
}

impl Fetcher {
    pub fn new(context: &Context) -> Self {
        Self {
            requester: Requester::new(context),
            vertices: VertexFetcher::default(),
            batches: BatchFetcher::new(),
            rounds: RoundFetcher::new(),
        }
    }

    /// Requests whatever is missing of a vertex that an honest validator is known to hold.
    pub fn request_contents(&mut self, id: VertexId, store: &Store, claims: &Claims, context: &mut Context) {
        match store.dag.get_node(id) {
            Some(node) if is_recent(id.round, claims) => {
                self.batches.request_batches(node, &store.batches, context)
            }
            Some(_) => {}
            // The votes have overtaken several rounds of proposals, which are still queued or will be fetched whole.
            None if id.round > store.dag.complete_round() + MAX_LINK_GAP_ROUNDS => {}
            None => self.vertices.request_vertex(id, None, context),
        }
    }

    /// Sends the requests for vertices and batches that are due.
    pub fn send_requests(
        &mut self,
        store: &Store,
        inbox: &Inbox,
        intake: &BatchIntake,
        claims: &Claims,
        context: &mut Context,
    ) {
        self.vertices.send_requests(&store.dag, inbox, intake, claims, &mut self.requester, context);
        self.batches.send_requests(store, intake, claims, &mut self.requester, context);
    }
}
