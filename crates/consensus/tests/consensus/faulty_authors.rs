//! Three faulty validators of ten, whose well-formed messages a test signs and sends.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use mojave_consensus::{Message, Vertex, VertexId};
use mojave_crypto::Digest;
use mojave_types::{ProtocolVersion, Round, ValidatorIndex, ValidatorSet};

use crate::cluster::Cluster;

pub const HONEST: [usize; 7] = [3, 4, 5, 6, 7, 8, 9];

/// What the honest validators have sent to the faulty ones.
#[derive(Default)]
pub struct View {
    vertices: BTreeMap<VertexId, Vertex>,
    pub voters: BTreeMap<VertexId, ValidatorSet>,
}

impl View {
    pub fn get_newest_round(&self) -> Round {
        self.vertices.keys().next_back().map_or(Round(0), |id| id.round)
    }

    pub fn list_links(&self, round: Round) -> Vec<(ValidatorIndex, Digest)> {
        let vertices = self.vertices.range(get_id(round, 0)..get_id(round + 1, 0));
        vertices.map(|(id, vertex)| (id.author, vertex.compute_reference().digest)).collect()
    }
}

pub fn get_id(round: Round, author: usize) -> VertexId {
    VertexId { round, author: ValidatorIndex(author as u8) }
}

/// Starts the honest validators. The network drops the proposals of validator 9 while the flag is set.
pub fn start_honest(seed: u64, request_bytes: usize) -> (Cluster, Rc<RefCell<View>>, Rc<Cell<bool>>) {
    let mut cluster = Cluster::create_stopped(10, seed);
    cluster.request_bytes = request_bytes;
    let (view, is_delayed) = (Rc::new(RefCell::new(View::default())), Rc::new(Cell::new(false)));
    let (observed, delays) = (view.clone(), is_delayed.clone());
    cluster.interceptor = Box::new(move |from, to, message| {
        let mut view = observed.borrow_mut();
        match message {
            Message::Proposal(proposal) if to == 0 => {
                view.vertices.insert(proposal.vertex.id, proposal.vertex.clone());
            }
            Message::Votes(votes) if to == 0 => {
                for reference in &votes.references {
                    view.voters.entry(reference.id).or_default().insert(votes.voter);
                }
            }
            Message::Proposal(_) | Message::Rounds { .. } | Message::Vertices(_)
                if from == 9 && delays.get() =>
            {
                return None;
            }
            _ => {}
        }
        Some(0)
    });
    HONEST.iter().for_each(|index| cluster.start_validator(*index));
    (cluster, view, is_delayed)
}

pub fn create_vertex(cluster: &Cluster, id: VertexId, parents: Vec<(ValidatorIndex, Digest)>) -> Vertex {
    Vertex {
        id,
        parents,
        weak_links: Vec::new(),
        abstentions: Default::default(),
        batches: Vec::new(),
        timestamp_ms: cluster.now / 1000,
        has_pending_payload: false,
        protocol_version: ProtocolVersion::LATEST,
        coin_share: cluster.keys.create_coin_share(id.author.index(), id.round),
    }
}

pub fn send_proposal(cluster: &mut Cluster, vertex: &Vertex, recipients: &[usize], delay: u64) {
    let author = vertex.id.author.index();
    let proposal =
        Arc::new(cluster.keys.create_signer(author).sign_vertex(vertex.clone(), vertex.id.round.0 << 20));
    for to in recipients {
        cluster.inject_message(author, *to, Message::Proposal(proposal.clone()), cluster.now + delay);
    }
}
