//! How much of the protocol thread each peer may use for each kind of message.

use mojave_types::{Micros, RateLimiters, ValidatorId};

use crate::cost::{self, Cost};
use crate::message::PeerMessage;

/// 2% of the thread, and one second's worth at once.
const COST_PER_S: Cost = 20_000_000;

/// Each kind has its own budget, so that an honest peer that exhausts one is still heard on the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BudgetKind {
    Verdicts,
    BlockSignature,
    GetCertificate,
    Certificate,
    Bundle,
    ChannelPull,
}

impl BudgetKind {
    /// Returns `None` for the messages of consensus, state transfer and volumes, which have budgets of their own.
    pub fn for_message(message: &PeerMessage) -> Option<Self> {
        match message {
            PeerMessage::Consensus(_) | PeerMessage::Sync(_) | PeerMessage::Volume(_) => None,
            PeerMessage::BatchesVerified(_) => Some(Self::Verdicts),
            PeerMessage::BlockSignature(_) => Some(Self::BlockSignature),
            PeerMessage::GetCertificate { .. } => Some(Self::GetCertificate),
            PeerMessage::Certificate(_) => Some(Self::Certificate),
            PeerMessage::Bundle { .. } => Some(Self::Bundle),
            PeerMessage::ChannelPull(_) => Some(Self::ChannelPull),
        }
    }
}

/// A message beyond its budget is dropped. The protocol tolerates the loss of any.
pub(crate) struct PeerBudgets(RateLimiters<(ValidatorId, BudgetKind)>);

impl PeerBudgets {
    pub fn new() -> Self {
        Self(RateLimiters::new(COST_PER_S, COST_PER_S))
    }

    pub fn has_credit(&self, from: ValidatorId, kind: BudgetKind, now: Micros) -> bool {
        self.0.has_credit(&(from, kind), now)
    }

    /// Charges for one message, and for the `work` that it caused.
    pub fn charge_message(&mut self, from: ValidatorId, kind: BudgetKind, work: Cost, now: Micros) {
        self.0.spend((from, kind), cost::MESSAGE + work, now);
    }
}
