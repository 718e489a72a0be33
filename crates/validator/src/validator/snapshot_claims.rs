//! Whose word counts for a snapshot without a certified root.
//!
//! f+1 equal claims prove such a snapshot only if at most f keys of the committee are faulty. That does not hold for long
//! after a handover, since nobody guards a retired key.

use mojave_sync::{Message, Offer, Subject};
use mojave_types::ValidatorId;

use super::Validator;

impl Validator {
    /// Returns false if `message` is an unproven claim about a snapshot that must not count toward f+1.
    pub(super) fn may_trust_claim(&self, from: ValidatorId, message: &Message) -> bool {
        match message {
            Message::Offer { offer: Some(offer), .. } => {
                !self.has_checkpoint_of_term(offer) && self.terms.may_trust_peer(&self.config, from)
            }
            Message::Manifest { subject: Subject::Snapshot(_), .. } => {
                self.terms.may_trust_peer(&self.config, from)
            }
            _ => true,
        }
    }

    /// Returns whether the committee that continues from `offer` has certified a checkpoint, by the executed state. Its correct
    /// members then offer only those. So this also holds against the keys that an unknown handover has retired.
    fn has_checkpoint_of_term(&self, offer: &Offer) -> bool {
        let (executor, id) = (self.pipeline.executor(), self.config.id);
        let term = self.config.network.get_term(id.shard, offer.scope.height.saturating_add(1));
        let certified_height = executor.get_checkpoint_status(id.index).certified_height;
        !executor.is_before_restore()
            && !executor.awaits_first_block()
            && certified_height.is_some_and(|height| height + 1 >= term.first_height)
    }
}
