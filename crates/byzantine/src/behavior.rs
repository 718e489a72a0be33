//! The names of the behaviors, as flags and workload files spell them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    Withhold,
    Equivocate,
    CorruptSnapshot,
    ForgeItems,
    MutateMessages,
    OmitLinks,
    SkipSignatures,
    /// Proposes in any rounds, with any links and timestamps, and orders its clients' requests when it chooses.
    ComposeVertices,
    /// Proposes batches of any valid or invalid items: new, repeated, unreferenced or for a bare quorum.
    ComposeBatches,
    /// Shows vertices and votes to a part of the committee, and links vertices that do not exist.
    SplitCertificates,
    /// Sends every kind of fetch, pull and unsolicited message at a high rate.
    FloodRequests,
    /// Relays new segments together with executed ones, to every validator.
    PadBundles,
    /// Sends clients and peers certificates of old blocks with long chains of descendants.
    PadCertificates,
    /// The six behaviors above at once.
    Collude,
    /// Varies the recipients, delay, repetitions and values of each kind of message, around one victim.
    VaryDelivery,
    /// Has its peers log batches that never commit, keeps an idle committee running, and renews leases.
    FillDisks,
    /// Alone gets the proof of a checkpoint while a correct validator is absent, offers it, and serves none of it.
    WithholdProofs,
}

impl Behavior {
    /// These drop, delay and alter the messages of a correct validator.
    pub const FILTERING: [Self; 7] = [
        Self::Withhold,
        Self::Equivocate,
        Self::CorruptSnapshot,
        Self::ForgeItems,
        Self::MutateMessages,
        Self::OmitLinks,
        Self::SkipSignatures,
    ];

    /// These compose their own messages, as members of a coalition.
    pub const COMPOSING: [Self; 8] = [
        Self::ComposeVertices,
        Self::ComposeBatches,
        Self::SplitCertificates,
        Self::FloodRequests,
        Self::PadBundles,
        Self::PadCertificates,
        Self::Collude,
        Self::VaryDelivery,
    ];

    /// These need a long run with several checkpoints to have an effect.
    pub const AGAINST_CHECKPOINTS: [Self; 2] = [Self::FillDisks, Self::WithholdProofs];
}
