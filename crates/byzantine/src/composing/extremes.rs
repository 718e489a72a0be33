//! Replaces the unsigned fields of a message with the lowest or the highest values that its recipient accepts.

use mojave_consensus::{Evidence, Message, Progress};
use mojave_sync::{Message as SyncMessage, Offer, SnapshotScope};
use mojave_types::{Height, Round};
use mojave_validator::PeerMessage;

use super::floods::MAX_ROUND;
use super::observations::Observations;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extreme {
    /// Zero, empty or absent.
    Lowest,
    Highest,
}

impl Extreme {
    fn choose<T>(self, lowest: T, highest: T) -> T {
        if self == Self::Lowest { lowest } else { highest }
    }

    fn get_counter(self) -> u64 {
        self.choose(0, u64::MAX)
    }

    fn alter_consensus_message(self, message: &mut Message) {
        let round = Round(self.choose(0, MAX_ROUND));
        if let Message::Rounds { progress, .. }
        | Message::Progress { progress, .. }
        | Message::FenceReply { progress, .. } = message
        {
            *progress = Progress { round, required_round: round, commit_round: round, oldest_round: round };
        }
        match message {
            Message::Vertices(evidence) | Message::Rounds { evidence, .. } if self == Self::Lowest => {
                *evidence = Evidence::default()
            }
            Message::FenceReply { votes, .. } if self == Self::Lowest => votes.clear(),
            Message::FetchRounds { first_round } => *first_round = round,
            Message::Ping { sent_at } | Message::Pong { sent_at } => *sent_at = self.get_counter(),
            _ => {}
        }
    }

    fn alter_sync_message(self, message: &mut SyncMessage, observations: &Observations) {
        match message {
            SyncMessage::Offer { offer, .. } => {
                let newest = observations.certificate.clone().map(|certificate| Offer {
                    scope: SnapshotScope { height: certificate.header.height, ..SnapshotScope::default() },
                    certificate,
                    position: Vec::new(),
                    changed_sections: Default::default(),
                });
                *offer = self.choose(None, newest.map(Box::new));
            }
            &mut SyncMessage::Manifest { subject, .. } if self == Self::Lowest => {
                *message = SyncMessage::Unavailable { subject, index: None }
            }
            &mut SyncMessage::Chunk { subject, index, .. } if self == Self::Lowest => {
                *message = SyncMessage::Unavailable { subject, index: Some(index) }
            }
            SyncMessage::Manifest { chunks, .. } => {
                chunks.iter_mut().for_each(|chunk| chunk.size_bytes = u32::MAX)
            }
            SyncMessage::Probe { sent_at } | SyncMessage::ProbeReply { sent_at } => {
                *sent_at = self.get_counter()
            }
            _ => {}
        }
    }

    pub fn alter_message(self, message: &mut PeerMessage, observations: &Observations) {
        match message {
            PeerMessage::Consensus(message) => self.alter_consensus_message(message),
            PeerMessage::Sync(message) => self.alter_sync_message(message, observations),
            PeerMessage::GetCertificate { certified, executed } => {
                (*certified, *executed) = (Height(0), Height(self.get_counter()))
            }
            PeerMessage::Certificate(certificate) => {
                if let Some(other) = observations.build_padded_certificate(self.choose(16, 0)) {
                    **certificate = other;
                }
            }
            PeerMessage::ChannelPull(pull) => {
                [pull.first_sequence, pull.sent_count, pull.acknowledged_count] = [self.get_counter(); 3]
            }
            _ => {}
        }
    }
}
