//! The payload and the time of a block, given its vertices.

use std::collections::BTreeSet;

use mojave_crypto::Digest;
use mojave_types::{CommitteeSize, ProtocolConfig};

use crate::dag::Dag;
use crate::vertex::VertexId;

/// The vertices that were committed while the decision stayed in one round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Block {
    pub last_leader: VertexId,
    pub timestamp_ms: u64,
    pub vertices: Vec<VertexId>,
    /// The payload, in commit order.
    pub batches: Vec<(VertexId, Digest)>,
}

impl Block {
    pub(super) fn new(
        last_leader: VertexId,
        vertices: Vec<VertexId>,
        dag: &Dag,
        size: CommitteeSize,
        config: &ProtocolConfig,
    ) -> Self {
        let timestamp_ms = if config.takes_block_time_from_leaders {
            compute_leader_time(last_leader, &vertices, dag, size)
        } else {
            compute_parent_time(last_leader, dag, size)
        };
        let list_batches =
            |&id| dag.get_complete_node(id).vertex().batches.iter().map(move |digest| (id, *digest));
        let mut batches: Vec<_> = vertices.iter().flat_map(list_batches).collect();
        if let Some(max_count) = config.max_author_batches_per_commit {
            let mut digests_by_author = vec![BTreeSet::new(); size.0];
            batches.retain(|(id, digest)| {
                let digests = &mut digests_by_author[id.author.index()];
                digests.len() < max_count && digests.insert(*digest)
            });
        }
        Self { last_leader, timestamp_ms, vertices, batches }
    }
}

/// Returns the (f+1)-th smallest timestamp among the parents of `leader`.
fn compute_parent_time(leader: VertexId, dag: &Dag, size: CommitteeSize) -> u64 {
    let parents = dag.get_complete_node(leader).vertex().iter_strong_links();
    let mut timestamps: Vec<_> =
        parents.map(|link| dag.get_complete_node(link.id).vertex().timestamp_ms).collect();
    timestamps.sort_unstable();
    timestamps.get(size.max_faulty()).copied().unwrap_or(0)
}

/// Returns the highest time that f+1 authors have reached in the block's leaders and their parents.
fn compute_leader_time(last_leader: VertexId, vertices: &[VertexId], dag: &Dag, size: CommitteeSize) -> u64 {
    let mut timestamps = vec![0; size.0];
    for &leader in vertices.iter().filter(|id| id.round == last_leader.round) {
        let parents = dag.get_complete_node(leader).vertex().iter_strong_links().map(|link| link.id);
        for id in parents.chain([leader]) {
            let timestamp_ms = &mut timestamps[id.author.index()];
            *timestamp_ms = dag.get_complete_node(id).vertex().timestamp_ms.max(*timestamp_ms);
        }
    }
    timestamps.sort_unstable();
    timestamps[size.0 - size.weak_quorum()]
}
