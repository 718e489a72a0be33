//! Blocks that are signed before their decision: a rollback, and a restart between the signature and the decision.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use mojave_consensus::Message;
use mojave_crypto::Digest;
use mojave_simulator::{Counter, INITIAL_BALANCE, Scenario};
use mojave_types::testing::derive_key;
use mojave_types::{
    ClientMessage, Height, Plan, PlanAction, ProtocolVersion, Round, ServerMessage, ShardId, ValidatorSet,
};
use mojave_validator::PeerMessage;

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id, share};

/// The validators of shard 0 that have signed each header tentatively.
type TentativeSigners = BTreeMap<(Height, Digest), ValidatorSet>;

/// Filters the consensus messages of shard 0 from the first vertex of validator 3 with payload on, by
/// `is_delivered(round of that vertex, sender, recipient, message)`. Replies that would repair a loss are dropped.
fn filter_from_payload(
    script: &mut Script,
    is_delivered: impl Fn(Round, u8, u8, &Message) -> bool + 'static,
) -> Rc<RefCell<TentativeSigners>> {
    let (signers, filter_signers) = share(TentativeSigners::new());
    let mut payload_round = None;
    script.set_filter(move |from, to, message| match message {
        _ if from.shard != ShardId(0) => true,
        PeerMessage::TentativeSignature(signature) => {
            let mut signers = filter_signers.borrow_mut();
            signers.entry((signature.height, signature.header_hash)).or_default().insert(from.index);
            true
        }
        PeerMessage::Consensus(message) => {
            if let Message::Proposal(proposal) = message
                && from.index.0 == 3
                && !proposal.vertex.batches.is_empty()
            {
                payload_round.get_or_insert(proposal.vertex.id.round);
            }
            payload_round.is_none_or(|round| {
                !matches!(message, Message::Vertices(_) | Message::Rounds { .. })
                    && is_delivered(round, from.index.0, to.index.0, message)
            })
        }
        _ => true,
    });
    signers
}

/// Only validator 0 sees a quorum of votes for the vertex of validator 3 in `round`, and nobody gets its link to that.
fn hide_certificate(round: Round, from: u8, to: u8, message: &Message) -> bool {
    match (from, message) {
        (0, Message::Proposal(proposal)) => proposal.vertex.id.round <= round,
        (0, Message::Votes(votes)) => votes.references.iter().all(|vote| vote.id.round < round),
        (3, Message::Proposal(proposal)) => proposal.vertex.id.round != round || to != 2,
        _ => true,
    }
}

/// Makes validator 0 sign a block with a transfer between shards, whose leader is then skipped. With `has_other_payload`
/// the round yields another commit, and otherwise none.
fn check_rollback(has_other_payload: bool) -> TestResult {
    let mut script = Script::start_quiet(2)?;
    // The rollback executes these again.
    (0..5).try_for_each(|_| script.transfer(0, 1, 1).map(drop))?;
    script.run_for(SECOND)?;
    let signers = filter_from_payload(&mut script, hide_certificate);
    let request = script.sign_transfer(2, 3, 7);
    script.send_raw(0, get_validator_id(0, 3), &ClientMessage::Submit(request.clone()));
    let mut other_amount = 0;
    while has_other_payload && other_amount < 40 {
        let other = script.sign_transfer(0, 5, 1);
        script.send_raw(1, get_validator_id(0, 1), &ClientMessage::Submit(other));
        script.run_for(10 * MILLISECOND)?;
        other_amount += 1;
    }
    script.run_until("a rollback", |world| world.get_count(Counter::RefutedCommits) > 0)?;
    script.set_filter(|_, _, _| true);
    script.settle(&request)?;
    script.wait_until_caught_up(0, 0)?;

    let is_decided = |(height, hash): &(Height, Digest)| {
        script.get_blocks(ShardId(0))[height.0 as usize - 1].certificate.header.compute_hash() == *hash
    };
    let refuted: Vec<_> =
        signers.borrow().iter().filter(|(header, _)| !is_decided(header)).map(|(_, set)| *set).collect();
    assert_eq!(refuted, [ValidatorSet::full(1)], "only validator 0 signs one undecided header");

    // Every quorum now needs the signatures and the state of validator 0.
    script.set_filter(|from, _, _| from != get_validator_id(0, 1));
    script.transfer(2, 3, 1)?;
    assert_eq!(script.read_balance(2)?, INITIAL_BALANCE - 8);
    assert_eq!(script.read_balance(3)?, INITIAL_BALANCE + 8);
    assert_eq!(script.read_balance(0)?, INITIAL_BALANCE - 5 - other_amount);
    assert_eq!(script.get_count(Counter::RefutedCommits), 1);
    assert_eq!(script.get_count(Counter::StateSyncs), 0);
    script.finish()
}

#[test]
fn tentative_block_is_rolled_back_if_its_round_yields_no_commit() -> TestResult {
    check_rollback(false)
}

#[test]
fn tentative_block_is_rolled_back_if_its_round_yields_another_commit() -> TestResult {
    check_rollback(true)
}

#[test]
fn block_with_only_tentative_signatures_survives_a_power_loss_and_counts_for_reads() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.transfer(0, 5, 1)?;
    script.run_for(SECOND)?;
    let decided_height = script.get_height(ShardId(0));
    let signers = filter_from_payload(
        &mut script,
        |round, _, _, message| !matches!(message, Message::Proposal(proposal) if proposal.vertex.id.round > round),
    );
    let request = script.sign_transfer(2, 3, 7);
    script.send_raw(0, get_validator_id(0, 3), &ClientMessage::Submit(request));
    script.run_for(SECOND)?;
    let (height, hash) = *signers.borrow().keys().next().ok_or("nobody has signed tentatively")?;
    assert_eq!((height, signers.borrow()[&(height, hash)].len()), (decided_height + 1, 4));

    script.restart(0..4)?;
    for id in 0..100 {
        (0..4).for_each(|index| {
            script.send_raw(1, get_validator_id(0, index), &ClientMessage::ProbeHeight { id })
        });
        script.run_for(20 * MILLISECOND)?;
    }
    assert_eq!(script.get_height(ShardId(0)), decided_height);
    let is_stale = |reply: &&ServerMessage| matches!(reply, ServerMessage::Height { executed, .. } if *executed < height);
    assert_eq!(script.list_raw_replies(1).find(is_stale), None);

    script.set_filter(|_, _, _| true);
    assert_eq!(script.read_balance(3)?, INITIAL_BALANCE + 7);
    assert_eq!(script.get_blocks(ShardId(0))[height.0 as usize - 1].certificate.header.compute_hash(), hash);
    script.finish()
}

#[test]
fn activation_of_an_unknown_protocol_halts_a_validator_that_has_uncertified_blocks() -> TestResult {
    const UNKNOWN_VERSION: ProtocolVersion = ProtocolVersion(ProtocolVersion::LATEST.0 + 1);
    let mut script = Script::start(Scenario {
        adjust_tuning: |tuning| tuning.supported_protocol = UNKNOWN_VERSION,
        ..Scenario::create_quiet(1, 4)
    })?;
    script.transfer(0, 5, 1)?;
    script.run_for(SECOND)?;
    // No round after that of the plan is decided, and validator 0 gets no certificate until it has executed the plan.
    let (is_certifying, filter_is_certifying) = share(false);
    let mut plan_round = None;
    let (is_planning, filter_is_planning) = share(false);
    script.set_filter(move |_, to, message| match message {
        PeerMessage::Consensus(Message::Proposal(proposal)) => {
            if *filter_is_planning.borrow() && !proposal.vertex.batches.is_empty() {
                plan_round.get_or_insert(proposal.vertex.id.round);
            }
            plan_round.is_none_or(|round| proposal.vertex.id.round <= round)
        }
        PeerMessage::Consensus(Message::Vertices(_) | Message::Rounds { .. }) => plan_round.is_none(),
        PeerMessage::Consensus(_) => true,
        _ => to.index.0 != 0 || *filter_is_certifying.borrow(),
    });
    script.transfer(0, 5, 1)?;
    script.run_for(SECOND)?;
    is_planning.replace(true);
    let action = PlanAction::ActivateProtocol { version: UNKNOWN_VERSION, ignored_validators: Vec::new() };
    let plan = Plan { number: 0, expires_at_ms: u64::MAX, action };
    let plan = plan.sign(script.get_network(), &derive_key("operator"));
    script.submit_plan(plan);
    script.run_for(SECOND)?;
    is_certifying.replace(true);
    script.run_until("a certificate", |world| {
        world.get_status(0).is_some_and(|status| status.certified_height == world.get_height(ShardId(0)))
    })?;

    script.set_filter(|_, _, _| true);
    let error = script.run_for(5 * SECOND).err().ok_or("no validator has halted")?;
    assert!(error.contains("halted") && error.contains(&UNKNOWN_VERSION.to_string()), "{error}");
    Ok(())
}
