//! More than f keys of a committee have leaked, since handovers that the validator has missed have retired them.

use mojave_consensus::Message::{Batch, FetchedBatch};
use mojave_sync::{Message, Offer, SectionSet};
use mojave_types::ProtocolVersion;
use mojave_validator::PeerMessage;

use crate::committee::Committee;

const LAGGING_INDEX: usize = 3;

/// Replaces a certified checkpoint with a snapshot that has its certificate, and the validator's old rows.
fn forge_offer(message: &PeerMessage) -> Option<PeerMessage> {
    let PeerMessage::Sync(Message::CheckpointOffer { search_id, checkpoint }) = message else { return None };
    let offer = Offer {
        certificate: checkpoint.certificate.clone(),
        scope: checkpoint.scope.clone(),
        position: checkpoint.position.clone(),
        changed_sections: SectionSet::from_partitions(&[]),
    };
    Some(PeerMessage::Sync(Message::Offer { search_id: *search_id, offer: Some(Box::new(offer)) }))
}

#[test]
fn validator_with_a_checkpoint_takes_no_snapshot_on_the_word_of_f_plus_1_keys() {
    let mut committee = Committee::start(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4]);
    committee.members[LAGGING_INDEX].validator = None;
    committee.open_accounts(1..5);
    committee.restart_member(LAGGING_INDEX, ProtocolVersion::LATEST);
    let mut forged_count = 0;
    for _ in 0..90_000 {
        committee.in_flight.retain_mut(|(from, to, message)| {
            let is_download = matches!(message, PeerMessage::Sync(Message::GetManifest { .. }));
            assert!(!is_download, "validator {from} has chosen the forged snapshot");
            if let Some(forged) = forge_offer(message) {
                (*message, forged_count) = (forged, forged_count + 1);
                return *from < 2;
            }
            *to != LAGGING_INDEX || !matches!(message, PeerMessage::Consensus(Batch(_) | FetchedBatch { .. }))
        });
        committee.run_for_ms(1);
    }
    assert!(forged_count >= 3, "the validator has got only {forged_count} offers");
}
