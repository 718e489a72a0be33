//! Requests for single vertices and their certificates.

use std::collections::BTreeMap;

use mojave_types::{Round, ValidatorIndex, ValidatorSet};

use super::holders::{is_recent, list_holders};
use super::requester::{Request, Requester};
use crate::batch_intake::BatchIntake;
use crate::claims::Claims;
use crate::context::{Context, IMMEDIATELY};
use crate::dag::Dag;
use crate::inbox::Inbox;
use crate::message::{MAX_VERTICES_PER_FETCH, Message};
use crate::vertex::{Node, VertexId, VertexRef};

/// A Byzantine author can invent links in every round of the window, so those of distant rounds are not fetched.
pub(super) const MAX_LINK_GAP_ROUNDS: u64 = 6;

#[derive(Default)]
pub(crate) struct VertexFetcher {
    /// A request without a linker is for the vertex. One with a linker is for the certificate, which that proposer
    /// must know. Each linker has its own timer and rotation, so invented links cannot use up those of an honest one.
    requests: BTreeMap<(VertexId, Option<ValidatorIndex>), Request>,
}

impl VertexFetcher {
    pub fn request_vertex(&mut self, id: VertexId, linker: Option<ValidatorIndex>, context: &mut Context) {
        self.requests.entry((id, linker)).or_insert_with(|| Request::start_after_delay(context));
    }

    /// Requests the certificates that a vote for `node` needs, unless a link is false or whole rounds are missing in between.
    pub fn request_links(&mut self, node: &Node, dag: &Dag, context: &mut Context) {
        let is_refuted =
            |link: VertexRef| dag.get_certified_digest(link.id).is_some_and(|digest| digest != link.digest);
        if node.id().round > dag.quorum_round() + MAX_LINK_GAP_ROUNDS
            || node.vertex().iter_links().any(is_refuted)
        {
            return;
        }
        for link in node.vertex().iter_links() {
            if link.id.round >= dag.floor() && dag.get_certified_digest(link.id).is_none() {
                self.request_vertex(link.id, Some(node.id().author), context);
            }
        }
    }

    pub fn evict_before(&mut self, floor: Round) {
        self.requests.retain(|(id, _), _| id.round >= floor);
    }

    pub(super) fn send_requests(
        &mut self,
        dag: &Dag,
        inbox: &Inbox,
        intake: &BatchIntake,
        claims: &Claims,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let mut ids_by_peer: BTreeMap<ValidatorIndex, Vec<VertexId>> = BTreeMap::new();
        self.requests.retain(|&(id, linker), request| {
            let is_certified = dag.get_certified_digest(id).is_some();
            // An uncertified vertex may not exist, so it gets one rotation. A repeated proposal starts another.
            let is_abandoned = !is_certified && request.has_asked_all(context.peers);
            let is_answered = if linker.is_some() { is_certified } else { dag.get_node(id).is_some() };
            if is_abandoned || is_answered {
                return false;
            }
            if linker.is_none() && inbox.get_node(id).is_some() {
                // The waiting proposal decides whether the request is still needed.
                let deadline = context.now.saturating_add(context.timeouts.get_vote_delay().max(1));
                request.timer.deadline = request.timer.deadline.max(Some(deadline));
            } else if request.is_due(context.now) {
                let preferred = if linker.is_some() {
                    ValidatorSet::from_iter(linker)
                } else {
                    list_holders(id, dag, claims)
                };
                if let Some(peer) = requester.poll_peer(request, preferred, context.peers, context) {
                    // The batches are usually lost with their proposal, and would take a second round trip.
                    if linker.is_none() && is_recent(id.round, claims) {
                        let held_digests = intake.list_queued_digests(id.author);
                        context.send_to(peer, Message::FetchVertexBatches { id, held_digests }, IMMEDIATELY);
                    }
                    ids_by_peer.entry(peer).or_default().push(id);
                }
            }
            context.schedule_poll(request.timer.deadline);
            true
        });
        for (peer, mut ids) in ids_by_peer {
            ids.dedup();
            for chunk in ids.chunks(MAX_VERTICES_PER_FETCH) {
                requester.expect_evidence(peer, context);
                context.send_to(peer, Message::FetchVertices(chunk.to_vec()), IMMEDIATELY);
            }
        }
    }
}
