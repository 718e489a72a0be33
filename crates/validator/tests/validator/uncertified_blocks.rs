//! What f+1 survivors give the archiver after the other validators have certified a block and were lost.

use std::collections::{BTreeMap, BTreeSet};

use mojave_crypto::Digest;
use mojave_types::archive::ArchiveReply;
use mojave_types::testing::build_genesis;
use mojave_types::*;
use mojave_validator::{PeerMessage, Tuning};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::committee::Committee;

/// The last protocol without certified checkpoints, which replace what this file tests.
const LAST_VERSION: ProtocolVersion = ProtocolVersion::V4;

/// Returns the replies of member `index` to a poll of the archiver.
fn poll_replies(committee: &mut Committee, index: usize) -> Vec<ArchiveReply> {
    committee.replies.clear();
    committee.members[index]
        .validator
        .as_mut()
        .unwrap()
        .report_uncertified_blocks(ClientId(9), committee.now);
    committee.run_for_ms(1000);
    let replies = committee.replies.drain(..).filter_map(|(_, reply)| match reply {
        ServerMessage::Archive(reply) => Some(reply),
        _ => None,
    });
    replies.collect()
}

/// Returns the header hashes that member `index` signs at a poll of the archiver.
fn poll_signed_hashes(committee: &mut Committee, index: usize) -> Vec<Digest> {
    let signatures = poll_replies(committee, index).into_iter().flat_map(|reply| match reply {
        ArchiveReply::UncertifiedSignatures(signatures) => signatures,
        _ => Vec::new(),
    });
    signatures.map(|signed| signed.header_hash).collect()
}

/// Lets members 2 and 3 certify a block that only member 0 of the others has signed, and stops them. Member 1 receives
/// nothing from `isolation_ms` after the submission on. Returns `None` if that leaves no such block.
fn lose_certificate(isolation_ms: u64) -> Option<(Committee, Digest)> {
    let mut committee = Committee::start(LAST_VERSION, [LAST_VERSION; 4]);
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
        (0..2).filter(|_| restarts).for_each(|index| committee.restart_member(index, LAST_VERSION));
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
    (0..2).for_each(|index| committee.restart_member(index, LAST_VERSION));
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

    (2..4).for_each(|index| committee.restart_member(index, LAST_VERSION));
    committee.run_for_ms(5000);
    committee.members[3].validator = None;
    committee.open_accounts(0..1);
    assert!(poll_signed_hashes(&mut committee, 1).is_empty());
}

/// Stops member 1, and settles transfers for `absence_ms`, with one snapshot per second.
fn start_with_absent_member(absence_ms: u64) -> Committee {
    start_with_snapshot_interval(1000, absence_ms)
}

fn start_with_snapshot_interval(snapshot_interval_ms: u64, absence_ms: u64) -> Committee {
    start_with_protocol(LAST_VERSION, snapshot_interval_ms, absence_ms)
}

fn start_with_protocol(
    protocol_version: ProtocolVersion,
    snapshot_interval_ms: u64,
    absence_ms: u64,
) -> Committee {
    let mut genesis = Genesis { protocol_version, ..build_genesis(1, 4) };
    genesis.parameters.snapshot_interval_ms = snapshot_interval_ms;
    let mut tuning = Tuning::default();
    tuning.sync.min_retention = 0;
    let mut committee =
        Committee::start_with_genesis(genesis, [protocol_version.max(LAST_VERSION); 4], tuning);
    committee.open_accounts(0..1);
    committee.members[1].validator = None;
    for _ in 0..absence_ms / 100 {
        committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
        committee.run_for_ms(100);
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
    let mut hashes = Vec::from_iter(first.into_iter().filter(|hash| second.contains(hash)));
    for reply in poll_replies(committee, 0) {
        if let ArchiveReply::PreparedCertificate(certificate) = reply {
            assert!(certificate.is_valid(&committee.network));
            hashes.extend(certificate.iter_headers().map(BlockHeader::compute_hash));
        }
    }
    hashes
}

#[test]
fn certified_block_is_stored_although_one_of_two_survivors_is_behind_the_log() {
    // After 500 ms, member 1 can still catch up from the log of member 0.
    for (absence_ms, restarts) in [(5000, false), (5000, true), (500, true)] {
        let mut case_count = 0;
        for isolation_ms in 0..30 {
            let mut committee = start_with_absent_member(absence_ms);
            let Some(expected) = lose_quorum(&mut committee, isolation_ms) else { continue };
            case_count += 1;
            (usize::from(!restarts)..2).for_each(|index| committee.restart_member(index, LAST_VERSION));
            assert!(
                poll_stored_hashes(&mut committee).contains(&expected),
                "a certified block is lost after an absence of {absence_ms} ms and isolation at {isolation_ms} ms"
            );
        }
        assert!(case_count > 0, "no case has lost a certificate after an absence of {absence_ms} ms");
    }
}

#[test]
fn certified_block_of_a_released_protocol_is_stored_although_one_of_two_survivors_lags() {
    for version in [ProtocolVersion::V1, ProtocolVersion::V2, ProtocolVersion::V3] {
        let lose_block = |isolation_ms| {
            let mut committee = start_with_protocol(version, 1000, 5000);
            lose_quorum(&mut committee, isolation_ms).map(|expected| (committee, expected))
        };
        let (mut committee, expected) =
            (0..200).find_map(lose_block).expect("no case has lost a certificate");
        (0..2).for_each(|index| committee.restart_member(index, LAST_VERSION));
        assert!(
            poll_stored_hashes(&mut committee).contains(&expected),
            "a block of protocol {version} is lost"
        );
    }
}

#[test]
fn log_with_a_prepared_certificate_has_only_record_tags_of_the_release_with_protocol_3() {
    use mojave_types::storage::Log;
    const RELEASED_TAG_COUNT: u8 = 9;
    let mut committee = start_with_protocol(ProtocolVersion::V3, 1000, 5000);
    committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
    let messages = collect_messages(&mut committee, 200, |_, _| false);
    assert!(messages.iter().any(|(_, message)| is_prepare_signature(message)));
    committee.members[0].validator = None;
    let mut tags = BTreeSet::new();
    committee.members[0].disk.open().log.replay(&mut |_, record| _ = tags.insert(record[0]));
    assert!(tags.last().is_some_and(|tag| *tag < RELEASED_TAG_COUNT), "{tags:?}");
}

#[test]
fn certified_block_is_stored_although_its_signer_has_lost_many_certificates_in_a_crash() {
    // After 18 s, member 1 is behind the log, and member 0 has a prepared certificate.
    for absence_ms in [0, 18_000] {
        let lose_block = |isolation_ms| {
            let mut committee = start_with_snapshot_interval(6000, absence_ms);
            for _ in 0..100 {
                committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
                committee.run_for_ms(20);
            }
            lose_quorum(&mut committee, isolation_ms).map(|expected| (committee, expected))
        };
        let (mut committee, expected) = (0..30).find_map(lose_block).expect("no case has lost a certificate");
        let height = committee.get_status(0).certified_height;
        (0..2).for_each(|index| committee.restart_member(index, LAST_VERSION));
        committee.run_for_ms(1000);
        assert!(committee.get_status(0).executed_height < height, "the replay has not paused");
        assert!(
            poll_stored_hashes(&mut committee).contains(&expected),
            "a certified block is lost after an absence of {absence_ms} ms"
        );
    }
}

fn is_block_signature(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::TentativeSignature(_) | PeerMessage::BlockSignature(_))
}

fn is_prepare_signature(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::PrepareSignature { .. })
}

/// Runs for `duration_ms`, and returns the delivered messages with their senders. It drops those for which `is_dropped` holds.
fn collect_messages(
    committee: &mut Committee,
    duration_ms: u64,
    is_dropped: impl Fn(usize, &PeerMessage) -> bool,
) -> Vec<(usize, PeerMessage)> {
    let mut messages = Vec::new();
    for _ in 0..duration_ms {
        committee.run_for_ms(1);
        committee.in_flight.retain(|(_, to, message)| !is_dropped(*to, message));
        messages.extend(committee.in_flight.iter().map(|(from, _, message)| (*from, message.clone())));
    }
    messages
}

#[test]
fn block_is_signed_only_after_its_prepared_certificate_is_durable() {
    let mut committee = start_with_absent_member(5000);
    let height = committee.get_status(0).certified_height;
    for _ in 0..3 {
        committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
        let messages = collect_messages(&mut committee, 200, |_, message| is_prepare_signature(message));
        assert!(!messages.iter().any(|(_, message)| is_block_signature(message)));
    }
    committee.members[0].is_log_stalled = true;
    let messages = collect_messages(&mut committee, 2000, |_, _| false);
    let signers = messages.iter().filter(|(_, message)| is_block_signature(message)).map(|(from, _)| *from);
    assert_eq!(BTreeSet::from_iter(signers), [2, 3].into());

    committee.members[0].is_log_stalled = false;
    committee.run_for_ms(100);
    assert!(committee.get_status(0).certified_height >= height + 3);
}

#[test]
fn prepared_certificate_of_the_newest_block_proves_the_earlier_ones() {
    let mut committee = start_with_absent_member(5000);
    for _ in 0..3 {
        committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
        collect_messages(&mut committee, 200, |_, message| is_prepare_signature(message));
    }
    let is_dropped = |to, message: &PeerMessage| {
        to == 0 && (is_block_signature(message) || matches!(message, PeerMessage::Certificate(_)))
    };
    collect_messages(&mut committee, 2000, is_dropped);
    let [own_height, lost_height] = [0, 2].map(|index| committee.get_status(index).certified_height);
    assert!(lost_height >= own_height + 3);
    (2..4).for_each(|index| committee.members[index].validator = None);
    committee.restart_member(1, LAST_VERSION);
    assert_eq!(poll_stored_hashes(&mut committee).len() as u64, lost_height - own_height);
}

#[test]
fn prepare_phase_ends_once_the_absent_member_has_caught_up() {
    let mut committee = start_with_absent_member(5000);
    let has_prepare_signatures = |committee: &mut Committee| {
        committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
        let messages = collect_messages(committee, 500, |_, _| false);
        assert!(messages.iter().any(|(_, message)| is_block_signature(message)));
        messages.iter().any(|(_, message)| is_prepare_signature(message))
    };
    assert!(has_prepare_signatures(&mut committee));
    committee.restart_member(1, LAST_VERSION);
    committee.run_for_ms(3000);
    has_prepare_signatures(&mut committee);
    assert!(!(0..8).any(|_| has_prepare_signatures(&mut committee)));
}

#[test]
fn validator_with_a_checkpoint_has_no_prepare_phase_and_reports_no_uncertified_block() {
    let mut committee = start_with_protocol(ProtocolVersion::V5, 1000, 5000);
    committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
    let messages = collect_messages(&mut committee, 500, |_, message| {
        is_block_signature(message) || matches!(message, PeerMessage::Certificate(_))
    });
    assert!(!messages.iter().any(|(_, message)| is_prepare_signature(message)));
    (2..4).for_each(|index| committee.members[index].validator = None);
    let status = committee.get_status(0);
    assert!(status.executed_height > status.certified_height);
    (0..10).for_each(|_| assert_eq!(poll_signed_hashes(&mut committee, 0), []));
}

/// Settles transfers over links that stall at random, while members 0 and 1 receive no signature or certificate. Returns `None`
/// unless member 1 has then executed a tentative block that was not decided, after a decided one.
fn refute_tentative_block(seed: u64) -> Option<Committee> {
    let mut committee = Committee::start(LAST_VERSION, [LAST_VERSION; 4]);
    let (mut rng, mut stalled_until_ms, mut delayed) =
        (ChaCha20Rng::seed_from_u64(seed), [[0; 4]; 4], Vec::new());
    let is_dropped = |to, message: &PeerMessage| {
        to < 2 && (is_block_signature(message) || matches!(message, PeerMessage::Certificate(_)))
    };
    let count_rollbacks = |committee: &Committee, index: usize| {
        committee.members[index].validator.as_ref().unwrap().count_tentative_commits().1
    };
    for elapsed_ms in 0..1000 {
        if elapsed_ms % 30 == 0 {
            committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
        }
        if rng.random_ratio(1, 15) {
            stalled_until_ms[rng.random_range(0..4)][rng.random_range(0..4)] =
                elapsed_ms + rng.random_range(0..150);
        }
        committee.run_for_ms(1);
        delayed.extend(committee.in_flight.drain(..).filter(|(_, to, message)| !is_dropped(*to, message)));
        committee
            .in_flight
            .extend(delayed.extract_if(.., |(from, to, _)| stalled_until_ms[*from][*to] <= elapsed_ms));
    }
    committee.in_flight.append(&mut delayed);
    collect_messages(&mut committee, 500, is_dropped);
    let [own_height, peer_height] = [1, 0].map(|index| committee.get_status(index).executed_height);
    (count_rollbacks(&committee, 1) > 0 && own_height < peer_height).then_some(committee)
}

#[test]
fn survivor_whose_tentative_block_was_refuted_executes_the_later_blocks_without_a_certificate() {
    let mut committee = (0..300).find_map(refute_tentative_block).expect("no seed has refuted a block");
    let lost_height = committee.get_status(2).certified_height;
    (2..4).for_each(|index| committee.members[index].validator = None);
    committee.in_flight.clear();
    assert!(poll_stored_hashes(&mut committee).len() as u64 >= lost_height.0, "a certified block is lost");

    (2..4).for_each(|index| committee.restart_member(index, LAST_VERSION));
    committee.run_for_ms(5000);
    committee.members[3].validator = None;
    committee.open_accounts(0..1);
}

#[test]
fn both_survivors_report_a_certified_block_without_tentative_signatures() {
    let mut case_count = 0;
    for isolation_ms in 0..200 {
        let mut committee = Committee::start(ProtocolVersion::V2, [LAST_VERSION; 4]);
        committee.members[1].validator = None;
        let Some(expected) = lose_quorum(&mut committee, isolation_ms) else { continue };
        case_count += 1;
        committee.restart_member(1, LAST_VERSION);
        assert!(poll_stored_hashes(&mut committee).contains(&expected), "isolation at {isolation_ms} ms");
    }
    assert!(case_count > 0, "no case has lost a certificate");
}

/// Returns a committee whose member 1 has chosen a snapshot, and has received none of it. It has missed one snapshot, so no block
/// needs a prepared certificate. With `has_decisions` it has lacked only batches, and otherwise the rounds too.
fn start_with_syncing_member(has_decisions: bool, has_own_snapshot: bool) -> Committee {
    use mojave_consensus::Message;
    let mut committee = start_with_protocol(LAST_VERSION, 10_000, 0);
    committee.tuning.stall_timeout = 1_000_000;
    let settle_transfers = |committee: &mut Committee| {
        for _ in 0..60 {
            committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
            committee.run_for_ms(20);
        }
    };
    committee.restart_member(1, LAST_VERSION);
    committee.run_for_ms(if has_own_snapshot { 10_000 } else { 1000 });
    settle_transfers(&mut committee);
    committee.members[1].validator = None;
    settle_transfers(&mut committee);
    committee.run_for_ms(8000);
    settle_transfers(&mut committee);
    committee.restart_member(1, LAST_VERSION);
    let is_download = |message: &PeerMessage| {
        matches!(
            message,
            PeerMessage::Sync(
                mojave_sync::Message::GetManifest { .. } | mojave_sync::Message::GetPage { .. }
            )
        )
    };
    let mut has_chosen = false;
    for _ in 0..5000 {
        committee.run_for_ms(1);
        has_chosen = committee.in_flight.iter().any(|(_, _, message)| is_download(message));
        committee.in_flight.retain(|(_, to, message)| match message {
            PeerMessage::Consensus(Message::FetchedBatch { .. }) => *to != 1,
            PeerMessage::Consensus(Message::Rounds { .. } | Message::Vertices(_)) => {
                *to != 1 || has_decisions
            }
            _ => !is_download(message),
        });
        if has_chosen {
            break;
        }
    }
    assert!(has_chosen, "member 1 has chosen no snapshot");
    committee
}

#[test]
fn certified_block_is_stored_although_one_of_two_survivors_has_started_a_state_sync() {
    for case @ (has_decisions, has_own_snapshot) in [(true, true), (false, true), (false, false)] {
        let lose_block = |isolation_ms| {
            let mut committee = start_with_syncing_member(has_decisions, has_own_snapshot);
            let paused = committee.members[1].validator.take();
            let expected = lose_quorum(&mut committee, isolation_ms)?;
            committee.members[1].validator = paused;
            Some((committee, expected))
        };
        let (mut committee, expected) = (0..30).find_map(lose_block).expect("no case has lost a certificate");
        for _ in 0..8 {
            poll_replies(&mut committee, 1);
        }
        assert!(
            poll_stored_hashes(&mut committee).contains(&expected),
            "a certified block is lost in case {case:?}"
        );

        (2..4).for_each(|index| committee.restart_member(index, LAST_VERSION));
        committee.run_for_ms(5000);
        assert!((0..4).all(|index| committee.get_status(index).misbehaving.is_empty()));
        committee.members[3].validator = None;
        committee.open_accounts(1..2);
    }
}

/// Polls member 1 like an archiver, until it has abandoned its download and started another. It receives no batch or manifest.
fn stall_download(committee: &mut Committee) {
    use mojave_sync::Message::{GetManifest, GetOffer, GetPage};
    let mut has_searched = false;
    for _ in 0..100_000 {
        committee.members[1]
            .validator
            .as_mut()
            .unwrap()
            .report_uncertified_blocks(ClientId(9), committee.now);
        committee.run_for_ms(1);
        let mut has_chosen = false;
        committee.in_flight.retain(|(_, to, message)| match message {
            PeerMessage::Consensus(mojave_consensus::Message::FetchedBatch { .. }) => *to != 1,
            PeerMessage::Sync(GetOffer { .. }) => {
                has_searched = true;
                true
            }
            PeerMessage::Sync(GetManifest { .. } | GetPage { .. }) => {
                has_chosen = has_searched;
                false
            }
            _ => true,
        });
        if has_chosen {
            return;
        }
    }
    panic!("member 1 has started no further download");
}

#[test]
fn certified_block_is_stored_although_the_download_of_a_survivor_has_stalled_many_times() {
    let lose_block = |isolation_ms, stall_count| {
        let mut committee = start_with_syncing_member(true, true);
        (0..stall_count).for_each(|_| stall_download(&mut committee));
        let paused = committee.members[1].validator.take();
        let expected = lose_quorum(&mut committee, isolation_ms)?;
        committee.members[1].validator = paused;
        Some((committee, expected))
    };
    let (mut committee, expected) = (0..30)
        .filter(|isolation_ms| lose_block(*isolation_ms, 0).is_some())
        .find_map(|isolation_ms| lose_block(isolation_ms, 3))
        .expect("no case has lost a certificate");
    let height = committee.get_status(1).executed_height;
    // Step 1 of `docs/restore-before-protocol-5.md` ends after 30 s without a change of height.
    for _ in 0..25 {
        poll_replies(&mut committee, 1);
    }
    assert!(committee.get_status(1).executed_height > height, "the download still blocks execution");
    assert!(poll_stored_hashes(&mut committee).contains(&expected), "a certified block is lost");
}

#[test]
fn blocks_that_a_chosen_snapshot_replaces_await_no_certificate() {
    let mut committee = start_with_absent_member(8000);
    committee.restart_member(1, LAST_VERSION);
    // The peers have deleted the certificates of the blocks that member 1 replays.
    collect_messages(&mut committee, 2000, |to, message| match message {
        PeerMessage::Certificate(_) => to == 1,
        _ => matches!(
            message,
            PeerMessage::Sync(
                mojave_sync::Message::GetManifest { .. } | mojave_sync::Message::GetPage { .. }
            )
        ),
    });
    let status = committee.get_status(1);
    assert!(status.executed_height > status.certified_height);
    assert_eq!(committee.members[1].validator.as_ref().unwrap().get_first_uncertified_height(), None);
}

/// Polls member 1 like an archiver for `duration_s`, while an incomplete frame arrives from member 0. Returns whether it has
/// abandoned its download, after which it executes the log.
fn poll_with_partial_frame(
    committee: &mut Committee,
    duration_s: u64,
    rewrite_reply: impl Fn(&mojave_sync::Message) -> Option<mojave_sync::Message>,
) -> bool {
    let height = committee.get_status(1).executed_height;
    for elapsed_ms in 0..duration_s * 1000 {
        if elapsed_ms % 2000 == 0 {
            let (validator, now) = (committee.members[1].validator.as_mut().unwrap(), committee.now);
            validator.observe_partial_frames(|source| (source.index.0 == 0).then_some(now));
            validator.report_uncertified_blocks(ClientId(9), now);
        }
        committee.run_for_ms(1);
        committee.in_flight.retain_mut(|(_, to, message)| match message {
            PeerMessage::Sync(reply) if *to == 1 => rewrite_reply(reply).map(|new| *reply = new).is_some(),
            _ => true,
        });
    }
    committee.get_status(1).executed_height > height
}

#[test]
fn download_is_not_abandoned_while_a_reply_arrives_slowly() {
    use mojave_sync::Message::{Chunk, Manifest, Page};
    for delays_manifest in [false, true] {
        let mut committee = start_with_syncing_member(true, true);
        let height = committee.get_status(1).executed_height;
        let is_abandoned = poll_with_partial_frame(&mut committee, 25, |reply| match reply {
            Chunk { .. } => None,
            Manifest { .. } | Page { .. } if delays_manifest => None,
            _ => Some(reply.clone()),
        });
        assert!(!is_abandoned, "delays_manifest = {delays_manifest}");

        // The timeout starts with the last bytes.
        for _ in 0..15 {
            let validator = committee.members[1].validator.as_mut().unwrap();
            validator.report_uncertified_blocks(ClientId(9), committee.now);
            collect_messages(&mut committee, 1000, |to, message| {
                to == 1 && matches!(message, PeerMessage::Sync(_))
            });
        }
        assert!(committee.get_status(1).executed_height > height, "delays_manifest = {delays_manifest}");
    }
}

#[test]
fn other_traffic_of_a_survivor_does_not_prolong_a_stalled_download() {
    use mojave_sync::Message::{Chunk, Unavailable};
    // The only survivor sends a manifest that no second source confirms.
    let mut committee = start_with_syncing_member(true, true);
    (2..4).for_each(|index| committee.members[index].validator = None);
    assert!(poll_with_partial_frame(&mut committee, 25, |reply| Some(reply.clone())));

    // The manifest is confirmed, but its chunks are refused.
    let mut committee = start_with_syncing_member(false, true);
    assert!(poll_with_partial_frame(&mut committee, 25, |reply| match *reply {
        Chunk { subject, index, .. } => Some(Unavailable { subject, index: Some(index) }),
        _ => Some(reply.clone()),
    }));
}
