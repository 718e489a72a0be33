//! Watches what honest validators sign. It reports a conflict at once, long before it could fork a history.

use std::collections::{BTreeMap, BTreeSet};

use mojave_consensus::{Message, VertexId, VertexRef};
use mojave_crypto::Digest;
use mojave_types::{CommitteeSize, Height, ShardId, ValidatorId, ValidatorSet};
use mojave_validator::{BlockSignature, PeerMessage};

#[derive(Default)]
pub struct SignatureMonitor {
    headers: BTreeMap<(ShardId, Height), Digest>,
    tentative_signers: BTreeMap<(ShardId, Height, Digest), ValidatorSet>,
    votes: BTreeMap<(ValidatorId, u32, VertexId), Digest>,
    /// A rollback that no replying peer can reveal counts among the f faults.
    rolled_back: BTreeSet<ValidatorId>,
}

impl SignatureMonitor {
    pub fn excuse_rollback(&mut self, validator: ValidatorId) {
        self.rolled_back.insert(validator);
    }

    /// Forgets what the previous generation of `network` has signed after its cut.
    pub fn start_generation(&mut self, network: &mojave_types::Network) {
        self.headers.retain(|(shard, height), _| {
            *height <= network.get_last_kept_height(*shard, network.get_generation() - 1)
        });
        (self.tentative_signers, self.votes) = Default::default();
    }

    pub fn find_decided_hash(&self, shard: ShardId, height: Height) -> Option<Digest> {
        self.headers.get(&(shard, height)).copied()
    }

    fn observe_vote(
        &mut self,
        (voter, term_index): (ValidatorId, u32),
        vote: VertexRef,
    ) -> Result<(), String> {
        let first_digest = *self.votes.entry((voter, term_index, vote.id)).or_insert(vote.digest);
        if first_digest == vote.digest || self.rolled_back.contains(&voter) {
            return Ok(());
        }
        Err(format!("honest validator {voter} signed two vertices for {:?}", vote.id))
    }

    fn observe_decided_header(&mut self, shard: ShardId, signature: &BlockSignature) -> Result<(), String> {
        let first_hash = *self.headers.entry((shard, signature.height)).or_insert(signature.header_hash);
        if first_hash == signature.header_hash {
            return Ok(());
        }
        Err(format!("honest validators of shard {shard} signed two headers at height {}", signature.height))
    }

    pub fn observe(
        &mut self,
        (sender, term_index): (ValidatorId, u32),
        message: &PeerMessage,
        size: CommitteeSize,
    ) -> Result<(), String> {
        match message {
            PeerMessage::BlockSignature(signature)
            | PeerMessage::PrepareSignature { signature, is_tentative: false } => {
                self.observe_decided_header(sender.shard, signature)
            }
            // With the faulty validators, f+1 honest ones make a certificate. Their header must be the decided one.
            PeerMessage::TentativeSignature(signature)
            | PeerMessage::BundleSignature(signature)
            | PeerMessage::PrepareSignature { signature, .. } => {
                let key = (sender.shard, signature.height, signature.header_hash);
                let signers = self.tentative_signers.entry(key).or_default();
                signers.insert(sender.index);
                if signers.len() > size.max_faulty() {
                    self.observe_decided_header(sender.shard, signature)
                } else {
                    Ok(())
                }
            }
            PeerMessage::Consensus(Message::Proposal(proposal)) => {
                self.observe_vote((sender, term_index), proposal.vertex.compute_reference())
            }
            PeerMessage::Consensus(Message::Votes(votes)) => {
                votes.references.iter().try_for_each(|vote| self.observe_vote((sender, term_index), *vote))
            }
            _ => Ok(()),
        }
    }
}
