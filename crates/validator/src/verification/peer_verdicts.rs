//! Which peers have reported which batches as valid.

use std::collections::VecDeque;

use hashbrown::HashMap;
use mojave_crypto::Digest;
use mojave_types::{CommitteeSize, ValidatorIndex, ValidatorSet};

/// How many of one peer's verdicts are remembered.
const MAX_VERDICTS_PER_PEER: usize = 256;

pub(super) struct PeerVerdicts {
    verifiers: HashMap<Digest, ValidatorSet>,
    /// The batches of each peer's verdicts, oldest first.
    digests: Vec<VecDeque<Digest>>,
}

impl PeerVerdicts {
    pub fn new(size: CommitteeSize) -> Self {
        Self { verifiers: HashMap::new(), digests: vec![VecDeque::new(); size.0] }
    }

    pub fn insert(&mut self, from: ValidatorIndex, digests: &[Digest]) {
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
    }

    /// Returns the validators that claim the batch to be valid. `author` does so by proposing it.
    pub fn get_verifiers(&self, author: ValidatorIndex, digest: &Digest) -> ValidatorSet {
        let mut verifiers = self.verifiers.get(digest).copied().unwrap_or_default();
        verifiers.insert(author);
        verifiers
    }
}
