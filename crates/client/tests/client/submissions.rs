//! Routing, resending and verification of writes.

use mojave_client::{ClientConfig, ClientError, ClientEvent};
use mojave_types::*;

use crate::ledger::UNKNOWN_ACCOUNT_PREFIX;
use crate::world::{Behavior, ONE_WAY_DELAY, World, build_account};

/// The slowest cross-shard transfer of the model without faults.
const NORMAL_LATENCY: Micros = 400_000;

fn count_submits(world: &World, index: Option<u8>) -> usize {
    world.count_sent(|to, message| {
        matches!(message, ClientMessage::Submit(_)) && index.is_none_or(|index| to.index.0 == index)
    })
}

fn count_slow(latencies: &[Micros]) -> usize {
    latencies.iter().filter(|latency| **latency > NORMAL_LATENCY).count()
}

#[test]
fn cross_shard_transfer_takes_one_submit_and_one_watch() {
    let mut world = World::new();
    let call = world.submit_transfer();
    let outcome = world.wait_for_outcome(call).unwrap();
    assert_eq!((outcome.status(), outcome.header().shard), (Status::Settled, ShardId(1)));
    outcome.to_proof().verify(&world.network, &mut rand::rng()).unwrap();
    assert!(
        matches!(&world.events[0].1, ClientEvent::Saved { outcome, .. } if outcome.header().shard == ShardId(0))
    );
    assert_eq!((world.events.len(), world.sent.len()), (2, 2));
}

#[test]
fn local_transfer_takes_one_submit() {
    let mut world = World::new();
    let request = world.sign_transfer(build_account(1, 0), build_account(2, 2));
    let call = world.core.submit(request, world.now).unwrap();
    assert_eq!(world.wait_for_outcome(call).unwrap().status(), Status::Settled);
    assert_eq!(world.sent.len(), 1);
}

#[test]
fn returned_transfer_is_followed_back_to_the_sender() {
    let mut world = World::new();
    let request = world.sign_transfer(build_account(1, 0), build_account(UNKNOWN_ACCOUNT_PREFIX, 1));
    let call = world.core.submit(request, world.now).unwrap();
    assert_eq!(
        world.wait_for_outcome(call).unwrap().status(),
        Status::Rejected(RejectCode::UnknownRecipient)
    );
    assert_eq!(world.core.get_counters().resends, 0);
}

#[test]
fn calls_with_one_key_share_an_outcome_or_get_a_conflict() {
    let mut world = World::new();
    let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
    let mut conflicting = request.clone();
    conflicting.request.expires_at_ms = Some(u64::MAX);
    let requests = [request.clone(), conflicting, request.clone(), request.clone()];
    let calls = requests.map(|request| world.core.submit(request, world.now).unwrap());
    world.core.cancel(calls[2]);
    assert!(matches!(world.wait_for_outcome(calls[1]), Err(ClientError::IdConflict(_))));
    let resend = world.core.submit(request, world.now).unwrap();
    for call in [calls[0], calls[3], resend] {
        assert_eq!(world.wait_for_outcome(call).unwrap().status(), Status::Settled);
    }
    assert!(world.events.iter().all(|(_, event)| event.call() != calls[2]));
    assert_eq!(world.ledgers[0].execution_count, 1);
}

#[test]
fn load_is_even_over_eligible_validators_and_each_certificate_is_verified_once() {
    let mut world = World::new();
    world.eligible = ValidatorSet(0b11_1111_1100);
    world.run_transfers(100);
    world.sent.clear();
    assert_eq!(count_slow(&world.run_transfers(800)), 0);
    let counts: Vec<_> = (0..10).map(|index| count_submits(&world, Some(index))).collect();
    assert_eq!(counts, [0, 0, 100, 100, 100, 100, 100, 100, 100, 100]);
    let block_count: u64 = world.ledgers.iter().map(|ledger| ledger.blocks.len() as u64).sum();
    assert_eq!(world.core.get_counters().verified_certificates, block_count);
}

#[test]
fn cores_share_verified_certificates() {
    let config = ClientConfig::default();
    let mut world = World::with_config(config.clone());
    world.run_transfers(1);
    let mut twin = World::with_config(config);
    twin.run_transfers(1);
    assert_eq!(twin.core.get_counters().verified_certificates, 0);
}

#[test]
fn faulty_validators_delay_only_the_requests_sent_before_they_are_detected() {
    let overloaded = Refusal::Overloaded { cause: OverloadCause::ChannelBacklog, retry_after_ms: u32::MAX };
    let behaviors = [
        Behavior::Silent,
        Behavior::OnlyProbe,
        Behavior::Down,
        Behavior::OnlyWatch,
        Behavior::ForgeCertificate,
        Behavior::CorruptSignatures,
        Behavior::AlterEntries,
        Behavior::Refuse(overloaded),
        Behavior::Refuse(Refusal::UnknownKey),
    ];
    for behavior in behaviors {
        let mut world = World::new();
        world.run_transfers(1000);
        world.set_behavior(2, behavior);
        let latencies = world.run_transfers(10_000);
        let (slow_count, p99, slowest) = (count_slow(&latencies), latencies[9900], latencies[9999]);
        println!(
            "{behavior:?}: {slow_count} slow, p99 {p99}, slowest {slowest}, {:?}",
            world.core.get_counters()
        );
        assert!(slow_count < 500 && p99 < 800_000 && slowest < 1_200_000, "{behavior:?}");
        assert_eq!(world.ledgers[0].execution_count, 11_000);
    }
}

#[test]
fn outcome_never_holds_an_unverified_copy_of_a_cached_certificate() {
    let mut world = World::new();
    world.set_behavior(3, Behavior::CorruptSignatures);
    // Late answers from the faulty validators would hit the cache that the honest ones filled.
    let calls: Vec<_> = (0..20).map(|_| world.submit_transfer()).collect();
    world.run_until_idle();
    let block = world.ledgers[1].blocks[0].clone();
    let request = world.sent.iter().find_map(|(_, message)| match message {
        ClientMessage::Submit(request) if request.request.key == block.entries[0].key => {
            Some(request.clone())
        }
        _ => None,
    });
    let resend = world.core.submit(request.unwrap(), world.now).unwrap();
    let leaves = block.entries.iter().map(|entry| mojave_crypto::hash_leaf(&encode(entry))).collect();
    let proof = mojave_crypto::MerkleTree::new(leaves).build_multi_proof(vec![0]);
    let certificate = Certificate { signatures: Vec::new(), ..block.certificate };
    let message = ServerMessage::Entries { certificate, entries: vec![block.entries[0].clone()], proof };
    world.core.handle_frame(
        ValidatorId { shard: ShardId(1), index: ValidatorIndex(0) },
        &encode(&message),
        world.now,
    );
    for call in calls.into_iter().chain([resend]) {
        world.wait_for_outcome(call).unwrap().to_proof().verify(&world.network, &mut rand::rng()).unwrap();
    }
}

#[test]
fn sequential_client_learns_which_validators_are_silent() {
    let mut world = World::new();
    world.set_behavior(1, Behavior::Silent);
    world.behaviors.retain(|id, _| id.shard == ShardId(0));
    let latencies: Vec<_> = (0..50).flat_map(|_| world.run_transfers(1)).collect();
    assert_eq!(count_slow(&latencies), 1);
}

#[test]
fn recovered_validator_gets_traffic_again() {
    let mut world = World::new();
    world.set_behavior(2, Behavior::Silent);
    world.run_transfers(2000);
    world.behaviors.clear();
    world.run_transfers(3000);
    world.sent.clear();
    world.run_transfers(1000);
    assert_eq!(count_submits(&world, Some(0)), 100);
}

#[test]
fn stalled_shard_causes_no_retry_storm() {
    let mut world = World::new();
    world.run_transfers(1000);
    world.sent.clear();
    world.stalled_until = world.now + 5_000_000;
    world.run_transfers(6000);
    let submit_count = count_submits(&world, None);
    println!("{submit_count} submissions for 6000 requests");
    assert!(submit_count < 6700);
}

#[test]
fn silent_validators_are_replaced_while_their_shard_is_stalled() {
    let mut world = World::new();
    world.run_transfers(1000);
    world.set_behavior(2, Behavior::Silent);
    world.sent.clear();
    let stall = 600_000;
    world.stalled_until = world.now + stall;
    let latencies = world.run_transfers(600);
    assert!(latencies[599] < stall + NORMAL_LATENCY, "{}", latencies[599]);
    // Without pings, it would get a tenth of them.
    assert!(count_submits(&world, Some(0)) < 20);
}

#[test]
fn submission_follows_the_end_of_a_move_within_a_round_trip() {
    for unavailable in (100_000..700_000).step_by(50_000) {
        let mut world = World::new();
        world.set_behavior(10, Behavior::Refuse(Refusal::Migrating { retry_after_ms: 50 }));
        let request = world.sign_transfer(build_account(1, 0), build_account(2, 2));
        world.core.submit(request, world.now).unwrap();
        world.run_for(unavailable);
        world.behaviors.clear();
        world.run_for(2 * ONE_WAY_DELAY + NORMAL_LATENCY / 2);
        assert_eq!(world.core.count_in_flight(), 0, "{unavailable}");
    }
}

#[test]
fn requests_lost_by_a_whole_committee_are_sent_again() {
    for behavior in [
        Behavior::Silent,
        Behavior::Down,
        Behavior::Refuse(Refusal::Overloaded { cause: OverloadCause::PendingRequests, retry_after_ms: 100 }),
    ] {
        let mut world = World::new();
        world.run_transfers(100);
        world.set_behavior(10, behavior);
        let calls: Vec<_> = (0..2000).map(|_| world.submit_transfer()).collect();
        world.run_for(5_000_000);
        world.behaviors.clear();
        let healed_at = world.now;
        world.run_until_idle();
        assert!(world.now - healed_at < 10_000_000, "{behavior:?}: {}", world.now - healed_at);
        assert!(count_submits(&world, None) < 15 * calls.len(), "{behavior:?}");
        assert_eq!(world.ledgers[0].execution_count, 2100);
    }
}

#[test]
fn no_refusal_of_f_validators_ends_or_traps_a_request() {
    let refusals = [
        Refusal::WrongShard { owner: ShardId(0) },
        Refusal::WrongShard { owner: ShardId(1) },
        Refusal::WrongShard { owner: ShardId(999) },
        Refusal::Migrating { retry_after_ms: u32::MAX },
        Refusal::UnknownKey,
        Refusal::BadSignature,
        Refusal::Malformed,
        Refusal::IdInFuture,
        Refusal::OutcomeUnknown,
    ];
    for refusal in refusals {
        let mut world = World::new();
        world.set_behavior(3, Behavior::Refuse(refusal));
        assert!(world.run_transfers(200)[199] < 3_000_000, "{refusal:?}");
        assert_eq!(world.core.get_owner(BucketId(0)), ShardId(0));
    }
}

#[test]
fn hint_to_a_silent_shard_is_dropped_after_a_timeout() {
    let mut world = World::new();
    world.set_behavior(10, Behavior::Silent);
    world.behaviors.retain(|id, _| id.shard == ShardId(1) || id.index.0 < 3);
    for (_, behavior) in world.behaviors.iter_mut().filter(|(id, _)| id.shard == ShardId(0)) {
        *behavior = Behavior::Refuse(Refusal::WrongShard { owner: ShardId(1) });
    }
    for _ in 0..20 {
        let request = world.sign_transfer(build_account(1, 0), build_account(2, 2));
        let call = world.core.submit(request, world.now).unwrap();
        assert_eq!(world.wait_for_outcome(call).unwrap().status(), Status::Settled);
    }
}

#[test]
fn confirmed_refusal_ends_a_request() {
    let mut world = World::new();
    world.set_behavior(10, Behavior::Refuse(Refusal::UnknownKey));
    let call = world.submit_transfer();
    assert_eq!(world.wait_for_outcome(call), Err(ClientError::Refused(Refusal::UnknownKey)));
    assert_eq!(count_submits(&world, None), 4);

    world.set_behavior(10, Behavior::Refuse(Refusal::BadSignature));
    let mut request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
    request.signature.0[0] ^= 1;
    let call = world.core.submit(request, world.now).unwrap();
    assert_eq!(world.wait_for_outcome(call), Err(ClientError::Refused(Refusal::BadSignature)));
}

#[test]
fn operation_of_an_inactive_protocol_ends_once_a_correct_validator_refuses_it() {
    let is_inactive = |refusing_count| {
        let mut world = World::new();
        world.set_behavior(refusing_count, Behavior::Refuse(Refusal::Malformed));
        let request = world.sign(build_account(1, 0), Operation::ReleaseEscrow { event_number: 0 });
        let call = world.core.submit(request, world.now).unwrap();
        world.wait_for_outcome(call).is_err_and(|error| error.to_string().contains("needs protocol 3"))
    };
    assert_eq!([3, 10].map(is_inactive), [false, true]);
}

#[test]
fn moved_buckets_are_followed_and_the_table_is_refreshed() {
    let mut world = World::new();
    world.move_bucket(0, 1);
    world.move_bucket(1, 0);
    assert!(world.run_transfers(1)[0] <= NORMAL_LATENCY + 60_000);
    assert_eq!([0, 1].map(|bucket| world.core.get_owner(BucketId(bucket))), [ShardId(1), ShardId(0)]);

    // The watch is left on the old owner, which sends no refusal.
    let call = world.submit_transfer();
    world.run_for(50_000);
    world.move_bucket(1, 1);
    assert_eq!(world.wait_for_outcome(call).unwrap().status(), Status::Settled);
}

#[test]
fn bucket_that_left_a_dead_shard_is_found() {
    let mut world = World::new();
    world.move_bucket(0, 1);
    world.set_behavior(10, Behavior::Silent);
    world.behaviors.retain(|id, _| id.shard == ShardId(0));
    assert_eq!(world.run_transfers(1).len(), 1);
    let silent_count = world.count_sent(|validator, message| {
        validator.shard == ShardId(0) && matches!(message, ClientMessage::Submit(_))
    });
    assert_eq!(silent_count, 2, "the map must be read at the first timeout");
}

#[test]
fn deadline_distinguishes_a_silent_shard_from_a_refusing_one() {
    let refusal = Refusal::Overloaded { cause: OverloadCause::PendingRequests, retry_after_ms: 50 };
    for (behavior, expected) in [
        (Behavior::Down, ClientError::Unreachable { shard: ShardId(0) }),
        (Behavior::Refuse(refusal), ClientError::Timeout { last_refusal: Some(refusal) }),
    ] {
        let mut world = World::with_config(ClientConfig { timeout: 3_000_000, ..ClientConfig::default() });
        world.set_behavior(10, behavior);
        let (call, started_at) = (world.submit_transfer(), world.now);
        assert_eq!(world.wait_for_outcome(call), Err(expected));
        assert_eq!(world.events[0].0, started_at + 3_000_000);
    }
}

#[test]
fn calls_in_flight_are_bounded() {
    let mut world = World::with_config(ClientConfig { max_in_flight: 1, ..ClientConfig::default() });
    world.submit_transfer();
    assert_eq!(world.core.read(Query::Header, world.now), Err(ClientError::TooManyCalls { limit: 1 }));
    world.run_until_idle();
    assert!(world.core.read(Query::Header, world.now).is_ok());
}

#[test]
fn requests_settle_with_timers_at_zero_and_at_their_maximum() {
    for retry_timeout in [0, Micros::MAX] {
        let mut world = World::with_config(ClientConfig {
            timeout: Micros::MAX,
            initial_retry_timeout: retry_timeout,
            min_retry_timeout: retry_timeout,
            ..ClientConfig::default()
        });
        world.set_behavior(3, Behavior::Silent);
        assert_eq!(world.run_transfers(50).len(), 50);
    }
}

#[test]
fn duplicate_goes_to_another_validator() {
    let mut world = World::new();
    for _ in 0..20 {
        let request = world.sign_transfer(build_account(1, 0), build_account(2, 2));
        world.core.submit(request.clone(), world.now).unwrap();
        (0..9).for_each(|_| _ = world.core.choose_validator(request.request.key.account, world.now));
        let validator = world.core.send_duplicate(&request, world.now);
        world.sent.clear();
        world.run_for(1000);
        world.sent.retain(|(_, message)| matches!(message, ClientMessage::Submit(_)));
        assert!(world.sent[0].0 != validator && world.sent[1] == (validator, ClientMessage::Submit(request)));
    }
}

#[test]
fn refusals_that_arrive_after_a_resend_end_a_request() {
    let mut world = World::new();
    world.set_behavior(10, Behavior::OnlyProbe);
    let request = world.sign_transfer(build_account(1, 0), build_account(2, 0));
    let (key, signature) = (request.request.key, Some(request.signature));
    let call = world.core.submit(request, world.now).unwrap();
    let mut recipients = Vec::new();
    while recipients.len() < 5 {
        world.run_for(100_000);
        for (to, message) in &world.sent {
            if matches!(message, ClientMessage::Submit(_)) && !recipients.contains(to) {
                recipients.push(*to);
            }
        }
    }
    let refusal = Refusal::OutcomeUnknown;
    let frame = encode(&ServerMessage::Refused { key, account: key.account, signature, refusal });
    recipients[..4].iter().for_each(|from| world.core.handle_frame(*from, &frame, world.now));
    world.run_for(1000);
    assert_eq!(world.wait_for_outcome(call), Err(ClientError::Refused(refusal)));
}

#[test]
fn copies_of_one_request_cause_a_bounded_number_of_messages() {
    for refusal in [None, Some(Refusal::UnknownKey)] {
        let mut world = World::new();
        refusal.into_iter().for_each(|refusal| world.set_behavior(10, Behavior::Refuse(refusal)));
        let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
        let calls: Vec<_> =
            (0..50_000).map(|_| world.core.submit(request.clone(), world.now).unwrap()).collect();
        calls[..100].iter().for_each(|call| world.core.cancel(*call));
        world.run_until_idle();
        let expected = refusal.map_or(Ok(Status::Settled), |refusal| Err(ClientError::Refused(refusal)));
        let is_expected = |event: &ClientEvent| matches!(event, ClientEvent::Finished { result, .. } if result.clone().map(|outcome| outcome.status()) == expected);
        assert_eq!(world.events.iter().filter(|(_, event)| is_expected(event)).count(), 49_900);
        assert!(count_submits(&world, None) < 300);
    }
}

#[test]
fn request_that_can_never_execute_ends_with_a_final_error() {
    let mut world = World::new();
    let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
    let mut with_random_id = request.clone();
    with_random_id.request.key.id = "9b1deb4d3b7d4bad9bdd2b0d7b3dcb6d".parse().unwrap();
    assert!(matches!(world.core.submit(with_random_id, world.now), Err(ClientError::InvalidArgument(_))));
    let (mut with_unsorted_seats, seller) = (request.clone(), build_account(2, 1));
    let (event, seats) = (EventId { issuer: seller, number: 1 }, SeatChoice::Named(vec![3, 2]));
    with_unsorted_seats.request.operation = Operation::Purchase { seller, event, seats, max_total: 5 };
    assert_eq!(
        world.core.submit(with_unsorted_seats, world.now),
        Err(ClientError::Refused(Refusal::Malformed))
    );

    world.set_behavior(10, Behavior::Refuse(Refusal::Expired));
    let call = world.core.submit(request, world.now).unwrap();
    assert_eq!(world.wait_for_outcome(call), Err(ClientError::Refused(Refusal::Expired)));
}
