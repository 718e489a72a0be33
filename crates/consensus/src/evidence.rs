//! Checks a reply to a fetch. Its votes and links are counted apart from those in the DAG, where an equivocating
//! signer's other message may occupy the entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::storage::Log;
use mojave_types::{ValidatorIndex, ValidatorSet};

use crate::context::Context;
use crate::message::Evidence;
use crate::record::Record;
use crate::store::Store;
use crate::verifier::Verifier;
use crate::vertex::{Node, VertexRef, Votes};

/// Marks the vertices that `evidence` proves as certified, and returns its proposals that the DAG lacks, in the order
/// in which to store them. Returns `None` if a signature is invalid.
pub(crate) fn apply_evidence(
    evidence: Evidence,
    verifier: &Verifier,
    store: &mut Store,
    context: &mut Context,
    log: &mut dyn Log,
) -> Option<Vec<Arc<Node>>> {
    let dag = &store.dag;
    let is_uncertified = |reference: &VertexRef| {
        dag.is_in_window(reference.id.round) && dag.get_certified_digest(reference.id).is_none()
    };
    let ballots: Vec<_> =
        evidence.votes.into_iter().filter(|votes| votes.references.iter().any(is_uncertified)).collect();
    let in_window =
        evidence.proposals.into_iter().filter(|proposal| dag.is_in_window(proposal.vertex.id.round));
    let is_held =
        |node: &Arc<Node>| dag.get_node(node.id()).is_some_and(|held| held.reference == node.reference);
    let (held, mut nodes): (Vec<_>, Vec<_>) = in_window.map(Node::new).partition(is_held);
    let unverified = nodes.iter().map(|node| &node.author_vote).chain(&ballots);
    if verifier.verify_ballots(unverified, &mut context.rng).contains(&false) {
        return None;
    }
    insert_certificates(&ballots, context.size.quorum(), store, log);

    let mut linkers: BTreeMap<VertexRef, ValidatorSet> = BTreeMap::new();
    for node in nodes.iter().chain(&held) {
        for link in node.vertex().iter_strong_links() {
            linkers.entry(link).or_default().insert(node.id().author);
        }
    }
    linkers.retain(|_, authors| authors.len() >= context.size.weak_quorum());
    store.dag.mark_certified(linkers.into_keys().collect());
    // Newest first, so that a vertex is known to be certified before an equivocation can take its entry.
    nodes.sort_by_key(|node| std::cmp::Reverse(node.id()));
    Some(nodes)
}

fn insert_certificates(ballots: &[Arc<Votes>], quorum: usize, store: &mut Store, log: &mut dyn Log) {
    let mut certificates: BTreeMap<VertexRef, BTreeMap<ValidatorIndex, Arc<Votes>>> = BTreeMap::new();
    for ballot in ballots {
        for reference in
            ballot.references.iter().filter(|reference| store.dag.is_in_window(reference.id.round))
        {
            certificates.entry(*reference).or_default().insert(ballot.voter, ballot.clone());
        }
    }
    // Newest first, because a certified vertex that is held proves its links.
    for (reference, votes) in certificates.into_iter().rev() {
        if votes.len() >= quorum && store.dag.get_certified_digest(reference.id).is_none() {
            let certificate: Vec<_> = votes.into_values().take(quorum).collect();
            store.append_record(Record::Certificate(reference, certificate.clone()), log);
            certificate.iter().for_each(|votes| store.fence.observe_logged_votes(votes));
            store.dag.insert_certificate(reference, certificate);
        }
    }
}
