//! Validators that withhold, equivocate or send invalid messages.

use std::sync::Arc;

use mojave_consensus::Message;
use mojave_types::hash_value;

use crate::cluster::{Cluster, Interceptor, MILLISECOND};

/// The first `withholder_count` validators send no votes or replies. One proposal in ten of theirs lacks its
/// coin share, one in five is late, and their batches reach only some peers.
pub fn create_withholding_interceptor(cluster: &Cluster, withholder_count: usize) -> Interceptor {
    let signers: Vec<_> = (0..withholder_count).map(|index| cluster.keys.create_signer(index)).collect();
    Box::new(move |from, to, message| {
        let Some(signer) = signers.get(from) else { return Some(0) };
        match message {
            Message::Proposal(proposal) => match hash_value("fault", &proposal.vertex.id).0 {
                [0..25, ..] => {
                    let vertex = mojave_consensus::Vertex {
                        coin_share: Default::default(),
                        ..proposal.vertex.clone()
                    };
                    *proposal = Arc::new(signer.sign_vertex(vertex, proposal.sequence));
                    Some(0)
                }
                [25..75, delay, ..] => Some(u64::from(delay) % 100 * MILLISECOND),
                _ => Some(0),
            },
            Message::Batch(batch) => (usize::from(batch.digest().0[0]) % 10 != to).then_some(0),
            Message::FenceQuery { .. }
            | Message::FetchVertices(_)
            | Message::FetchRounds { .. }
            | Message::FetchBatches { .. } => Some(0),
            _ => None,
        }
    })
}
