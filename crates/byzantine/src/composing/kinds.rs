//! Groups peer messages for the tactics that treat all messages of one kind alike.

use borsh::BorshSerialize;
use mojave_consensus::Message;
use mojave_validator::PeerMessage;

/// The tag of a `PeerMessage`, and that of the message of a component inside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MessageKind(pub u16);

pub fn is_reply(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Consensus(Message::Vertices(_) | Message::Rounds { .. } | Message::FetchedBatch { .. })
            | PeerMessage::Certificate(_)
            | PeerMessage::Bundle { .. }
            | PeerMessage::BundleSignature(_)
            | PeerMessage::Sync(mojave_sync::Message::Chunk { .. })
    )
}

impl MessageKind {
    pub const REPLY: Self = Self(u16::MAX);

    /// With `groups_replies`, the replies to all fetches and pulls are one kind.
    pub fn classify(message: &PeerMessage, groups_replies: bool) -> Self {
        if groups_replies && is_reply(message) {
            return Self::REPLY;
        }
        let mut tags = [0; 2];
        let is_nested =
            matches!(message, PeerMessage::Consensus(_) | PeerMessage::Sync(_) | PeerMessage::Volume(_));
        // The encoding fails as soon as it has filled the slice.
        let _ = message.serialize(&mut &mut tags[..1 + usize::from(is_nested)]);
        Self(u16::from_be_bytes(tags))
    }
}

/// The kinds of messages that together contribute one thing to a committee.
#[derive(Clone, Copy)]
pub enum Service {
    Voting,
    Certification,
    Verification,
    Relay,
}

impl Service {
    pub const ALL: [Self; 4] = [Self::Voting, Self::Certification, Self::Verification, Self::Relay];

    pub fn classify(message: &PeerMessage) -> Option<Self> {
        match message {
            PeerMessage::Consensus(Message::Votes(_)) => Some(Self::Voting),
            PeerMessage::BlockSignature(_)
            | PeerMessage::TentativeSignature(_)
            | PeerMessage::PrepareSignature { .. }
            | PeerMessage::BundleSignature(_)
            | PeerMessage::Certificate(_) => Some(Self::Certification),
            PeerMessage::BatchesVerified(_) => Some(Self::Verification),
            PeerMessage::Bundle { .. } | PeerMessage::ChannelPull(_) => Some(Self::Relay),
            _ => None,
        }
    }
}
