//! Which peers probably hold a vertex and its batches.

use mojave_types::{CommitteeSize, Round, ValidatorSet};

use crate::claims::Claims;
use crate::dag::Dag;
use crate::vertex::VertexId;

/// Batches of older rounds are requested only when their block is decided, and on the bulk lane.
const RECENT_ROUNDS: u64 = 8;

pub(super) fn is_recent(round: Round, claims: &Claims) -> bool {
    round + RECENT_ROUNDS >= claims.get_committee_round()
}

/// Returns the voters of `id`, without its author if there are others: the author has already failed once.
pub(super) fn list_holders(id: VertexId, dag: &Dag, claims: &Claims) -> ValidatorSet {
    let entry = dag.get_entry(id);
    let certified_digest = entry.and_then(|entry| entry.certified_digest);
    let votes = entry
        .into_iter()
        .flat_map(|entry| &entry.votes)
        .filter(|vote| certified_digest.is_none_or(|digest| digest == vote.digest));
    let mut voters: ValidatorSet = votes.map(|vote| vote.ballot.voter).collect();
    voters.remove(id.author);
    match is_recent(id.round, claims) {
        _ if !voters.is_empty() => voters,
        true => ValidatorSet::from_iter([id.author]),
        false => claims.list_holders(id.round),
    }
}

/// Returns those of `reachable_peers` that are `holders` or the author of `id`, or all of them if there is none.
pub(super) fn select_reachable_holders(
    id: VertexId,
    mut holders: ValidatorSet,
    reachable_peers: ValidatorSet,
) -> ValidatorSet {
    holders.insert(id.author);
    let reachable_holders = ValidatorSet(holders.0 & reachable_peers.0);
    if reachable_holders.is_empty() { reachable_peers } else { reachable_holders }
}

/// Returns who may be asked for the batches of an uncertified vertex. Until f+1 votes show that it can get honest ones,
/// those are its author and its voters, so that faulty validators cannot cause traffic between honest ones.
pub(super) fn list_sources(id: VertexId, dag: &Dag, size: CommitteeSize) -> ValidatorSet {
    let entry = dag.get_entry(id);
    let voters = entry.and_then(|entry| Some(entry.get_voters(entry.node.as_ref()?.reference.digest)));
    let sources: ValidatorSet = voters.unwrap_or_default().iter().chain([id.author]).collect();
    if sources.len() >= size.weak_quorum() { size.members() } else { sources }
}
