//! Shares a part of the protocol thread among the messages of peers.

use mojave_consensus::Message as ConsensusMessage;
use mojave_flow::{Capacity, FairClass, PacedQueue};
use mojave_sync::Message as SyncMessage;
use mojave_types::{Micros, ValidatorId};

use crate::cost::{self, Cost};
use crate::message::PeerMessage;

/// A third of the thread, and 20 ms at once for each class. Work that every round or block needs only once is free.
const CAPACITY: Capacity =
    Capacity { cost_per_s: 333_000_000, burst_cost: 20_000_000, quantum: 200_000, max_bytes: 8 << 20 };
/// Each message counts as at least this size, which keeps a backlog of small and expensive ones short.
const MIN_MESSAGE_BYTES: usize = 8 << 10;

/// Faulty validators can make an honest one send more messages of some kinds. Each kind has a share of its own, so
/// those delay no others.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum MessageKind {
    /// What a validator sends in every round or for every block.
    Vote,
    ConsensusRequest,
    ConsensusReply,
    GetCertificate,
    Certificate,
    Bundle,
    ChannelPull,
    Offer,
    Transfer,
    Volume,
    Handovers,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct PeerClass {
    pub peer: ValidatorId,
    pub kind: MessageKind,
}

impl FairClass for PeerClass {
    fn get_weight(&self) -> u32 {
        match self.kind {
            MessageKind::Vote => 96,
            MessageKind::ConsensusReply | MessageKind::Bundle => 16,
            MessageKind::Transfer => 2,
            MessageKind::ConsensusRequest
            | MessageKind::GetCertificate
            | MessageKind::Certificate
            | MessageKind::ChannelPull
            | MessageKind::Offer
            | MessageKind::Handovers
            | MessageKind::Volume => 1,
        }
    }
}

impl PeerClass {
    pub fn for_message(peer: ValidatorId, message: &PeerMessage) -> Self {
        let kind = match message {
            PeerMessage::Consensus(
                ConsensusMessage::Batch(_) | ConsensusMessage::Proposal(_) | ConsensusMessage::Votes(_),
            )
            | PeerMessage::BatchesVerified(_)
            | PeerMessage::BlockSignature(_)
            | PeerMessage::TentativeSignature(_)
            | PeerMessage::PrepareSignature { .. } => MessageKind::Vote,
            PeerMessage::Consensus(
                ConsensusMessage::Vertices(_)
                | ConsensusMessage::Rounds { .. }
                | ConsensusMessage::FetchedBatch { .. },
            ) => MessageKind::ConsensusReply,
            PeerMessage::Consensus(_) => MessageKind::ConsensusRequest,
            PeerMessage::GetCertificate { .. } | PeerMessage::GetValidHeights => MessageKind::GetCertificate,
            PeerMessage::Certificate(_) | PeerMessage::ValidHeights(_) => MessageKind::Certificate,
            PeerMessage::Bundle { .. } | PeerMessage::BundleSignature(_) => MessageKind::Bundle,
            PeerMessage::ChannelPull(_) => MessageKind::ChannelPull,
            PeerMessage::Sync(
                SyncMessage::GetOffer { .. }
                | SyncMessage::Offer { .. }
                | SyncMessage::CheckpointOffer { .. },
            ) => MessageKind::Offer,
            PeerMessage::Sync(_) => MessageKind::Transfer,
            PeerMessage::Volume(_) => MessageKind::Volume,
            PeerMessage::Handovers(_) => MessageKind::Handovers,
        };
        Self { peer, kind }
    }
}

pub(crate) struct PeerQueue(PacedQueue<PeerClass, Box<PeerMessage>>);

impl PeerQueue {
    pub fn new() -> Self {
        Self(PacedQueue::new(CAPACITY))
    }

    /// Returns `message` if its class is within its share, and otherwise queues it. A full queue drops messages of the
    /// longest class. The protocol tolerates the loss of any.
    pub fn admit_message(
        &mut self,
        class: PeerClass,
        message: PeerMessage,
        now: Micros,
    ) -> Option<PeerMessage> {
        if self.0.can_run(&class, now) {
            return Some(message);
        }
        let size_bytes = borsh::object_length(&message).unwrap_or(0).max(MIN_MESSAGE_BYTES);
        self.0.push(class, Box::new(message), size_bytes, now);
        None
    }

    /// Returns a queued message whose turn has come.
    pub fn pop_message(&mut self, now: Micros) -> Option<(PeerClass, PeerMessage)> {
        self.0.pop(now).map(|(class, message)| (class, *message))
    }

    /// Charges for one message, and for the `work` that it caused.
    pub fn charge_message(&mut self, class: PeerClass, work: Cost, now: Micros) {
        self.0.charge(&class, cost::MESSAGE + work, now);
    }

    pub fn get_turn_time(&self) -> Option<Micros> {
        self.0.get_turn_time()
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::{ShardId, ValidatorIndex};

    use super::MessageKind::*;
    use super::*;

    /// Three validators of each of 16 shards flood every kind that they may send. The own shard is 0.
    #[test]
    fn votes_and_bundles_do_not_wait_while_every_faulty_validator_floods() {
        let create_class = |shard, index, kind| PeerClass {
            peer: ValidatorId { shard: ShardId(shard), index: ValidatorIndex(index) },
            kind,
        };
        let mut flooding = Vec::new();
        for (shard, index) in (0..16).flat_map(|shard| (0..3).map(move |index| (shard, index))) {
            let kinds: &[_] = match shard {
                0 => &[Vote, ConsensusRequest, ConsensusReply, GetCertificate, Certificate],
                _ => &[Bundle, ChannelPull],
            };
            flooding.extend(
                kinds.iter().chain(&[Offer, Transfer, Volume]).map(|kind| create_class(shard, index, *kind)),
            );
        }
        let mut queue = PeerQueue::new();
        flooding.iter().for_each(|class| queue.charge_message(*class, 1_000_000_000_000, 0));
        // In every round of 50 ms: 100 messages of each member, and one bundle or certificate of each other validator.
        for now in (0..60_000_000).step_by(50_000) {
            for (shard, index) in (0..16).flat_map(|shard| (3..10).map(move |index| (shard, index))) {
                let (kind, work) = if shard == 0 { (Vote, 400_000) } else { (Bundle, 80_000) };
                let class = create_class(shard, index, kind);
                assert!(queue.0.can_run(&class, now), "a message of {} waits at {now}", class.peer);
                queue.charge_message(class, work, now);
            }
        }
    }
}
