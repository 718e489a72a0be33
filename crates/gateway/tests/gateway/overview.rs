//! The dashboard's data, from validators whose answers the test controls.

use std::time::Duration;

use mojave_client::ClientConfig;
use mojave_gateway::GatewayConfig;
use mojave_types::*;
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, wait_until};
use crate::index_lag::start_gateway_with_slow_shard;
use crate::mock_committee::{start_committee, start_first_committee};

const YEAR_2100_MS: u64 = 4_102_444_800_000;

fn wait_for_field(fixture: &Fixture, pointer: &str, expected: Json) -> Json {
    wait_until(|| fixture.get_path("/v1/overview").body.pointer(pointer) == Some(&expected));
    fixture.get_path("/v1/overview").body
}

#[test]
fn missing_money_and_extra_tickets_are_not_conserved() {
    let (network, state) = start_committee();
    let supply = network.genesis.compute_supply();
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    wait_for_field(&fixture, "/conservation/money/is_conserved", json!(true));

    state.lock().unwrap().header.totals.held.money -= 5;
    let conservation =
        &wait_for_field(&fixture, "/conservation/money/is_conserved", json!(false))["conservation"];
    assert_eq!(conservation["money"]["held"], (supply - 5).to_string());
    assert_eq!(conservation["money"]["expected"], supply.to_string());
    assert_eq!(conservation["tickets"]["is_conserved"], true);

    state.lock().unwrap().header.totals.sent = Value { money: 5, tickets: 1 };
    let overview = wait_for_field(&fixture, "/conservation/tickets/is_conserved", json!(false));
    assert_eq!(overview["conservation"]["money"]["is_conserved"], true);
}

#[test]
fn validator_that_lies_only_to_the_gateway_is_not_healthy() {
    let (network, state) = start_committee();
    state.lock().unwrap().liar = Some(ValidatorIndex(2));
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    let overview = wait_for_field(&fixture, "/shards/0/validators/2/health", json!("lying"));
    for index in [0, 1, 3] {
        assert_eq!(overview["shards"][0]["validators"][index]["false_reply_count"], 0);
    }
}

#[test]
fn inherited_time_is_reported_while_the_shard_that_was_ahead_is_down() {
    assert_inherited_time_is_served(Duration::ZERO);
}

#[test]
fn inherited_time_is_served_if_reads_take_6_s() {
    assert_inherited_time_is_served(Duration::from_secs(6));
}

#[test]
fn inherited_times_are_updated_beside_a_slow_and_a_stopped_shard() {
    let (fixture, _directory, state) = start_gateway_with_slow_shard(3, 10);
    let mut update_count = 0;
    wait_until(|| {
        let time_ms = YEAR_2100_MS + update_count * 86_400_000;
        state.lock().unwrap().inherited_times = build_inherited_time(&fixture.network, time_ms);
        if fixture.get_path("/v1/network").body["ledger_leads"][0]["time_ms"] == time_ms {
            update_count += 1;
        }
        update_count == 5
    });
}

fn build_inherited_time(network: &Network, time_ms: u64) -> Answer {
    let header = BlockHeader { shard: ShardId(1), ledger_time_ms: time_ms + 1, ..Default::default() };
    let certificate = Some(Box::new(testing::certify_header(network, header)));
    Answer::InheritedTimes { times_ms: vec![(BucketId(0), time_ms)], certificate }
}

fn assert_inherited_time_is_served(read_delay: Duration) {
    let (network, state) = start_first_committee(2);
    state.lock().unwrap().read_delay = read_delay;
    state.lock().unwrap().inherited_times = build_inherited_time(&network, YEAR_2100_MS);
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    let read_first_lead = || fixture.get_path("/v1/network").body["ledger_leads"][0].clone();
    wait_until(|| read_first_lead()["time_ms"] == YEAR_2100_MS);
    assert_eq!(read_first_lead()["buckets"], json!([0]));
}

#[test]
fn idle_shard_has_no_load_and_its_moves_age() {
    let (network, state) = start_committee();
    let route = BucketMove { bucket: BucketId(7), source: ShardId(0), destination: ShardId(0) };
    let status = MoveStatus { id: MoveId(0), route, phase: MovePhase::Copying, started_at_ms: 0 };
    state.lock().unwrap().control.moves.push(status);
    state.lock().unwrap().control.loads[7].cost_per_s = 900;
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    let get_move_age_ms = |overview: Json| overview["control"]["moves"][0]["age_ms"].as_u64();
    assert!(get_move_age_ms(wait_for_field(&fixture, "/control/loads/7", json!(0))) > Some(3_600_000));

    wait_until(|| {
        state.lock().unwrap().header.height += 1;
        state.lock().unwrap().status.executed_height += 1;
        state.lock().unwrap().status.executed_entry_count += 100;
        fixture.get_path("/v1/overview").body["control"]["loads"][7] == 900
    });
    // Blocks without entries keep the report valid in the control state.
    wait_until(|| {
        state.lock().unwrap().header.height += 1;
        fixture.get_path("/v1/overview").body["control"]["loads"][7] == 0
    });
    wait_until(|| get_move_age_ms(fixture.get_path("/v1/overview").body) >= Some(4000));
}

#[test]
fn shard_is_stalled_only_while_requests_wait_without_a_block() {
    let (network, state) = start_committee();
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    assert_eq!(
        wait_for_field(&fixture, "/shards/0/height", json!(1))["shards"][0]["stalled_for_ms"],
        Json::Null
    );
    state.lock().unwrap().status.pending_request_count = 1;
    wait_until(|| {
        fixture.get_path("/v1/overview").body["shards"][0]["stalled_for_ms"].as_u64() >= Some(5000)
    });
    wait_until(|| {
        state.lock().unwrap().header.height += 1;
        fixture.get_path("/v1/overview").body["shards"][0]["stalled_for_ms"].is_null()
    });
}

#[test]
fn retired_shard_is_not_down_and_its_totals_count() {
    let (network, state) = start_first_committee(2);
    let mut governance = Governance::for_genesis(&network.genesis);
    let totals = Totals { sent: Value { money: 5, tickets: 0 }, ..Totals::default() };
    governance.retired_shards.insert(ShardId(1), Retirement { shard: ShardId(1), height: Height(9), totals });
    state.lock().unwrap().header.totals.held.money -= 5;
    let network = network.with_governance(governance).into();
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    let overview = wait_for_field(&fixture, "/conservation/money/is_conserved", json!(true));
    let shard = &overview["shards"][1];
    assert_eq!(
        [&shard["is_retired"], &shard["height"], &shard["validators"]],
        [&json!(true), &json!(9), &json!([])]
    );
}

#[test]
fn validator_that_consensus_does_not_choose_as_a_leader_is_healthy() {
    let (network, state) = start_committee();
    state.lock().unwrap().header.eligible = ValidatorSet(0b0111);
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    wait_until(|| {
        state.lock().unwrap().header.height += 1;
        let shard = fixture.get_path("/v1/overview").body["shards"][0].take();
        shard["block_age_ms"].as_u64().is_some_and(|age_ms| age_ms < 5000)
            && shard["validators"][3]["health"] == "healthy"
    });
}

#[test]
fn read_is_answered_while_its_owner_is_a_shard_that_the_gateway_has_not_started_with() {
    let (network, state) = start_committee();
    state.lock().unwrap().control.ownership.owners.fill(ShardId(1));
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    wait_for_field(&fixture, "/control/owners/0", json!(1));
    // It waits for the sample from which the gateway takes the owners.
    wait_until(|| fixture.get_path("/v1/overview").body["history_duration_ms"].as_u64() >= Some(2000));
    assert_eq!(fixture.get_path(&format!("/v1/accounts/{}", AccountId([1; 16]))).status, 404);
}
