//! The contents of a consensus batch: an encoded `Vec<Item>`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::volume::RecordWitness;
use crate::{
    AccountId, Attestation, Bundle, DemandReport, EventId, ProtocolVersion, RequestKey, ShareBytes,
    SignedPlan, SignedRequest,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Request(SignedRequest),
    /// Emits the record of `key` in the bucket of `account` again, if there is one.
    Prove {
        key: RequestKey,
        account: AccountId,
    },
    Bundle(Box<Bundle>),
    Plan(Box<SignedPlan>),
    Attestation(Attestation),
    /// Does nothing but cause a block, so that ledger time passes a deadline on an otherwise idle shard.
    Tick,
    /// The highest protocol version that the author of the vertex supports.
    SupportedVersion(ProtocolVersion),
    /// Makes a sealed record, or its absence, known to the later items of the same commit.
    Witness(Box<RecordWitness>),
    /// The refusals and reads that the author of the vertex has counted.
    Demand(Box<DemandReport>),
    /// Only the control shard executes it.
    Proposal(Box<crate::SignedProposal>),
    /// Replaces `Bundle` for a committee that a handover has started. It is valid if the committee of the record has signed it,
    /// and execution ignores it unless that is the source's current record.
    RecordedBundle(Box<Bundle>, std::sync::Arc<crate::CommitteeRecord>),
    /// Of another shard.
    Handover(Box<crate::OrderedHandover>),
    /// The share of the author of the vertex in the seed of a closed draw.
    DrawShare {
        event: EventId,
        share: ShareBytes,
    },
}

impl Item {
    /// Returns the key of the record that a request or a proof reads, and the account in whose bucket that is.
    #[inline]
    pub fn find_record_subject(&self) -> Option<(RequestKey, AccountId)> {
        if let Self::Request(signed) = self {
            Some((signed.request.key, signed.request.key.account))
        } else if let Self::Prove { key, account } = self {
            Some((*key, *account))
        } else {
            None
        }
    }

    /// Returns the item that orders `bundle`, with the record of the committee that must have signed it.
    pub fn for_bundle(bundle: Box<Bundle>, network: &crate::Network) -> Self {
        match bundle.certificate.find_term(network).ok().and_then(crate::Term::get_carried_record) {
            Some(record) => Self::RecordedBundle(bundle, record.clone()),
            None => Self::Bundle(bundle),
        }
    }

    pub fn get_bundle(&self) -> Option<&Bundle> {
        if let Self::Bundle(bundle) | Self::RecordedBundle(bundle, _) = self { Some(bundle) } else { None }
    }

    /// Returns the first protocol version under which a batch may hold it. Under an earlier one that batch is skipped,
    /// as it is by a release that cannot decode the item.
    pub fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Witness(_) | Self::Attestation(Attestation::Sealed { .. }) => ProtocolVersion::V2,
            Self::Demand(_)
            | Self::DrawShare { .. }
            | Self::Proposal(_)
            | Self::RecordedBundle(..)
            | Self::Handover(_) => ProtocolVersion::V5,
            Self::Attestation(
                Attestation::Checkpoint(_)
                | Attestation::StagedWithRoot { .. }
                | Attestation::CheckpointNeeded { .. },
            ) => ProtocolVersion::V5,
            Self::Attestation(Attestation::ArchiveRestorable) => ProtocolVersion::V6,
            Self::Request(signed) => signed.request.get_min_version(),
            Self::Prove { .. }
            | Self::Bundle(_)
            | Self::Plan(_)
            | Self::Attestation(
                Attestation::Exported { .. } | Attestation::Staged { .. } | Attestation::ExportLost { .. },
            )
            | Self::Tick
            | Self::SupportedVersion(_) => ProtocolVersion::V1,
        }
    }
}
