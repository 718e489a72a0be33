//! Validators that vote but do not sign every block, and the back-pressure that follows.

use mojave_client::{ClientConfig, ClientCore};
use mojave_consensus::GC_DEPTH;
use mojave_crypto::MultiProof;
use mojave_simulator::{Counter, Fault, INITIAL_BALANCE, measure_retained_bytes};
use mojave_types::testing::certify_header;
use mojave_types::{
    BlockHeader, Certificate, ClientMessage, Entry, Height, Refusal, Round, ServerMessage, ShardId, Status,
    Step, encode,
};
use mojave_validator::PeerMessage;

use crate::support::{MILLISECOND, SECOND, Script, TestResult, create_forgetful_scenario, get_validator_id};

fn is_certification(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::BlockSignature(_) | PeerMessage::TentativeSignature(_) | PeerMessage::Certificate(_)
    )
}

/// Orders transfers without waiting for their certificates, until validator 1 applies back-pressure. Returns the
/// number of rounds that this took.
fn order_until_back_pressure(script: &mut Script) -> Result<Round, String> {
    let first_round = script.get_round(ShardId(0));
    for _ in 0..1000 {
        if !script.is_ready(1) {
            return Ok(Round(script.get_round(ShardId(0)) - first_round));
        }
        let request = script.sign_transfer(0, 5, 1);
        script.send_raw(0, get_validator_id(0, 1), &ClientMessage::Submit(request));
        script.run_for(400 * MILLISECOND)?;
    }
    Err("1000 uncertified blocks caused no back-pressure".to_owned())
}

#[test]
fn back_pressure_ends_without_a_further_commit() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.set_filter(|_, _, message| !is_certification(message));
    order_until_back_pressure(&mut script)?;
    let request = script.sign_transfer(0, 5, 1);
    script.send_raw(1, get_validator_id(0, 1), &ClientMessage::Submit(request));
    script.run_for(SECOND)?;
    let reply = script.list_raw_replies(1).next();
    assert!(
        matches!(reply, Some(ServerMessage::Refused { refusal: Refusal::Overloaded { .. }, .. })),
        "{reply:?}"
    );

    let round = script.get_round(ShardId(0));
    script.set_filter(|_, _, message| !matches!(message, PeerMessage::Consensus(_)));
    script.run_until("back-pressure to end", |world| (0..4).all(|node| world.is_ready(node)))?;
    assert_eq!(script.get_round(ShardId(0)), round);
    script.finish()
}

#[test]
fn honest_validator_past_the_floor_catches_up_while_f_withhold_block_signatures() -> TestResult {
    let mut script = Script::start(create_forgetful_scenario(1))?;
    script.advance_rounds(Round(20))?;
    script.set_filter(|from, _, message| from.index.0 != 0 || matches!(message, PeerMessage::Consensus(_)));
    script.inject_fault(Fault::SetIsolated(3, true))?;
    script.run_for(SECOND)?;
    let height = script.get_height(ShardId(0));
    assert!(order_until_back_pressure(&mut script)? > Round(GC_DEPTH));
    // Validator 0 still hears the signatures of the others, so only it has certificates.
    assert_eq!(script.get_status(1).map(|status| status.certified_height), Some(height));
    script.inject_fault(Fault::SetIsolated(3, false))?;
    script.wait_until_caught_up(3, 0)?;
    script.transfer(1, 2, 1)?;
    script.finish()
}

#[test]
fn block_that_only_its_child_certifies_stays_provable_after_a_state_sync() -> TestResult {
    let mut script = Script::start(create_forgetful_scenario(2))?;
    script.inject_fault(Fault::SetStopped(3, true))?;
    (4..8).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, true)))?;
    script.set_filter(|from, _, message| match message {
        _ if from != get_validator_id(0, 0) => true,
        PeerMessage::BlockSignature(signature) | PeerMessage::TentativeSignature(signature) => {
            signature.height > Height(1)
        }
        message => matches!(message, PeerMessage::Consensus(_)),
    });
    let request = script.sign_transfer(2, 1, 7);
    script.send_raw(0, get_validator_id(0, 1), &ClientMessage::Submit(request.clone()));
    script.run_for(SECOND)?;
    script.advance_rounds(Round(3 * GC_DEPTH))?;
    let reply = script.list_raw_replies(0).next();
    assert!(
        matches!(reply, Some(ServerMessage::Entries { certificate, .. }) if !certificate.descendants.is_empty()),
        "{reply:?}"
    );

    script.inject_fault(Fault::SetStopped(3, false))?;
    script.wait_until_caught_up(3, 0)?;
    assert_eq!(script.get_count(Counter::StateSyncs), 1);
    script.inject_fault(Fault::SetStopped(0, true))?;
    // Only the validator that never executed the block can relay its receipt.
    script.set_filter(|from, to, _| from.shard == to.shard || from.shard.0 == 1 || from.index.0 == 3);
    (4..8).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, false)))?;
    script.run_until("the receipt", |world| world.get_height(ShardId(1)) > Height(0))?;
    assert_eq!(script.read_balance(1)?, INITIAL_BALANCE + 7);
    script.send_raw(1, get_validator_id(0, 3), &ClientMessage::Submit(request));
    script.run_for(SECOND)?;
    let reply = script.list_raw_replies(1).next();
    assert!(
        matches!(reply, Some(ServerMessage::Entries { entries, .. }) if entries[0].step == Step::Replay),
        "{reply:?}"
    );
    script.finish()
}

#[test]
fn client_memory_is_bounded_by_replies_with_long_descendant_chains() -> TestResult {
    let script = Script::start_quiet(1)?;
    let (network, now) = (script.get_network().clone(), script.get_time());
    // The certified chain of a shard after about 17 minutes.
    let mut headers: Vec<BlockHeader> = Vec::new();
    for height in 1..=20_000 {
        let parent = headers.last().map_or(network.id, BlockHeader::compute_hash);
        headers.push(BlockHeader { height: Height(height), parent, ..BlockHeader::default() });
    }
    let newest = certify_header(&network, headers[19_999].clone());
    let mut client = ClientCore::new(network, ClientConfig::default(), [1; 32]);
    let request = script.sign_transfer(0, 5, 1);
    let (key, digest) = (request.request.key, request.request.compute_digest());
    client.submit(request, now).map_err(|error| error.to_string())?;
    let (account, step, status) = (key.account, Step::Replay, Status::Saved);
    let entry = Entry {
        key,
        digest,
        account,
        reference: None,
        step,
        status,
        balance_change: 0,
        balance: 0,
        seats: Vec::new(),
    };
    for index in 0..300 {
        let (header, descendants) = (headers[index].clone(), headers[index + 1..].to_vec());
        let certificate = Certificate { header, descendants, ..newest.clone() };
        let reply = ServerMessage::Entries {
            certificate,
            entries: vec![entry.clone()],
            proof: MultiProof::default(),
        };
        client.handle_frame(get_validator_id(0, 0), &encode(&reply), now);
        client.poll(now);
    }
    let growth_mb = measure_retained_bytes(client) / 1_000_000;
    assert!(growth_mb < 200, "300 invalid replies of one validator retain {growth_mb} MB");
    Ok(())
}
