//! A block may be shown and archived before its decision is durable anywhere. Its flush waits for the log.

use std::collections::BTreeMap;

use mojave_types::testing::build_genesis;
use mojave_types::{
    BlockHeader, CertifiedBlock, ClientMessage, Height, Operation, ProtocolVersion, ServerMessage, decode,
};
use mojave_validator::Tuning;

use crate::committee::{ACCOUNT, Committee};

/// Returns the headers in the replies since the last call.
fn take_headers(committee: &mut Committee) -> BTreeMap<Height, BlockHeader> {
    let mut certificates = Vec::new();
    for (_, reply) in committee.replies.drain(..) {
        if let ServerMessage::Entries { certificate, .. } = reply {
            certificates.push(certificate);
        } else if let ServerMessage::Blocks { blocks, .. } = reply {
            certificates
                .extend(blocks.iter().map(|bytes| decode::<CertifiedBlock>(bytes).unwrap().certificate));
        }
    }
    certificates.into_iter().map(|certificate| (certificate.header.height, certificate.header)).collect()
}

/// Stalls the logs of the members in `stall_mask` after `stall_at_ms` of load, and the others 2 ms later. Then every member
/// loses its power. Returns whether a block was shown after the last completed sync.
fn check_power_loss(snapshot_interval_entries: u64, stall_at_ms: u64, stall_mask: u8) -> bool {
    let mut genesis = build_genesis(1, 4);
    (genesis.protocol_version, genesis.parameters.snapshot_interval_entries) =
        (ProtocolVersion::LATEST, snapshot_interval_entries);
    let mut committee =
        Committee::start_with_genesis(genesis, [ProtocolVersion::LATEST; 4], Tuning::default());
    let run_load = |committee: &mut Committee, duration_ms| {
        for _ in 0..duration_ms {
            committee.submit_operation(Operation::Transfer { to: ACCOUNT, amount: 0 });
            committee.run_for_ms(1);
        }
    };
    run_load(&mut committee, stall_at_ms);
    for (index, member) in committee.members.iter_mut().enumerate() {
        member.is_log_stalled = stall_mask >> index & 1 == 1;
    }
    run_load(&mut committee, 2);
    let mut expected = take_headers(&mut committee);
    committee.members.iter_mut().for_each(|member| member.is_log_stalled = true);
    run_load(&mut committee, 30);
    let late_headers = take_headers(&mut committee);
    let has_late_block = !late_headers.is_empty();
    expected.extend(late_headers);

    committee.in_flight.clear();
    (0..4).for_each(|index| committee.restart_member(index, ProtocolVersion::LATEST));
    committee.run_for_ms(1000);
    committee.open_accounts(0..1);
    let case = format!(
        "snapshot interval {snapshot_interval_entries}, stall at {stall_at_ms} ms, mask {stall_mask:04b}"
    );
    committee.send_message(1, ClientMessage::GetBlocks { id: 0, first_height: Height(1) });
    committee.run_for_ms(10);
    let actual = take_headers(&mut committee);
    for (height, header) in &expected {
        assert_eq!(actual.get(height), Some(header), "{case}");
    }
    for (index, member) in committee.members.iter().enumerate() {
        assert_eq!(member.halt, None, "{case}");
        assert_eq!(
            committee.get_status(index).certified_height,
            committee.get_status(0).certified_height,
            "{case}"
        );
    }
    has_late_block
}

#[test]
fn shown_blocks_survive_a_power_loss_of_all_validators_after_their_logs_stall() {
    for snapshot_interval_entries in [1, 1_000_000] {
        let mut has_late_block = false;
        for stall_at_ms in 30..40 {
            for stall_mask in [0b0000, 0b0001, 0b1110, 0b0011] {
                has_late_block |= check_power_loss(snapshot_interval_entries, stall_at_ms, stall_mask);
            }
        }
        assert!(has_late_block, "no block was shown during a stall");
    }
}

/// Stalls the log of member 3, and has the others certify 10 more blocks. Each has a snapshot. Returns the height before those.
fn certify_blocks_during_log_stall() -> (Committee, Height) {
    let mut genesis = build_genesis(1, 4);
    (genesis.protocol_version, genesis.parameters.snapshot_interval_entries) = (ProtocolVersion::LATEST, 1);
    let mut committee =
        Committee::start_with_genesis(genesis, [ProtocolVersion::LATEST; 4], Tuning::default());
    committee.open_accounts(0..1);
    let durable_height = committee.get_status(3).certified_height;
    committee.members[3].is_log_stalled = true;
    (1..=10).for_each(|number| committee.open_accounts(number..number + 1));
    assert!(committee.get_status(3).certified_height > durable_height, "it uses its peers' signatures");
    (committee, durable_height)
}

#[test]
fn snapshot_is_not_flushed_before_its_commit_is_durable() {
    let (mut committee, durable_height) = certify_blocks_during_log_stall();
    committee.restart_member(3, ProtocolVersion::LATEST);
    assert!(committee.get_status(3).executed_height <= durable_height);
}

#[test]
fn execution_pauses_while_snapshots_wait_for_the_log() {
    let (mut committee, _) = certify_blocks_during_log_stall();
    assert!(committee.get_status(3).executed_height + 5 < committee.get_status(0).executed_height);
    committee.members[3].is_log_stalled = false;
    committee.run_for_ms(1000);
    assert_eq!(committee.get_status(3).certified_height, committee.get_status(0).certified_height);
    let height = committee.get_status(3).certified_height;
    committee.restart_member(3, ProtocolVersion::LATEST);
    assert!(committee.get_status(3).executed_height + 2 >= height, "the waiting snapshots are flushed");
}
