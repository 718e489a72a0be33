//! What f+1 survivors give the archiver after the other validators have certified a block and were lost.

use mojave_crypto::Digest;
use mojave_types::archive::ArchiveReply;
use mojave_types::*;
use mojave_validator::PeerMessage;

use crate::committee::Committee;

/// Returns the header hashes that member `index` signs at a poll of the archiver.
fn poll_signed_hashes(committee: &mut Committee, index: usize) -> Vec<Digest> {
    committee.replies.clear();
    committee.members[index]
        .validator
        .as_mut()
        .unwrap()
        .report_uncertified_blocks(ClientId(9), committee.now);
    committee.run_for_ms(1000);
    let signatures = committee.replies.drain(..).flat_map(|(_, reply)| match reply {
        ServerMessage::Archive(ArchiveReply::UncertifiedSignatures(signatures)) => signatures,
        _ => Vec::new(),
    });
    signatures.map(|signed| signed.header_hash).collect()
}

/// Lets members 2 and 3 certify a block that only member 0 of the others has signed, and stops them. Member 1 receives
/// nothing from `isolation_ms` after the submission on. Returns `None` if that leaves no such block.
fn lose_certificate(isolation_ms: u64) -> Option<(Committee, Digest)> {
    let mut committee = Committee::start(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4]);
    committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
    let mut signed_hash = None;
    for elapsed_ms in 0..500 {
        committee.run_for_ms(1);
        for (from, _, message) in &committee.in_flight {
            if let (0, PeerMessage::TentativeSignature(signed) | PeerMessage::BlockSignature(signed)) =
                (from, message)
            {
                signed_hash.get_or_insert(signed.header_hash);
            }
        }
        committee.in_flight.retain(|(_, to, message)| match message {
            PeerMessage::TentativeSignature(_)
            | PeerMessage::BlockSignature(_)
            | PeerMessage::Certificate(_) => *to > 1,
            _ => (*to != 0 || signed_hash.is_none()) && (*to != 1 || elapsed_ms < isolation_ms),
        });
    }
    let heights = [0, 1, 2].map(|index| committee.get_status(index).certified_height.0);
    (2..4).for_each(|index| committee.members[index].validator = None);
    committee.in_flight.clear();
    Some((committee, signed_hash.filter(|_| heights == [0, 0, 1])?))
}

#[test]
fn both_survivors_report_a_certified_block_that_one_has_signed_tentatively() {
    let mut case_count = 0;
    for (isolation_ms, restarts) in (0..40).step_by(2).flat_map(|time_ms| [(time_ms, false), (time_ms, true)])
    {
        let Some((mut committee, expected)) = lose_certificate(isolation_ms) else { continue };
        case_count += 1;
        (0..2)
            .filter(|_| restarts)
            .for_each(|index| committee.restart_member(index, ProtocolVersion::LATEST));
        let polls =
            Vec::from_iter((0..8).map(|_| [0, 1].map(|index| poll_signed_hashes(&mut committee, index))));
        assert!(polls[0].iter().all(Vec::is_empty), "a short wait is reported");
        assert_eq!(polls[7], [[expected]; 2], "isolation after {isolation_ms} ms, restart {restarts}");
    }
    assert!(case_count >= 20, "only {case_count} cases have lost a certificate");
}

#[test]
fn block_that_is_executed_for_the_archiver_is_not_signed_before_its_decision() {
    let (mut committee, expected) = lose_certificate(0).unwrap();
    (0..2).for_each(|index| committee.restart_member(index, ProtocolVersion::LATEST));
    for elapsed_ms in 0..15_000 {
        committee.members[1]
            .validator
            .as_mut()
            .unwrap()
            .report_uncertified_blocks(ClientId(9), committee.now);
        committee.run_for_ms(1);
        let is_signature = |message| {
            matches!(message, &PeerMessage::TentativeSignature(_) | &PeerMessage::BlockSignature(_))
        };
        assert!(
            !committee.in_flight.iter().any(|(from, _, message)| *from == 1 && is_signature(message)),
            "{elapsed_ms} ms"
        );
    }
    assert_eq!(poll_signed_hashes(&mut committee, 1), [expected]);

    (2..4).for_each(|index| committee.restart_member(index, ProtocolVersion::LATEST));
    committee.run_for_ms(5000);
    committee.members[3].validator = None;
    committee.open_accounts(0..1);
    assert!(poll_signed_hashes(&mut committee, 1).is_empty());
}
