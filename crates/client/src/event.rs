//! The results of calls.

use mojave_types::{
    AccountId, Answer, CertifiedBlock, HeaderPath, Height, PlanVerdict, Record, ShardId, ValidatorStatus,
};

use crate::{ClientError, Outcome};

/// Identifies one call of one core. Ids are consecutive from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// What f+1 validators answered at one height. It is never `Answer::Refused`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadResult {
    pub shard: ShardId,
    pub height: Height,
    pub answer: Answer,
}

/// A request's record in the bucket of `account`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestRecord {
    pub account: AccountId,
    pub shard: ShardId,
    pub record: Record,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientEvent {
    /// A submission's first certified entry, unless that is already final.
    Saved {
        call: CallId,
        outcome: Outcome,
    },
    /// The seller's certified entry of a purchase, with the seats that it has sold. It is not final, but only their
    /// delivery remains, which cannot fail. See [`crate::ClientCore::submit_with_allocation`].
    Allocated {
        call: CallId,
        outcome: Outcome,
    },
    /// The end of a submission or a proof. An outcome is final.
    Finished {
        call: CallId,
        result: Result<Outcome, ClientError>,
    },
    Read {
        call: CallId,
        result: Result<ReadResult, ClientError>,
    },
    /// `None` means that the request has not been executed so far.
    LookedUp {
        call: CallId,
        result: Result<Option<RequestRecord>, ClientError>,
    },
    PlanDecided {
        call: CallId,
        result: Result<PlanVerdict, ClientError>,
    },
    /// Verified, consecutive blocks. The next page is requested when this event is taken.
    Blocks {
        call: CallId,
        result: Result<Vec<CertifiedBlock>, ClientError>,
    },
    ValidatorStatus {
        call: CallId,
        result: Result<Box<ValidatorStatus>, ClientError>,
    },
    HeaderPath {
        call: CallId,
        result: Result<HeaderPath, ClientError>,
    },
    /// They are not verified.
    AdditionSignatures {
        call: CallId,
        result: Result<Vec<mojave_crypto::Signature>, ClientError>,
    },
}

impl ClientEvent {
    pub fn call(&self) -> CallId {
        match self {
            Self::Saved { call, .. }
            | Self::Allocated { call, .. }
            | Self::Finished { call, .. }
            | Self::Read { call, .. }
            | Self::LookedUp { call, .. }
            | Self::PlanDecided { call, .. }
            | Self::Blocks { call, .. }
            | Self::HeaderPath { call, .. }
            | Self::AdditionSignatures { call, .. }
            | Self::ValidatorStatus { call, .. } => *call,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientCounters {
    /// Submissions and watches that were sent again because a validator was silent or failed.
    pub resends: u64,
    pub refusals: u64,
    /// Replies that did not decode or verify, or that contradicted a quorum.
    pub invalid_replies: u64,
    pub verified_certificates: u64,
}
