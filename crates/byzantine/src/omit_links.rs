//! Links only a bare quorum of parents, always omitting the same authors, to shrink the eligible set.

use mojave_consensus::Message;
use mojave_types::{ShardId, ValidatorSet};
use mojave_validator::PeerMessage;

use crate::context::Context;
use crate::strategy::Strategy;

pub(crate) struct OmitLinks;

impl Strategy for OmitLinks {
    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
        context: &mut Context,
    ) {
        let PeerMessage::Consensus(Message::Proposal(proposal)) = &message else {
            return context.send(shard, to, message);
        };
        let quorum = context.network.committee_size.quorum();
        context.send_altered_proposal(to, proposal, |vertex| {
            vertex.parents.truncate(quorum);
            vertex.weak_links.clear();
        });
    }
}
