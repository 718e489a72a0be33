//! Replaces the unsigned fields of a message with other values that its recipient accepts.

use mojave_consensus::{Evidence, Message, Progress};
use mojave_sync::{Message as SyncMessage, Offer, SnapshotScope};
use mojave_types::{Certificate, Round};
use mojave_validator::PeerMessage;
use rand::{Rng, RngExt};

use super::floods::MAX_ROUND;
use super::observations::Observations;
use crate::sampling::{choose_one, draw_size};

/// No message has more counters.
const FIELD_COUNT: usize = 4;
const MAX_OFFSET: usize = 256;
const MAX_DESCENDANT_COUNT: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FieldValue {
    /// Zero, empty or absent.
    Lowest,
    Highest,
    /// The true value plus this.
    Offset(i64),
}

impl FieldValue {
    fn draw(rng: &mut impl Rng) -> Self {
        let offset = Self::Offset(choose_one(&[-1, 0, 1], rng) * draw_size(MAX_OFFSET, rng) as i64);
        choose_one(&[Self::Lowest, Self::Highest, offset], rng)
    }

    fn alter_counter(self, counter: &mut u64, max_value: u64) {
        *counter = match self {
            Self::Lowest => 0,
            Self::Highest => max_value,
            Self::Offset(offset) => counter.saturating_add_signed(offset).min(max_value),
        };
    }

    /// Returns a valid certificate of the newest block or an older one, unless the true one stays.
    fn choose_certificate(self, observations: &Observations) -> Option<Certificate> {
        let age = match self {
            Self::Offset(0) => return None,
            Self::Highest | Self::Offset(1..) => 0,
            Self::Offset(offset) => offset.unsigned_abs().min(MAX_DESCENDANT_COUNT),
            Self::Lowest => MAX_DESCENDANT_COUNT,
        };
        observations.build_padded_certificate(age as usize)
    }
}

/// A value for each counter of a message, in the order of its fields. The first also decides its other contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Distortion([FieldValue; FIELD_COUNT]);

impl Distortion {
    pub fn draw(rng: &mut impl Rng) -> Self {
        let (shared, is_consistent) = (FieldValue::draw(rng), rng.random());
        Self(std::array::from_fn(|_| if is_consistent { shared } else { FieldValue::draw(rng) }))
    }

    fn is_lowest(self) -> bool {
        self.0[0] == FieldValue::Lowest
    }

    fn alter_counters<const COUNT: usize>(self, counters: [&mut u64; COUNT], max_value: u64) {
        self.0.into_iter().zip(counters).for_each(|(value, counter)| value.alter_counter(counter, max_value));
    }

    fn alter_consensus_message(self, message: &mut Message) {
        if let Message::Rounds { progress, .. }
        | Message::Progress { progress, .. }
        | Message::FenceReply { progress, .. } = message
        {
            let Progress { round, required_round, commit_round, oldest_round } = progress;
            let rounds = [round, required_round, commit_round, oldest_round];
            self.alter_counters(rounds.map(|Round(round)| round), MAX_ROUND);
        }
        match message {
            Message::Vertices(evidence) | Message::Rounds { evidence, .. } if self.is_lowest() => {
                *evidence = Evidence::default()
            }
            Message::Vertices(evidence) | Message::Rounds { evidence, .. } => {
                if let FieldValue::Offset(offset @ ..0) = self.0[0] {
                    evidence.proposals.truncate(offset.unsigned_abs() as usize);
                    evidence.votes.clear();
                }
            }
            Message::FenceReply { votes, .. } if self.is_lowest() => votes.clear(),
            Message::FetchRounds { first_round } => self.alter_counters([&mut first_round.0], MAX_ROUND),
            Message::FetchBatches { is_bulk: flag, .. }
            | Message::FetchedBatch { is_bulk: flag, .. }
            | Message::Progress { needs_reply: flag, .. } => *flag = !self.is_lowest(),
            Message::Ping { sent_at } | Message::Pong { sent_at } => self.alter_counters([sent_at], u64::MAX),
            _ => {}
        }
    }

    fn alter_sync_message(self, message: &mut SyncMessage, observations: &Observations) {
        match message {
            SyncMessage::GetOffer { search_id, base, above, min_height } => {
                let own_base = *base;
                self.alter_counters([&mut base.0, &mut above.0, &mut min_height.0], u64::MAX);
                // The answer omits changes that the wrapped validator lacks, so it must not match that validator's search.
                if *base > own_base {
                    *search_id = !*search_id;
                }
            }
            SyncMessage::Offer { offer, .. } if self.is_lowest() => *offer = None,
            SyncMessage::Offer { offer, .. } => {
                if let Some(certificate) = self.0[0].choose_certificate(observations) {
                    *offer = Some(Box::new(Offer {
                        scope: SnapshotScope {
                            height: certificate.header.height,
                            ..SnapshotScope::default()
                        },
                        certificate,
                        position: Vec::new(),
                        changed_sections: Default::default(),
                    }));
                }
            }
            SyncMessage::RenewLease { height: Some(height) } => {
                self.alter_counters([&mut height.0], u64::MAX)
            }
            &mut SyncMessage::Manifest { subject, .. } if self.is_lowest() => {
                *message = SyncMessage::Unavailable { subject, index: None }
            }
            &mut SyncMessage::Chunk { subject, index, .. } if self.is_lowest() => {
                *message = SyncMessage::Unavailable { subject, index: Some(index) }
            }
            SyncMessage::Manifest { chunks, .. } => {
                for chunk in chunks {
                    let mut size_bytes = chunk.size_bytes.into();
                    self.alter_counters([&mut size_bytes], u32::MAX.into());
                    chunk.size_bytes = size_bytes as u32;
                }
            }
            SyncMessage::Probe { sent_at } | SyncMessage::ProbeReply { sent_at } => {
                self.alter_counters([sent_at], u64::MAX)
            }
            _ => {}
        }
    }

    pub fn alter_message(self, message: &mut PeerMessage, observations: &Observations) {
        match message {
            PeerMessage::Consensus(message) => self.alter_consensus_message(message),
            PeerMessage::Sync(message) => self.alter_sync_message(message, observations),
            PeerMessage::GetCertificate { certified, executed } => {
                self.alter_counters([&mut certified.0, &mut executed.0], u64::MAX)
            }
            PeerMessage::Certificate(certificate) => {
                if let Some(other) = self.0[0].choose_certificate(observations) {
                    **certificate = other;
                }
            }
            PeerMessage::ChannelPull(pull) => self.alter_counters(
                [&mut pull.first_sequence, &mut pull.sent_count, &mut pull.acknowledged_count],
                u64::MAX,
            ),
            PeerMessage::Volume(mojave_volume::Message::Pages { proof, .. }) if self.is_lowest() => {
                *proof = None
            }
            _ => {}
        }
    }
}
