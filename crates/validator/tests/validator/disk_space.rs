//! A committee whose disks fill and are freed again.

use mojave_types::testing::derive_key;
use mojave_types::*;
use mojave_validator::{DiskPressure, DiskSpace};

use crate::committee::{ACCOUNT, Committee};

fn set_available_mib(committee: &mut Committee, index: usize, available_mib: u64) -> DiskPressure {
    let validator = committee.members[index].validator.as_mut().unwrap();
    let space = DiskSpace { available_bytes: available_mib << 20, capacity_bytes: 100 << 30 };
    validator.set_disk_space(space);
    validator.get_disk_pressure()
}

fn sign_request(committee: &Committee) -> SignedRequest {
    let key = RequestKey { account: ACCOUNT, id: RequestId::new(committee.now / 1000, 0) };
    let operation = Operation::Transfer { to: AccountId([2; 16]), amount: 1 };
    Request { key, expires_at_ms: None, reference: None, operation }
        .sign(&committee.network, &derive_key("registrar"))
}

/// Returns whether validator 0 proves an outcome, or else refuses the request with a retry hint.
fn is_answered(committee: &mut Committee, request: &SignedRequest) -> bool {
    committee.send_message(0, ClientMessage::Submit(request.clone()));
    committee.run_for_ms(1000);
    match std::mem::take(&mut committee.replies).as_slice() {
        [(_, ServerMessage::Entries { .. })] => true,
        [(_, ServerMessage::Refused { refusal: Refusal::Overloaded { .. }, .. })] => false,
        replies => panic!("expected one proof or refusal, got {replies:?}"),
    }
}

#[test]
fn filling_disk_warns_then_refuses_new_requests_and_recovers() {
    let mut committee = Committee::start(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4]);
    let old_request = sign_request(&committee);
    assert!(is_answered(&mut committee, &old_request));
    for (available_mib, expected, settles_new, answers_old) in [
        (9000, DiskPressure::Normal, true, true),
        (8000, DiskPressure::Warning, true, true),
        (1000, DiskPressure::Refusing, false, true),
        (1100, DiskPressure::Refusing, false, true),
        (200, DiskPressure::Paused, false, false),
        (20_000, DiskPressure::Normal, true, true),
    ] {
        assert!((0..4).all(|index| set_available_mib(&mut committee, index, available_mib) == expected));
        let new_request = sign_request(&committee);
        assert_eq!(is_answered(&mut committee, &new_request), settles_new, "{expected:?}");
        assert_eq!(is_answered(&mut committee, &old_request), answers_old, "{expected:?}");
        assert_eq!(committee.get_status(0).is_ready, settles_new);
    }
}

#[test]
fn paused_validator_writes_nothing_and_catches_up_later() {
    let mut committee = Committee::start(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4]);
    set_available_mib(&mut committee, 3, 100);
    let initial = committee.get_status(3);
    (0..20).for_each(|number| committee.open_accounts(number..number + 1));
    let paused = committee.get_status(3);
    assert_eq!((paused.log_bytes, paused.executed_height), (initial.log_bytes, initial.executed_height));
    set_available_mib(&mut committee, 3, 20_000);
    (20..25).for_each(|number| committee.open_accounts(number..number + 1));
    assert_eq!(committee.get_status(3).certified_height, committee.get_status(0).certified_height);
}

#[test]
fn ledger_time_advances_while_requests_are_refused_so_that_history_expires() {
    let mut committee = Committee::start(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4]);
    for _ in 0..60 {
        set_available_mib(&mut committee, 0, 1000);
        committee.run_for_ms(1000);
    }
    assert!(committee.now / 1000 - committee.get_status(1).ledger_time_ms <= 16_000);
}
