//! Checks a reply to a fetch. Its votes and links are counted apart from those in the DAG, where an equivocating
//! signer's other message may occupy the entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mojave_types::storage::Log;
use mojave_types::{CommitteeSize, ValidatorIndex, ValidatorSet};

use crate::context::Context;
use crate::dag::Dag;
use crate::message::Evidence;
use crate::record::Record;
use crate::store::Store;
use crate::verifier::Verifier;
use crate::vertex::{Node, VertexRef, Votes};

/// A reply has at most two proposals per vertex: the first one that its sender stored, and the certified one.
const MAX_PROPOSALS_PER_VERTEX: usize = 2;
/// Signatures are verified in groups of this size, so that an invalid one ends the work early.
const SIGNATURES_PER_GROUP: usize = 64;

/// The parts of a reply that would add something to the DAG if their signatures are valid.
pub(crate) struct SelectedEvidence {
    held: Vec<Arc<Node>>,
    /// Newest first, so that a vertex is known to be certified before an equivocation can take its entry.
    nodes: Vec<Arc<Node>>,
    certificates: Vec<(VertexRef, Vec<Arc<Votes>>)>,
    /// The distinct ballots of `certificates`.
    ballots: Vec<Arc<Votes>>,
}

impl SelectedEvidence {
    pub fn new(evidence: Evidence, dag: &Dag, size: CommitteeSize) -> Self {
        let mut counts = BTreeMap::new();
        let proposals = evidence.proposals.into_iter().filter(|proposal| {
            let count = counts.entry(proposal.vertex.id).or_insert(0);
            *count += 1;
            *count <= MAX_PROPOSALS_PER_VERTEX && dag.is_in_window(proposal.vertex.id.round)
        });
        let is_held =
            |node: &Arc<Node>| dag.get_node(node.id()).is_some_and(|held| held.reference == node.reference);
        let (held, mut nodes): (Vec<_>, Vec<_>) = proposals.map(Node::new).partition(is_held);
        nodes.sort_by_key(|node| std::cmp::Reverse(node.id()));

        // Per uncertified vertex and voter, the index of a ballot.
        let mut indexes: BTreeMap<VertexRef, BTreeMap<ValidatorIndex, usize>> = BTreeMap::new();
        for (index, ballot) in evidence.votes.iter().enumerate() {
            for reference in &ballot.references {
                if dag.is_in_window(reference.id.round) && dag.get_certified_digest(reference.id).is_none() {
                    indexes.entry(*reference).or_default().insert(ballot.voter, index);
                }
            }
        }
        let (mut certificates, mut used_indexes) = (Vec::new(), BTreeSet::new());
        let get_ballot = |index: &usize| evidence.votes[*index].clone();
        for (reference, voters) in indexes.iter().filter(|(_, voters)| voters.len() >= size.quorum()) {
            let quorum = voters.values().take(size.quorum());
            used_indexes.extend(quorum.clone().copied());
            certificates.push((*reference, quorum.map(get_ballot).collect()));
        }
        Self { held, nodes, certificates, ballots: used_indexes.iter().map(get_ballot).collect() }
    }

    pub fn count_signatures(&self) -> usize {
        self.nodes.len() + self.ballots.len()
    }

    /// Marks the proven vertices as certified, and returns the proposals that the DAG lacks, in the order in which to
    /// store them. Returns `None` if a signature is invalid.
    pub fn apply_proofs(
        self,
        verifier: &Verifier,
        store: &mut Store,
        context: &mut Context,
        log: &mut dyn Log,
    ) -> Option<Vec<Arc<Node>>> {
        let unverified: Vec<_> =
            self.nodes.iter().map(|node| &node.author_vote).chain(&self.ballots).collect();
        for group in unverified.chunks(SIGNATURES_PER_GROUP) {
            if verifier.verify_ballots(group.iter().copied(), &mut context.rng).contains(&false) {
                return None;
            }
        }
        // Newest first, because a certified vertex that is held proves its links.
        for (reference, certificate) in self.certificates.into_iter().rev() {
            if store.dag.get_certified_digest(reference.id).is_none() {
                store.append_record(Record::Certificate(reference, certificate.clone()), log);
                certificate.iter().for_each(|ballot| store.fence.observe_logged_votes(ballot));
                store.dag.insert_certificate(reference, certificate);
            }
        }
        let mut linkers: BTreeMap<VertexRef, ValidatorSet> = BTreeMap::new();
        for node in self.nodes.iter().chain(&self.held) {
            for link in node.vertex().iter_strong_links() {
                linkers.entry(link).or_default().insert(node.id().author);
            }
        }
        linkers.retain(|_, authors| authors.len() >= context.size.weak_quorum());
        store.dag.mark_certified(linkers.into_keys().collect());
        Some(self.nodes)
    }
}
