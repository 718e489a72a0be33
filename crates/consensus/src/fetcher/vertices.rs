//! Requests for single vertices and their certificates.

use std::collections::BTreeMap;

use mojave_types::{Round, ValidatorIndex, ValidatorSet};

use super::holders::list_holders;
use super::requester::{Request, Requester};
use crate::claims::Claims;
use crate::context::{Context, IMMEDIATELY};
use crate::dag::Dag;
use crate::inbox::Inbox;
use crate::message::{MAX_VERTICES_PER_FETCH, Message};
use crate::vertex::{Node, VertexId};

/// A Byzantine author can invent links in every round of the window, so those of distant rounds are not fetched.
const MAX_LINK_GAP_ROUNDS: u64 = 6;

#[derive(Default)]
pub(crate) struct VertexFetcher {
    /// With the proposers that link the vertex and must therefore know its certificate.
    requests: BTreeMap<VertexId, (Request, ValidatorSet)>,
}

impl VertexFetcher {
    pub fn request_vertex(&mut self, id: VertexId, linker: Option<ValidatorIndex>, context: &mut Context) {
        let request = Request::start_after_delay(context);
        let linkers = &mut self.requests.entry(id).or_insert((request, ValidatorSet::default())).1;
        linkers.0 |= ValidatorSet::from_iter(linker).0;
    }

    /// Requests the certificates that a vote for `node` needs, unless whole rounds are missing in between.
    pub fn request_links(&mut self, node: &Node, dag: &Dag, context: &mut Context) {
        if node.id().round > dag.quorum_round() + MAX_LINK_GAP_ROUNDS {
            return;
        }
        for link in node.vertex().iter_links() {
            if link.id.round >= dag.floor() && dag.get_certified_digest(link.id).is_none() {
                self.request_vertex(link.id, Some(node.id().author), context);
            }
        }
    }

    pub fn evict_before(&mut self, floor: Round) {
        self.requests.retain(|id, _| id.round >= floor);
    }

    pub(super) fn send_requests(
        &mut self,
        dag: &Dag,
        inbox: &Inbox,
        claims: &Claims,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let mut ids_by_peer: BTreeMap<ValidatorIndex, Vec<VertexId>> = BTreeMap::new();
        self.requests.retain(|&id, (request, linkers)| {
            let is_certified = dag.get_certified_digest(id).is_some();
            // An uncertified vertex may not exist, so it gets one rotation. A repeated proposal starts another.
            let is_abandoned = !is_certified && request.has_asked_all(context.peers);
            let needs_certificate = !is_certified && !linkers.is_empty();
            if is_abandoned || !needs_certificate && dag.get_node(id).is_some() {
                return false;
            }
            if linkers.is_empty() && inbox.get_node(id).is_some() {
                // The waiting proposal decides whether the request is still needed.
                let deadline = context.now.saturating_add(context.timeouts.get_vote_delay().max(1));
                request.timer.deadline = request.timer.deadline.max(Some(deadline));
            } else {
                let preferred = if needs_certificate { *linkers } else { list_holders(id, dag, claims) };
                if let Some(peer) = requester.poll_peer(request, preferred, context) {
                    ids_by_peer.entry(peer).or_default().push(id);
                }
            }
            context.schedule_poll(request.timer.deadline);
            true
        });
        for (peer, ids) in ids_by_peer {
            for chunk in ids.chunks(MAX_VERTICES_PER_FETCH) {
                requester.expect_evidence(peer);
                context.send_to(peer, Message::FetchVertices(chunk.to_vec()), IMMEDIATELY);
            }
        }
    }
}
