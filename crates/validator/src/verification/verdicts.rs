//! The exchange of verdicts: which validators have found which batches valid.

use std::collections::VecDeque;

use hashbrown::HashMap;
use mojave_crypto::Digest;
use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

use crate::cost::{self, Cost};
use crate::message::PeerMessage;
use crate::outbox::Outbox;

/// How many of one peer's verdicts are remembered.
const MAX_VERDICTS_PER_PEER: usize = 256;

pub(crate) struct Verdicts {
    verifiers: HashMap<Digest, ValidatorSet>,
    /// The batches of each peer's verdicts, oldest first.
    digests: Vec<VecDeque<Digest>>,
    /// This validator's own verdicts, and the latest time to send them.
    unsent: Option<(Vec<Digest>, Micros)>,
}

impl Verdicts {
    pub fn new(size: CommitteeSize) -> Self {
        Self { verifiers: HashMap::new(), digests: vec![VecDeque::new(); size.0], unsent: None }
    }

    pub fn handle_verdicts(&mut self, from: ValidatorIndex, digests: &[Digest]) -> Cost {
        let order = &mut self.digests[from.index()];
        for digest in digests.iter().take(MAX_VERDICTS_PER_PEER) {
            if self.verifiers.entry(*digest).or_default().insert(from) {
                order.push_back(*digest);
            }
            if order.len() > MAX_VERDICTS_PER_PEER
                && let Some(oldest) = order.pop_front()
                && let Some(verifiers) = self.verifiers.get_mut(&oldest)
            {
                verifiers.remove(from);
                if verifiers.is_empty() {
                    self.verifiers.remove(&oldest);
                }
            }
        }
        2 * cost::TABLE_ENTRY * digests.len() as Cost
    }

    pub fn list_verifiers(&self, digest: &Digest) -> ValidatorSet {
        self.verifiers.get(digest).copied().unwrap_or_default()
    }

    pub fn push_own(&mut self, digest: Digest, deadline: Micros) {
        self.unsent.get_or_insert((Vec::new(), deadline)).0.push(digest);
    }

    /// Makes the next [`Self::poll`] send the own verdicts.
    pub fn expedite(&mut self, now: Micros) {
        self.unsent.iter_mut().for_each(|(_, deadline)| *deadline = now);
    }

    /// Sends the own verdicts, if possible together with another message, also one that still waits for the log.
    pub fn poll(&mut self, outbox: &mut Outbox, now: Micros) {
        let is_due = |(_, deadline): &mut (_, Micros)| {
            outbox.has_broadcast() || now >= *deadline && !outbox.has_held()
        };
        if let Some((digests, _)) = self.unsent.take_if(is_due) {
            outbox.broadcast(PeerMessage::BatchesVerified(digests));
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.unsent.as_ref().map(|(_, deadline)| *deadline)
    }
}
