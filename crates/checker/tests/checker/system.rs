//! Cancellations and configurations, which all shards must share.

use mojave_checker::ViolationKind::*;
use mojave_types::*;

use crate::script::*;

#[test]
fn cancellation_that_settles_before_every_shard_knows_of_it_fails() {
    let (mut script, event) = (Script::new(), get_event());
    let cancel = script.send(event.issuer, Operation::CancelEvent { event_number: 0 });
    let entries = [
        create_request_entry(&cancel, Status::Saved, 0),
        create_receipt_entry(&cancel, event.issuer, ReceiptBody::Cancellation { event }, Status::Settled, 0),
    ];
    script.commit_events(1, [ShardEvent::EventCancelled { event, entry_index: 1 }], entries);
    script.assert_violations(&[CausalOrder]);
}

#[test]
fn cancellation_without_a_request_fails() {
    let mut script = Script::new();
    script.commit_events(0, [ShardEvent::EventCancelled { event: get_event(), entry_index: 0 }], []);
    script.assert_violations(&[ForgedReceipt]);
}

#[test]
fn configuration_must_change_on_all_shards_at_one_epoch_and_never_downgrade() {
    let marker = ShardEvent::EpochStarted { moves: Vec::new() };
    let build_change = |protocol_version| {
        ShardEvent::SystemConfigChanged(SystemConfig { protocol_version, ..SystemConfig::default() })
    };
    let [same, lower] = [ProtocolVersion::LATEST, ProtocolVersion::V1]
        .map(|version| vec![marker.clone(), build_change(version)]);
    for (control_events, other_events, expected) in [
        (&same[..], &same[..], &[][..]),
        (&same, &same[..1], &[InvalidConfiguration]),
        (&same[..1], &same, &[InvalidConfiguration]),
        (&same[1..], &same[1..], &[InvalidConfiguration]),
        (&lower, &lower, &[InvalidConfiguration]),
    ] {
        let mut script = Script::new();
        script.commit_events(0, control_events.to_vec(), []);
        script.commit_events(1, other_events.to_vec(), []);
        script.assert_violations(expected);
    }
}
