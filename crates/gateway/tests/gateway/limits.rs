//! Callers that are slow, that never read, or that come in bursts.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use mojave_client::ClientConfig;
use mojave_gateway::{ConnectionLimits, GatewayConfig};
use mojave_types::testing::derive_key;
use mojave_types::{
    AccountId, CartLeg, EventId, MAX_ACCOUNTS_PER_ADMISSION, MAX_ROWS_PER_UPDATE, MAX_SIGNED_REQUEST_BYTES,
    Operation, Request, RequestId, RequestKey, SeatChoice, SeatSpan, encode,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use crate::fixture::{Fixture, wait_until};
use crate::mock_committee::start_committee;

const CHUNKED_HEAD: &str = "POST /v1/requests HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n\
    transfer-encoding: chunked\r\n\r\n";

/// Only the limit under test can close a connection.
const LIMITS: ConnectionLimits = ConnectionLimits {
    max_idle_stream_entries: 1 << 18,
    max_connections: 8192,
    max_multiplexed_calls: 8192,
    max_buffered_bytes: 1 << 20,
    stall_timeout: Duration::from_secs(3600),
};

fn start_gateway(limits: ConnectionLimits) -> Fixture {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    Fixture::try_start(Default::default(), GatewayConfig { limits, ..Default::default() }).unwrap()
}

pub fn open_stream(fixture: &Fixture, text: &str) -> TcpStream {
    let mut stream = fixture.connect_stream();
    stream.write_all(text.as_bytes()).unwrap();
    stream
}

fn wait_until_closed(mut stream: &TcpStream) -> String {
    let mut bytes = Vec::new();
    let result = stream.read_to_end(&mut bytes);
    assert!(
        !result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock),
        "the connection stayed open"
    );
    String::from_utf8_lossy(&bytes).into_owned()
}

/// The validators are silent, so an admitted write ends with `timeout`.
pub fn assert_write_is_admitted(fixture: &Fixture) {
    let response =
        fixture.post_json("/v1/requests", &json!({"request": fixture.sign_request(), "timeout_ms": 1}));
    assert_eq!(response.get_error(), (504, "timeout", false));
}

#[test]
fn heads_without_bodies_block_no_write() {
    let fixture = start_gateway(ConnectionLimits::default());
    let sized_head = CHUNKED_HEAD.replace("transfer-encoding: chunked", "content-length: 1048576");
    for head in [CHUNKED_HEAD, &sized_head] {
        let _streams: Vec<_> = (0..300).map(|_| open_stream(&fixture, head)).collect();
        assert_write_is_admitted(&fixture);
    }
}

#[test]
fn partial_body_is_evicted_by_a_newer_call() {
    let fixture = start_gateway(LIMITS);
    let stream = open_stream(&fixture, &format!("{CHUNKED_HEAD}100000\r\n{}", " ".repeat((1 << 20) - 1)));
    stream.set_nonblocking(true).unwrap();
    wait_until(|| {
        assert_write_is_admitted(&fixture);
        !stream.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    });
}

#[test]
fn idle_connection_is_replaced_by_a_new_one() {
    for text in ["", "GET / HT", CHUNKED_HEAD] {
        let fixture = start_gateway(ConnectionLimits { max_connections: 1, ..LIMITS });
        let stream = open_stream(&fixture, text);
        assert_write_is_admitted(&fixture);
        assert_eq!(wait_until_closed(&stream), "");
    }
}

#[test]
fn stalled_body_and_unread_responses_time_out() {
    let fixture = start_gateway(ConnectionLimits { stall_timeout: Duration::from_secs(2), ..LIMITS });
    let writer = open_stream(&fixture, CHUNKED_HEAD);
    // The responses exceed the kernel's buffers. The next write after the timeout is answered with a reset.
    let mut reader =
        open_stream(&fixture, &"GET /openapi.json HTTP/1.1\r\nhost: localhost\r\n\r\n".repeat(1000));
    wait_until(|| reader.write_all(b"\r\n").is_err());
    assert!(wait_until_closed(&writer).contains("no part of the body arrived for 2s"));
}

#[test]
fn error_is_small_whatever_the_input() {
    let fixture = start_gateway(ConnectionLimits::default());
    for (repeat_count, expected) in [(2000, "..."), (100_000, "has 700000 bytes, expected at most 16384")] {
        let text = "\u{7f}é\"\\".repeat(repeat_count);
        for body in
            [json!({"requests": text}), json!({&text: 1}), json!({"requests": ["\\"], "wait_for": text})]
        {
            let response = fixture.post_json("/v1/batches", &body);
            assert_eq!(response.get_error(), (400, "invalid_parameter", true));
            let error = response.body.to_string();
            assert!(error.len() < 1500 && error.contains(expected) && error.contains("expected"), "{error}");
        }
    }
    let response = fixture.post_json("/v1/batches", &json!("0".repeat((4 << 20) - 1)));
    assert_eq!(response.get_error(), (413, "body_too_large", true));
}

#[test]
fn full_batch_of_the_largest_requests_is_admitted() {
    let fixture = start_gateway(ConnectionLimits::default());
    let account = fixture.network.genesis.registrar;
    let sign_operation = |operation| {
        let key = RequestKey { account, id: RequestId::new(0, rand::random()) };
        let reference = Some(mojave_types::Reference { id: Default::default(), code: 0, is_unique: true });
        let request = Request { key, expires_at_ms: Some(u64::MAX), reference, operation };
        encode(&request.sign(&fixture.network, &derive_key("registrar")))
    };
    let accounts = vec![account; MAX_ACCOUNTS_PER_ADMISSION];
    let admission = Operation::AdmitAccounts { event_number: 1, accounts, is_admitted: true };
    let rows =
        Operation::SetRows { event_number: 1, first_seat: 1, row_lengths: vec![1; MAX_ROWS_PER_UPDATE] };
    assert!(sign_operation(admission).len() <= MAX_SIGNED_REQUEST_BYTES);
    assert!(sign_operation(rows).len() <= MAX_SIGNED_REQUEST_BYTES);
    let build_leg = |number| {
        let seats = match number {
            0..7 => SeatChoice::Named(Vec::from_iter(u32::from(number == 0)..8)),
            _ => SeatChoice::Adjacent { count: 1, within: Some(SeatSpan { first_seat: 0, seat_count: 1 }) },
        };
        CartLeg::Purchase { seller: account, event: EventId { issuer: account, number }, seats, max_total: 1 }
    };
    let cart = Operation::Cart { legs: (0..16).map(build_leg).collect() };
    assert!(cart.is_well_formed());
    assert_eq!(sign_operation(cart.clone()).len(), MAX_SIGNED_REQUEST_BYTES);
    let requests: Vec<_> = (0..1000).map(|_| const_hex::encode(sign_operation(cart.clone()))).collect();
    let response = fixture.post_json("/v1/batches", &json!({"requests": requests, "timeout_ms": 1}));
    assert_eq!(response.body["results"].as_array().map(Vec::len), Some(1000), "{}", response.body["error"]);
}

#[test]
fn flood_of_one_account_does_not_use_up_the_calls_of_others() {
    let fixture = Fixture::start(ClientConfig { max_in_flight: 2100, ..ClientConfig::default() });
    let requests: Vec<_> = (0..1000).map(|_| fixture.sign_request()).collect();
    let body = json!({"requests": requests, "timeout_ms": 600_000}).to_string();
    let head = CHUNKED_HEAD.replace("requests", "batches");
    let call = head.replace("transfer-encoding: chunked", &format!("content-length: {}", body.len())) + &body;
    let _streams: Vec<_> = (0..16).map(|_| open_stream(&fixture, &call)).collect();
    wait_until(|| {
        let text = wait_until_closed(&open_stream(&fixture, "GET /metrics HTTP/1.0\r\n\r\n"));
        text.contains("mojave_gateway_submitted_requests_total 16000")
    });
    // The validators are silent, so a request that was sent ends with `timeout`.
    let request = fixture.sign_operation(AccountId([0xab; 16]), Operation::FreezeAccount);
    let response = fixture.post_json("/v1/requests", &json!({"request": request, "timeout_ms": 300}));
    assert_eq!(response.get_error(), (504, "timeout", false));
    assert!(response.body.to_string().contains("may still settle"), "{}", response.body);
}

/// The account is the first 16 bytes, so the signature is invalid.
fn forge_request(fixture: &Fixture) -> String {
    format!("{:032x}{}", rand::random::<u128>(), &fixture.sign_request()[32..])
}

#[test]
fn invalid_signature_is_refused_without_a_reply_of_a_validator() {
    let fixture = Fixture::start(ClientConfig::default());
    let response =
        fixture.post_json("/v1/requests", &json!({"request": forge_request(&fixture), "timeout_ms": 1}));
    assert_eq!(response.get_error(), (400, "bad_signature", true));
}

#[test]
fn burst_of_invalid_signatures_does_not_reach_validators() {
    let (network, state) = start_committee();
    let fixture = Fixture::connect(network, ClientConfig::default(), GatewayConfig::default()).unwrap();
    let requests: Vec<_> = (0..200).map(|_| forge_request(&fixture)).collect();
    let response = fixture.post_json("/v1/batches", &json!({"requests": requests, "timeout_ms": 60_000}));
    let results = response.body["results"].as_array().unwrap();
    assert_eq!(results.iter().filter(|result| result["error"]["code"] == "bad_signature").count(), 200);
    assert_eq!(state.lock().unwrap().submitted_keys.len(), 0);
    fixture.post_json("/v1/requests", &json!({"request": fixture.sign_request(), "timeout_ms": 1}));
    wait_until(|| state.lock().unwrap().submitted_keys.len() == 1);
}
