//! Turns votes into certificates. Signatures are verified late, together, and only if needed.

use std::collections::BTreeSet;
use std::sync::Arc;

use mojave_types::storage::Log;

use crate::context::Context;
use crate::dag::Dag;
use crate::record::Record;
use crate::store::Store;
use crate::verifier::Verifier;
use crate::vertex::{VertexRef, Votes};

#[derive(Default)]
pub(crate) struct Certifier {
    /// Uncertified vertices with 2f+1 votes, of which some are unverified.
    certifiable: BTreeSet<VertexRef>,
    /// Vertices that have reached 2 or f+1 votes, at which their contents may become worth fetching.
    newly_voted: Vec<VertexRef>,
}

impl Certifier {
    /// Stores the votes of `ballot`. It must be in the log if `is_verified`.
    pub fn insert_votes(
        &mut self,
        ballot: &Arc<Votes>,
        is_verified: bool,
        store: &mut Store,
        context: &mut Context,
    ) {
        if is_verified {
            store.fence.observe_logged_votes(ballot);
        }
        for &reference in &ballot.references {
            if !store.dag.is_in_window(reference.id.round) {
                continue;
            }
            let Some(vote_count) = store.dag.insert_vote(reference, ballot, is_verified) else { continue };
            if vote_count >= context.size.quorum() && store.dag.get_certified_digest(reference.id).is_none() {
                self.certifiable.insert(reference);
                if !is_verified {
                    context.request_poll();
                }
            }
            if vote_count == context.size.weak_quorum() || vote_count == 2 {
                self.newly_voted.push(reference);
            }
        }
    }

    pub fn pop_newly_voted(&mut self) -> Option<VertexRef> {
        self.newly_voted.pop()
    }

    /// Verifies just enough votes to certify every vertex that has 2f+1. Logs and returns all vertices that have
    /// become certified since the last call, in whichever way.
    pub fn certify_vertices(
        &mut self,
        verifier: &Verifier,
        store: &mut Store,
        context: &mut Context,
        log: &mut dyn Log,
    ) -> Vec<VertexRef> {
        while !self.certifiable.is_empty() {
            let certifiable = std::mem::take(&mut self.certifiable);
            let ballots = select_ballots(&certifiable, &store.dag, context);
            let validity = verifier.verify_ballots(ballots.iter(), &mut context.rng);
            for (ballot, is_valid) in ballots.into_iter().zip(validity) {
                if is_valid {
                    store.append_record(Record::Votes(ballot.clone()), log);
                    self.insert_votes(&ballot, true, store, context);
                } else {
                    context.reputation.report_offense(ballot.voter, "votes with an invalid signature");
                    store.dag.remove_votes(&ballot);
                    self.certifiable.extend(&certifiable);
                }
            }
        }
        let certified = store.dag.take_newly_certified();
        if !certified.is_empty() {
            store.append_record(Record::Certified(certified.clone()), log);
        }
        certified
    }
}

/// Returns few unverified ballots that, if valid, certify all of `references`.
fn select_ballots(references: &BTreeSet<VertexRef>, dag: &Dag, context: &Context) -> Vec<Arc<Votes>> {
    let suspects = context.reputation.list_suspects();
    let mut selected: Vec<Arc<Votes>> = Vec::new();
    for reference in references {
        let Some(entry) = dag.get_entry(reference.id).filter(|entry| entry.certified_digest.is_none()) else {
            continue;
        };
        let votes = entry.votes.iter().filter(|vote| vote.digest == reference.digest);
        let (counted, mut others): (Vec<_>, Vec<_>) = votes.partition(|vote| {
            vote.is_verified || selected.iter().any(|ballot| Arc::ptr_eq(ballot, &vote.ballot))
        });
        let missing_count = context.size.quorum().saturating_sub(counted.len());
        if others.len() >= missing_count {
            others.sort_by_key(|vote| suspects.contains(vote.ballot.voter));
            selected.extend(others[..missing_count].iter().map(|vote| vote.ballot.clone()));
        }
    }
    selected
}
