//! Reporting and activating protocol versions.

use mojave_types::testing::derive_key;
use mojave_types::{
    Answer, BucketId, ClientMessage, Plan, PlanAction, ProtocolVersion, Query, ServerMessage,
};
use mojave_validator::HaltCause;

use crate::committee::{Committee, get_validator_id};

const V1: ProtocolVersion = ProtocolVersion::V1;
const V2: ProtocolVersion = ProtocolVersion::V2;

/// Asks for protocol 2, and returns the version that is active afterwards.
fn request_activation(committee: &mut Committee, ignored_index: Option<usize>) -> ProtocolVersion {
    let ignored_validators = ignored_index.into_iter().map(get_validator_id).collect();
    let plan = Plan {
        number: 0,
        expires_at_ms: committee.now / 1000 + 60_000,
        action: PlanAction::ActivateProtocol { version: V2, ignored_validators },
    };
    let signed = plan.sign(&committee.network, &derive_key("operator"));
    committee.send_message(0, ClientMessage::SubmitPlan(Box::new(signed)));
    committee.run_for_ms(1000);
    committee.get_status(0).active_protocol
}

#[test]
fn protocol_can_be_activated_once_the_last_validator_is_upgraded() {
    let mut committee = Committee::start(V1, [V2, V2, V2, V1]);
    assert_eq!(committee.get_status(3).supported_protocol, V1);
    assert_eq!(request_activation(&mut committee, None), V1);
    committee.restart_member(3, V2);
    committee.run_for_ms(1000);
    assert_eq!(request_activation(&mut committee, None), V2);
    committee.open_accounts(0..1);
    assert!((0..4).all(|index| committee.get_status(index).active_protocol == V2));
}

#[test]
fn downgraded_validator_withdraws_its_support() {
    let mut committee = Committee::start(V1, [V2; 4]);
    committee.restart_member(3, V1);
    committee.run_for_ms(1000);
    assert_eq!(request_activation(&mut committee, None), V1);
}

#[test]
fn outdated_validator_halts_at_each_start_and_resumes_after_its_upgrade() {
    let mut committee = Committee::start(V1, [V2, V2, V2, V1]);
    assert_eq!(request_activation(&mut committee, Some(3)), V2);
    committee.open_accounts(0..1);
    for next_version in [V1, V2] {
        let (cause, reason) = committee.members[3].halt.clone().unwrap();
        assert_eq!(cause, HaltCause::OutdatedRelease);
        assert!(reason.contains("protocol version 2 is active") && reason.contains("at most 1"), "{reason}");
        committee.restart_member(3, next_version);
        committee.run_for_ms(3000);
    }
    assert!(committee.get_status(3).is_ready);
    assert_eq!(committee.get_status(3).certified_height, committee.get_status(0).certified_height);
}

#[test]
fn plan_of_a_revoked_planner_key_is_not_admitted_before_protocol_4() {
    let mut committee = Committee::start(V2, [V2; 4]);
    let pin = PlanAction::Pin { bucket: BucketId(0), is_pinned: true };
    let build_revocation =
        |name| PlanAction::RevokeCredential { key: derive_key(name).public_key(), expires_at_ms: u64::MAX };
    let steps = [
        ("planner", 0, pin.clone(), true),
        ("operator", 0, build_revocation("operator"), true),
        ("operator", 1, build_revocation("planner"), true),
        ("planner", 2, pin, false),
    ];
    for (author, number, action, expects_verdict) in steps {
        let plan = Plan { number, expires_at_ms: committee.now / 1000 + 60_000, action };
        let (digest, signed) = (plan.compute_digest(), plan.sign(&committee.network, &derive_key(author)));
        committee.send_message(0, ClientMessage::SubmitPlan(Box::new(signed)));
        committee.run_for_ms(1000);
        let height = committee.get_status(0).certified_height;
        committee.send_message(0, ClientMessage::Read { id: 0, height, queries: vec![Query::Control] });
        committee.run_for_ms(100);
        let Some((_, ServerMessage::Answers { answers, .. })) = committee.replies.pop() else {
            panic!("expected the answer to the read")
        };
        let [Answer::Control(view)] = &answers[..] else {
            panic!("expected the control view, got {answers:?}")
        };
        assert_eq!(view.verdicts.iter().any(|verdict| verdict.digest == digest), expects_verdict, "{author}");
    }
}
