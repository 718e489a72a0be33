//! Watches what honest validators sign. It reports a conflict at once, long before it could fork a history.

use std::collections::{BTreeMap, BTreeSet};

use mojave_consensus::{Message, VertexId, VertexRef};
use mojave_crypto::Digest;
use mojave_types::{Height, ShardId, ValidatorId};
use mojave_validator::PeerMessage;

#[derive(Default)]
pub struct SignatureMonitor {
    headers: BTreeMap<(ShardId, Height), Digest>,
    votes: BTreeMap<(ValidatorId, VertexId), Digest>,
    /// A rollback that no replying peer can reveal counts among the f faults.
    rolled_back: BTreeSet<ValidatorId>,
}

impl SignatureMonitor {
    pub fn excuse_rollback(&mut self, validator: ValidatorId) {
        self.rolled_back.insert(validator);
    }

    fn observe_vote(&mut self, voter: ValidatorId, vote: VertexRef) -> Result<(), String> {
        let first_digest = *self.votes.entry((voter, vote.id)).or_insert(vote.digest);
        if first_digest == vote.digest || self.rolled_back.contains(&voter) {
            return Ok(());
        }
        Err(format!("honest validator {voter} signed two vertices for {:?}", vote.id))
    }

    pub fn observe(&mut self, sender: ValidatorId, message: &PeerMessage) -> Result<(), String> {
        match message {
            PeerMessage::BlockSignature(signature) => {
                let first_hash =
                    *self.headers.entry((sender.shard, signature.height)).or_insert(signature.header_hash);
                if first_hash == signature.header_hash {
                    return Ok(());
                }
                Err(format!(
                    "honest validators of shard {} signed two headers at height {}",
                    sender.shard, signature.height
                ))
            }
            PeerMessage::Consensus(Message::Proposal(proposal)) => {
                self.observe_vote(sender, proposal.vertex.compute_reference())
            }
            PeerMessage::Consensus(Message::Votes(votes)) => {
                votes.references.iter().try_for_each(|vote| self.observe_vote(sender, *vote))
            }
            _ => Ok(()),
        }
    }
}
