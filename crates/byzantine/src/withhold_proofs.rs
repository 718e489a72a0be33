//! Makes a checkpoint that only the coalition can prove, offers it to a correct validator that returns, and serves no download.
//!
//! While one correct validator is absent, a block's certificate needs a signature of the coalition. So the members sign only
//! for each other from the first attestation of a checkpoint on, until that validator has caught up without them.

use std::collections::BTreeMap;

use mojave_consensus::{Batch, GC_DEPTH, Message};
use mojave_sync::Message as SyncMessage;
use mojave_types::{
    Attestation, Height, Item, Round, ShardId, ValidatorId, ValidatorIndex, ValidatorSet, decode,
};
use mojave_validator::PeerMessage;

use crate::context::Context;
use crate::strategy::Strategy;

#[derive(Default)]
pub(crate) struct WithholdProofs {
    /// The round of the newest proposal of each member of the committee.
    proposed_rounds: BTreeMap<ValidatorIndex, Round>,
    /// While it withholds: the absent validator, and the height of the checkpoint.
    target: Option<(ValidatorIndex, Height)>,
}

fn find_attested_height(batch: &Batch) -> Option<Height> {
    decode::<Vec<Item>>(batch.bytes()).ok()?.iter().find_map(|item| match item {
        Item::Attestation(Attestation::Checkpoint(root)) => Some(root.height),
        _ => None,
    })
}

impl WithholdProofs {
    /// Returns a correct validator that has been silent for so many rounds that it may need a state sync. After the shorter
    /// absence its peers still have the log, and after the longer one they have released it.
    fn find_absent_validator(&self, context: &Context) -> Option<ValidatorIndex> {
        let min_round_count =
            if context.coalition.seed.is_multiple_of(3) { GC_DEPTH / 4 } else { 3 * GC_DEPTH };
        let newest_round = *self.proposed_rounds.values().max()?;
        let get_round = |index: &ValidatorIndex| self.proposed_rounds.get(index).copied().unwrap_or_default();
        let mut correct = context.list_correct(context.id.shard).iter();
        correct.find(|index| newest_round.count_since(get_round(index)) >= min_round_count)
    }

    fn observe_message(&mut self, from: ValidatorIndex, message: &PeerMessage, context: &Context) {
        match message {
            PeerMessage::Consensus(Message::Proposal(proposal)) => {
                self.proposed_rounds.insert(from, proposal.vertex.id.round);
            }
            PeerMessage::Consensus(Message::Batch(batch)) if self.target.is_none() => {
                self.target = self
                    .find_absent_validator(context)
                    .and_then(|index| Some((index, find_attested_height(batch)?)));
            }
            PeerMessage::BlockSignature(signature) | PeerMessage::TentativeSignature(signature) => {
                self.target.take_if(|(index, height)| *index == from && signature.height > *height);
            }
            _ => {}
        }
    }
}

impl Strategy for WithholdProofs {
    fn accepts_peer_message(
        &mut self,
        from: ValidatorId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> bool {
        if from.shard == context.id.shard {
            self.observe_message(from.index, message, context);
        }
        true
    }

    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
        context: &mut Context,
    ) {
        self.observe_message(context.id.index, &message, context);
        let is_withheld = match &message {
            PeerMessage::BlockSignature(_)
            | PeerMessage::TentativeSignature(_)
            | PeerMessage::Certificate(_) => self.target.is_some(),
            PeerMessage::Sync(SyncMessage::Page { .. } | SyncMessage::Chunk { .. }) => true,
            _ => false,
        };
        if is_withheld && shard == context.id.shard {
            context.send_faulty(shard, ValidatorSet(to.0 & context.get_members().0), message, 0);
        } else {
            context.send(shard, to, message);
        }
    }
}
