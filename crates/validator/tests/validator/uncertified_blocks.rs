//! What f+1 survivors give the archiver after the other validators have certified a block and were lost.

use std::collections::BTreeMap;

use mojave_crypto::Digest;
use mojave_types::archive::ArchiveReply;
use mojave_types::testing::build_genesis;
use mojave_types::*;
use mojave_validator::{PeerMessage, Tuning};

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

/// Stops member 1, and settles transfers for `absence_s` seconds, with one snapshot per second.
fn start_with_absent_member(absence_s: u64) -> Committee {
    let mut genesis = Genesis { protocol_version: ProtocolVersion::LATEST, ..build_genesis(1, 4) };
    genesis.parameters.snapshot_interval_ms = 1000;
    let mut tuning = Tuning::default();
    tuning.sync.min_retention = 0;
    let mut committee = Committee::start_with_genesis(genesis, [ProtocolVersion::LATEST; 4], tuning);
    committee.open_accounts(0..1);
    committee.members[1].validator = None;
    for _ in 0..20 * absence_s {
        committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
        committee.run_for_ms(50);
    }
    committee.run_for_ms(200);
    committee
}

/// Submits a transfer, and lets member 0 receive nothing from `isolation_ms` later on. Then stops members 2 and 3. Returns the
/// hash of their newest certified block if member 0 lacks its certificate.
fn lose_quorum(committee: &mut Committee, isolation_ms: u64) -> Option<Digest> {
    committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
    let mut signed_hashes = BTreeMap::new();
    for elapsed_ms in 0..400 {
        committee.run_for_ms(1);
        for (_, _, message) in &committee.in_flight {
            if let PeerMessage::TentativeSignature(signed) | PeerMessage::BlockSignature(signed) = message {
                signed_hashes.insert(signed.height, signed.header_hash);
            }
        }
        committee.in_flight.retain(|(_, to, _)| *to != 0 || elapsed_ms < isolation_ms);
    }
    let [own_height, lost_height] = [0, 2].map(|index| committee.get_status(index).certified_height);
    (2..4).for_each(|index| committee.members[index].validator = None);
    committee.in_flight.clear();
    (lost_height > own_height).then(|| signed_hashes[&lost_height])
}

/// Returns the hashes of the blocks that an archiver stores after it has polled members 0 and 1 for 16 s.
fn poll_stored_hashes(committee: &mut Committee) -> Vec<Digest> {
    let polls = (0..8).map(|_| [0, 1].map(|index| poll_signed_hashes(committee, index)));
    let [first, second] = Vec::from_iter(polls).pop().unwrap();
    first.into_iter().filter(|hash| second.contains(hash)).collect()
}

#[test]
#[should_panic(expected = "a certified block is lost")]
fn certified_block_is_stored_although_one_of_two_survivors_is_behind_the_log() {
    let mut case_count = 0;
    for isolation_ms in 0..30 {
        let mut committee = start_with_absent_member(5);
        let Some(expected) = lose_quorum(&mut committee, isolation_ms) else { continue };
        case_count += 1;
        committee.restart_member(1, ProtocolVersion::LATEST);
        let stored = poll_stored_hashes(&mut committee);
        assert!(stored.contains(&expected), "a certified block is lost after isolation at {isolation_ms} ms");
    }
    assert!(case_count > 0, "no case has lost a certificate");
}
