//! Relay between shards when the usual path fails.

use mojave_consensus::Message;
use mojave_simulator::{Counter, Fault, INITIAL_BALANCE, Scenario};
use mojave_types::ShardId;
use mojave_validator::{BundlePurpose, PeerMessage};

use crate::support::{SECOND, Script, TestResult, share};

#[test]
fn channel_with_traffic_in_one_direction_is_acknowledged_and_goes_quiet() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    (0..5).try_for_each(|_| script.transfer(1, 2, 1).map(drop))?;
    script.run_until("the acknowledgement", |world| world.is_settled())?;
    script.run_for(30 * SECOND)?;
    let (filter_count, message_count) = share(0);
    script.set_filter(move |_, _, _| {
        *filter_count.borrow_mut() += 1;
        true
    });
    script.run_for(600 * SECOND)?;
    assert_eq!(*message_count.borrow(), 0);
    script.finish()
}

#[test]
fn receipt_in_a_vertex_that_is_never_certified_is_proposed_by_another_validator() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let (filter_relayer, relayer) = share(None);
    let (filter_count, batch_count) = share(0);
    // The first recipient's batch arrives, so that its backup sees the segment proposed, but its vertices do not.
    script.set_filter(move |from, to, message| {
        let mut relayer = filter_relayer.borrow_mut();
        match message {
            PeerMessage::Bundle { purpose: BundlePurpose::Primary | BundlePurpose::Uncertified, .. }
                if to.shard == ShardId(1) =>
            {
                _ = relayer.get_or_insert(to)
            }
            PeerMessage::Consensus(Message::Batch(_)) if Some(from) == *relayer => {
                *filter_count.borrow_mut() += 1
            }
            PeerMessage::Consensus(Message::Proposal(proposal)) if Some(from) == *relayer => {
                return proposal.vertex.batches.is_empty();
            }
            _ => {}
        }
        true
    });
    script.transfer(0, 1, 7)?;
    assert!(relayer.borrow().is_some() && *batch_count.borrow() > 0);
    assert_eq!(script.read_balance(1)?, INITIAL_BALANCE + 7);
    script.finish()
}

#[test]
fn outage_of_a_shard_delays_only_the_requests_that_need_it() -> TestResult {
    let mut scenario = Scenario::create_quiet(3, 4);
    scenario.parameters.max_channel_backlog_bytes = 500;
    let mut script = Script::start(scenario)?;
    (8..12).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, true)))?;
    for _ in 0..20 {
        let request = script.sign_transfer(1, 2, 1);
        script.submit(request);
        script.transfer(1, 0, 1)?;
    }
    assert!(script.get_count(Counter::CongestionRefusals) > 0);
    (8..12).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, false)))?;
    script.run_until("the refused requests", |world| world.is_settled())?;
    assert_eq!(script.read_balance(2)?, INITIAL_BALANCE + 20);
    script.finish()
}
