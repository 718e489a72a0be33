//! Votes, but signs only every third block, shows that signature to a few peers only, and serves no certificates.

use mojave_types::{ShardId, ValidatorSet};
use mojave_validator::PeerMessage;

use crate::context::Context;
use crate::strategy::Strategy;

pub(crate) struct SkipSignatures;

impl Strategy for SkipSignatures {
    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
        context: &mut Context,
    ) {
        match &message {
            PeerMessage::BlockSignature(signature) | PeerMessage::TentativeSignature(signature)
                if signature.height.0 % 3 == 0 =>
            {
                let favored = ValidatorSet::full(context.network.committee_size.weak_quorum());
                context.send_faulty(shard, ValidatorSet(to.0 & favored.0), message, 0);
            }
            PeerMessage::BlockSignature(_)
            | PeerMessage::TentativeSignature(_)
            | PeerMessage::PrepareSignature { .. }
            | PeerMessage::BundleSignature(_)
            | PeerMessage::Certificate(_) => context.fault_count += 1,
            _ => context.send(shard, to, message),
        }
    }
}
