//! Defers the operations that a replay of entries cannot repeat, until the archive can be restored by execution.
//!
//! The state has no checkpoint after an activation from protocol 4 or older, or after a replay of entries. One such operation,
//! which a faulty validator could order, would then end every restore from the archive alone.

use mojave_types::{Item, OverloadCause, ValidatorIndex, ValidatorSet};

use super::Executor;
use crate::block::RefusedItem;

impl Executor {
    /// Returns whether it defers those operations, and lacks the attestation of `validator`.
    pub fn lacks_archive_attestation(&self, validator: ValidatorIndex) -> bool {
        self.archive_attesters.is_some_and(|attesters| !attesters.contains(validator))
    }

    pub(super) fn close_archive_gate(&mut self) {
        self.archive_attesters = self.protocol.awaits_restorable_archive.then(ValidatorSet::default);
    }

    pub(super) fn count_archive_attestation(&mut self, author: ValidatorIndex) {
        let min_count = self.network.committee_size.weak_quorum();
        self.archive_attesters.take_if(|attesters| attesters.insert(author) && attesters.len() >= min_count);
    }

    /// Returns whether `item` must wait. The sender of a request gets a refusal, and that of a proposal repeats it.
    #[cold]
    pub(super) fn defer_item(&mut self, item: &Item) -> bool {
        let Item::Request(signed) = item else { return matches!(item, Item::Proposal(_)) };
        let is_deferred = signed.request.get_min_version().get_config().has_checkpoints;
        if is_deferred {
            let (key, signature, refusal) =
                (signed.request.key, Some(signed.signature), OverloadCause::NotReady.into());
            self.block.refusals.push(RefusedItem { key, account: key.account, signature, refusal });
        }
        is_deferred
    }
}
