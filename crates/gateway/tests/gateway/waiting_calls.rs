//! Calls that wait for a stopped shard or for a new entry, beside calls that need not wait.

use std::io::{BufRead, BufReader, Read};
use std::net::TcpStream;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mojave_client::ClientConfig;
use mojave_gateway::{ConnectionLimits, GatewayConfig};
use mojave_types::{AccountId, BucketMove, EventId, MovePhase, MoveStatus, Operation, SeatChoice, ShardId};
use serde_json::json;

use crate::fixture::{Fixture, wait_until};
use crate::index_lag::start_indexed_gateway;
use crate::limits::{assert_write_is_admitted, open_stream};
use crate::mock_committee::{ShardState, start_committee, start_committees};

const MAX_CONNECTIONS: usize = 16;

/// Genesis gives bucket B to shard B mod 2.
fn create_account_id(shard_index: usize) -> AccountId {
    let mut accounts = std::iter::repeat_with(|| AccountId(rand::random()));
    accounts.find(|account| account.bucket().index() % 2 == shard_index).unwrap()
}

/// Returns once the gateway has the ownership of buckets.
fn wait_for_ownership(fixture: &Fixture) {
    wait_until(|| {
        fixture.get_path("/ready").status == 200
            && !fixture.get_path("/v1/overview").body["control"].is_null()
    });
}

fn format_streamed_batch(requests: &[String]) -> String {
    format_streamed_call(&json!({"requests": requests, "timeout_ms": 600_000}).to_string())
}

fn format_streamed_call(body: &str) -> String {
    format!(
        "POST /v1/batches HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n\
         accept: application/x-ndjson\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

fn start_small_gateway() -> Fixture {
    let limits = ConnectionLimits { max_connections: MAX_CONNECTIONS, ..Default::default() };
    let client_config = ClientConfig { timeout: 600_000_000, ..Default::default() };
    Fixture::try_start(client_config, GatewayConfig { limits, ..Default::default() }).unwrap()
}

#[test]
fn reads_of_a_stopped_shard_leave_connections_for_other_calls() {
    let account = create_account_id(0);
    let call = format!("GET /v1/accounts/{account}?timeout_ms=600000 HTTP/1.1\r\nhost: localhost\r\n\r\n");
    let fixture = start_small_gateway();
    let _streams: Vec<_> = (0..8 * MAX_CONNECTIONS).map(|_| open_stream(&fixture, &call)).collect();
    assert_eq!(fixture.get_path("/health").status, 200);
    assert_write_is_admitted(&fixture);
}

#[test]
fn long_polls_on_all_connections_end_one_as_overloaded() {
    let (network, _state) = start_committee();
    let limits = ConnectionLimits { max_connections: MAX_CONNECTIONS, ..Default::default() };
    let config = GatewayConfig { limits, max_index_lag: Duration::from_secs(600), ..Default::default() };
    let (fixture, _directory) = start_indexed_gateway(network, 0, config);
    let call = "GET /v1/changes?wait_ms=30000 HTTP/1.1\r\nhost: localhost\r\n\r\n";
    let streams: Vec<_> = (0..MAX_CONNECTIONS).map(|_| open_stream(&fixture, call)).collect();
    streams.iter().for_each(|stream| stream.set_nonblocking(true).unwrap());
    let mut bytes = [0; 1024];
    wait_until(|| streams.iter().any(|stream| stream.peek(&mut bytes).is_ok()));
    let response = String::from_utf8_lossy(&bytes);
    assert!(response.starts_with("HTTP/1.1 503") && response.contains("overloaded"), "{response}");
    assert_eq!(fixture.get_path("/health").status, 200);
}

#[test]
fn streamed_writes_to_a_stopped_shard_leave_connections_for_other_calls() {
    let fixture = start_small_gateway();
    let open_batch = |_| {
        let request = fixture.sign_operation(create_account_id(0), Operation::FreezeAccount);
        open_stream(&fixture, &format_streamed_batch(&[request]))
    };
    let _streams: Vec<_> = (0..8 * MAX_CONNECTIONS).map(open_batch).collect();
    assert_eq!(fixture.get_path("/health").status, 200);
}

#[test]
fn first_requests_for_a_stalled_shard_leave_client_capacity_for_reads() {
    let (network, state) = start_committees(2, &[ShardId(0), ShardId(1)]);
    state.lock().unwrap().stalled_shards = vec![ShardId(1)];
    let client_config = ClientConfig { max_in_flight: 20_000, timeout: 600_000_000, ..Default::default() };
    let fixture = Fixture::connect(network, client_config, GatewayConfig::default()).unwrap();
    wait_for_ownership(&fixture);
    let open_batch = |_| {
        let sign_request = |_| fixture.sign_operation(create_account_id(1), Operation::FreezeAccount);
        // The error of the last request shows that the gateway has processed the others.
        let requests: Vec<_> = (0..999).map(sign_request).chain([String::new()]).collect();
        let stream = open_stream(&fixture, &format_streamed_batch(&requests));
        assert!(BufReader::new(&stream).lines().any(|line| line.unwrap().contains("malformed")));
        stream
    };
    let _streams: Vec<TcpStream> = (0..44).map(open_batch).collect();
    let response = fixture.get_path(&format!("/v1/accounts/{}?timeout_ms=100000", create_account_id(0)));
    assert_eq!(response.get_error(), (404, "not_found", false));
}

/// Of two shards, `running_shards` save every request, and none settles.
fn start_saving_gateway(running_shards: &[ShardId]) -> (Fixture, Arc<Mutex<ShardState>>) {
    let (network, state) = start_committees(2, running_shards);
    state.lock().unwrap().is_saving = true;
    let client_config = ClientConfig { timeout: 600_000_000, ..Default::default() };
    (Fixture::connect(network, client_config, GatewayConfig::default()).unwrap(), state)
}

/// Returns once the gateway has admitted or refused all `requests`, of which there may be 999.
fn open_admitted_batch(fixture: &Fixture, mut requests: Vec<String>, wait_for: &str) -> TcpStream {
    requests.push(String::new());
    let body = json!({"requests": requests, "wait_for": wait_for, "timeout_ms": 600_000});
    let stream = open_stream(fixture, &format_streamed_call(&body.to_string()));
    assert!(BufReader::new(&stream).lines().any(|line| line.unwrap().contains("malformed")));
    stream
}

pub fn count_queued_requests(fixture: &Fixture) -> f64 {
    let mut text = String::new();
    open_stream(fixture, "GET /metrics HTTP/1.0\r\n\r\n").read_to_string(&mut text).unwrap();
    text.lines()
        .find_map(|line| line.strip_prefix("mojave_gateway_queued_requests "))
        .unwrap()
        .parse()
        .unwrap()
}

#[test]
fn request_that_a_full_queue_would_drop_is_refused_unverified() {
    let fixture = Fixture::start(ClientConfig { timeout: 600_000_000, ..Default::default() });
    let requests: Vec<_> = (0..999).map(|_| fixture.sign_request()).collect();
    // Bytes 24 to 31 are in the request id, so this has the same sender and an invalid signature.
    let forged = format!("{}{:016x}{}", &requests[0][..48], 0, &requests[0][64..]);
    let (mut streams, mut probes) = (Vec::new(), requests.clone());
    probes[997..].clone_from_slice(&[forged, String::new()]);
    let is_refused_unverified = (0..60).any(|_| {
        let stream = open_stream(&fixture, &format_streamed_batch(&probes));
        let mut lines = BufReader::new(&stream).lines().map(Result::unwrap);
        let line = lines.find(|line| line.contains("bad_signature") || line.contains("malformed")).unwrap();
        streams.push(stream);
        !line.contains("bad_signature")
    });
    assert!(is_refused_unverified && streams.len() > 16, "after {} batches", streams.len());
}

#[test]
fn orders_that_await_allocation_by_a_stopped_shard_leave_the_window() {
    let (fixture, _state) = start_saving_gateway(&[ShardId(0)]);
    wait_for_ownership(&fixture);
    let (buyer, seller) = (create_account_id(0), create_account_id(1));
    let event = EventId { issuer: seller, number: 1 };
    let order = Operation::Purchase { seller, event, seats: SeatChoice::Any(1), max_total: 1 };
    let requests = (0..999).map(|_| fixture.sign_operation(buyer, order.clone())).collect();
    let _stream = open_admitted_batch(&fixture, requests, "allocated");
    wait_until(|| count_queued_requests(&fixture) == 0.0);
}

#[test]
fn gateway_that_starts_without_shard_0_has_a_window_per_route() {
    let (fixture, _state) = start_saving_gateway(&[ShardId(1)]);
    let [stopped, healthy] = [0, 1].map(create_account_id);
    let sign_requests = |account, count| -> Vec<_> {
        (0..count).map(|_| fixture.sign_operation(account, Operation::FreezeAccount)).collect()
    };
    let requests = sign_requests(stopped, 999);
    let _streams: Vec<_> = (0..8).map(|_| open_admitted_batch(&fixture, requests.clone(), "saved")).collect();
    let body = json!({"requests": sign_requests(healthy, 1000), "wait_for": "saved", "timeout_ms": 60_000});
    let response = fixture.post_json("/v1/batches", &body);
    let results = response.body["results"].as_array().unwrap();
    assert_eq!(results.iter().filter(|result| result["outcome"]["status"] == "saved").count(), 1000);
}

#[test]
fn bodies_for_a_stalled_shard_leave_capacity_for_other_batches() {
    let (fixture, state) = start_saving_gateway(&[ShardId(0), ShardId(1)]);
    state.lock().unwrap().stalled_shards = vec![ShardId(1)];
    let open_largest_call = |shard_index| {
        let request = fixture.sign_operation(create_account_id(shard_index), Operation::FreezeAccount);
        let mut body = json!({"requests": [request], "wait_for": "saved", "timeout_ms": 600_000}).to_string();
        body += &" ".repeat((2 << 20) - body.len());
        let mut lines = BufReader::new(open_stream(&fixture, &format_streamed_call(&body))).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "HTTP/1.1 200 OK", "shard {shard_index}");
        lines
    };
    let mut stopped_calls: Vec<_> = (0..128).map(|_| open_largest_call(1)).collect();
    assert!(open_largest_call(0).any(|line| line.unwrap().contains("saved")));
    // The oldest call was evicted, so its stream ends before the read times out.
    let error = stopped_calls[0].find_map(Result::err);
    assert!(error.is_none_or(|error| error.kind() != std::io::ErrorKind::WouldBlock));
}

#[test]
fn requests_that_wait_for_a_handoff_leave_the_window_to_other_buckets() {
    let (network, state) = start_committees(3, &[ShardId(0), ShardId(1)]);
    state.lock().unwrap().stalled_shards = vec![ShardId(1)];
    let find_account = |shard_index| {
        let mut accounts = std::iter::repeat_with(|| AccountId(rand::random()));
        accounts.find(|account| account.bucket().index() % 3 == shard_index).unwrap()
    };
    // A bucket has switched from shard 2 to shard 1. No request of theirs ends, so each keeps its slot.
    let [moved, unmoved] = [2, 1].map(find_account);
    {
        let control = &mut state.lock().unwrap().control;
        let route = BucketMove { bucket: moved.bucket(), source: ShardId(2), destination: ShardId(1) };
        control.ownership.owners[route.bucket.index()] = route.destination;
        control.ownership.epoch.0 += 1;
        control.moves.push(MoveStatus {
            id: Default::default(),
            route,
            phase: MovePhase::Switched,
            started_at_ms: 0,
        });
    }
    let client_config = ClientConfig { timeout: 600_000_000, ..Default::default() };
    let fixture = Fixture::connect(network, client_config, GatewayConfig::default()).unwrap();
    wait_for_ownership(&fixture);
    let [moved_requests, unmoved_requests] = [moved, unmoved].map(|sender| {
        (0..999).map(|_| fixture.sign_operation(sender, Operation::FreezeAccount)).collect::<Vec<_>>()
    });
    // A late request leaves the window, so a slow machine needs more batches to fill it.
    let (mut streams, mut queued_count) = (Vec::new(), 0.0);
    wait_until(|| {
        let batch = format_streamed_batch(&[&moved_requests[..], &[String::new()]].concat());
        let new_streams: Vec<_> = (0..8).map(|_| open_stream(&fixture, &batch)).collect();
        for stream in &new_streams {
            assert!(BufReader::new(stream).lines().any(|line| line.unwrap().contains("malformed")));
        }
        queued_count = count_queued_requests(&fixture);
        streams = new_streams;
        queued_count > 0.0
    });
    let _stream = open_admitted_batch(&fixture, unmoved_requests, "settled");
    assert!(count_queued_requests(&fixture) <= queued_count, "a request of another bucket is queued");
}

#[test]
fn payments_to_a_stopped_shard_are_saved_beyond_the_size_of_the_window() {
    assert_payments_are_saved(&[ShardId(0)]);
}

#[test]
fn payments_over_a_cut_link_are_saved_beyond_the_size_of_the_window() {
    assert_payments_are_saved(&[ShardId(0), ShardId(1)]);
}

#[test]
fn calls_that_need_a_stopped_shard_or_a_cut_link_do_not_wait_for_their_timeout() {
    let [healthy, other] = [0, 1].map(create_account_id);
    let send_transfer = |fixture: &Fixture, sender, to| {
        let request = fixture.sign_operation(sender, Operation::Transfer { to, amount: 1 });
        let response = fixture.post_json("/v1/requests", &json!({"request": request, "timeout_ms": 600_000}));
        assert_eq!(response.get_error(), (503, "unavailable", false));
        response.body["outcome"]["status"].clone()
    };
    let (fixture, _state) = start_saving_gateway(&[ShardId(0)]);
    // The first call is in progress when the gateway detects the outage.
    (0..2).for_each(|_| assert!(send_transfer(&fixture, other, healthy).is_null()));
    wait_until(|| send_transfer(&fixture, healthy, other) == "saved");
    for path in
        [format!("accounts/{other}"), format!("accounts/{other}/tickets"), format!("events/{other}/1/sale")]
    {
        let response = fixture.get_path(&format!("/v1/{path}?timeout_ms=600000"));
        assert_eq!(response.get_error(), (503, "unavailable", false));
    }
    let (fixture, _state) = start_saving_gateway(&[ShardId(0), ShardId(1)]);
    wait_until(|| send_transfer(&fixture, healthy, other) == "saved");
}

#[test]
fn outage_ends_once_its_shard_answers() {
    let (fixture, state) = start_saving_gateway(&[ShardId(0), ShardId(1)]);
    let path = format!("/v1/accounts/{}?timeout_ms=600000", create_account_id(1));
    for (delay_s, expected_status) in [(3600, 503), (0, 404)] {
        state.lock().unwrap().slow_shard = Some((ShardId(1), Duration::from_secs(delay_s)));
        wait_until(|| fixture.get_path(&path).status == expected_status);
    }
}

fn assert_payments_are_saved(running_shards: &[ShardId]) {
    let (fixture, _state) = start_saving_gateway(running_shards);
    wait_for_ownership(&fixture);
    let (payer, transfer) =
        (create_account_id(0), Operation::Transfer { to: create_account_id(1), amount: 1 });
    for batch_index in 0..6 {
        let requests: Vec<_> = (0..1000).map(|_| fixture.sign_operation(payer, transfer.clone())).collect();
        let body = json!({"requests": requests, "wait_for": "saved", "timeout_ms": 60_000});
        let response = fixture.post_json("/v1/batches", &body);
        let results = response.body["results"].as_array().unwrap();
        let saved_count = results.iter().filter(|result| result["outcome"]["status"] == "saved").count();
        assert_eq!(saved_count, 1000, "batch {batch_index} ended with {}", results[999]);
    }
}

#[test]
fn requests_that_an_overloaded_shard_cannot_take_end_as_overloaded() {
    let (fixture, state) = start_saving_gateway(&[ShardId(0), ShardId(1)]);
    state.lock().unwrap().is_overloaded = true;
    wait_for_ownership(&fixture);
    let sign_request = |_| fixture.sign_operation(create_account_id(0), Operation::FreezeAccount);
    // A slow machine may let a call reach its timeout first.
    wait_until(|| {
        let body = json!({"requests": Vec::from_iter((0..100).map(sign_request)), "timeout_ms": 4000});
        let response = fixture.post_json("/v1/batches", &body);
        let is_overloaded = |result: &serde_json::Value| result["error"]["code"] == "overloaded";
        response.body["results"].as_array().unwrap().iter().all(is_overloaded)
    });
}
