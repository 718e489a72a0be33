//! HTTP/2 callers, whose calls share a connection.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::Request;
use futures_util::future::join_all;
use h2::client::SendRequest;
use mojave_client::ClientConfig;
use mojave_gateway::{ConnectionLimits, GatewayConfig};
use mojave_types::{AccountId, Operation};
use serde_json::json;
use socket2::{Domain, Socket, Type};
use tokio::task::JoinHandle;

use crate::fixture::{Fixture, wait_until};
use crate::limits::{assert_write_is_admitted, open_stream};
use crate::waiting_calls::count_queued_requests;

const STREAM_TYPE: &str = "application/x-ndjson";
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const END_STREAM_AND_HEADERS: u8 = 5;
const CANCEL: u32 = 8;

fn start_gateway(limits: ConnectionLimits) -> Fixture {
    let client_config = ClientConfig { timeout: 600_000_000, ..Default::default() };
    Fixture::try_start(client_config, GatewayConfig { limits, ..Default::default() }).unwrap()
}

/// Runs `test` with one connection, and the task that ends when it closes.
fn run_with_connection(fixture: &Fixture, test: impl AsyncFnOnce(SendRequest<Bytes>, JoinHandle<()>)) {
    let stream = fixture.connect_stream();
    stream.set_nonblocking(true).unwrap();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        // An exhausted window splits responses into small frames, for which h2 closes the connection.
        let (sender, connection) = h2::client::Builder::new()
            .initial_connection_window_size(16 << 20)
            .handshake(tokio::net::TcpStream::from_std(stream).unwrap())
            .await
            .unwrap();
        let task = tokio::spawn(async { drop(connection.await) });
        tokio::time::timeout(Duration::from_secs(120), test(sender, task)).await.unwrap();
    });
}

/// Sends a GET, or a POST that accepts a stream if there is a `body`. Returns the status and the response's body.
async fn send_call(sender: &SendRequest<Bytes>, url: &str, body: Option<String>) -> (u16, h2::RecvStream) {
    let head = if body.is_some() { Request::post(url) } else { Request::get(url) };
    let head = head.header("content-type", "application/json").header("accept", STREAM_TYPE);
    let mut sender = sender.clone().ready().await.unwrap();
    let (response, mut stream) = sender.send_request(head.body(()).unwrap(), body.is_none()).unwrap();
    body.into_iter().for_each(|body| stream.send_data(body.into(), true).unwrap());
    let response = response.await.unwrap();
    (response.status().as_u16(), response.into_body())
}

/// The validators are silent, so the call stays in progress.
async fn start_waiting_call(fixture: &Fixture, sender: &SendRequest<Bytes>) -> h2::RecvStream {
    let body = json!({"requests": [fixture.sign_request()], "timeout_ms": 600_000}).to_string();
    let (status, stream) = send_call(sender, "http://localhost/v1/batches", Some(body)).await;
    assert_eq!(status, 200);
    stream
}

#[test]
fn calls_beyond_the_connection_limit_share_one_connection() {
    let fixture = start_gateway(ConnectionLimits { max_connections: 2, ..Default::default() });
    let url = format!("http://localhost/v1/accounts/{}?timeout_ms=1000", fixture.network.genesis.registrar);
    run_with_connection(&fixture, async |sender, _| {
        let responses = join_all((0..1000).map(|_| async { send_call(&sender, &url, None).await.0 })).await;
        assert_eq!(responses, [504; 1000]);
    });
}

#[test]
fn authority_is_checked_like_the_host_header() {
    run_with_connection(&start_gateway(ConnectionLimits::default()), async |sender, _| {
        assert_eq!(send_call(&sender, "http://localhost/v1/network", None).await.0, 200);
        assert_eq!(send_call(&sender, "http://other.example/v1/network", None).await.0, 403);
    });
}

#[test]
fn evicted_stream_is_reset_and_its_connection_stays_open() {
    let fixture = start_gateway(ConnectionLimits { max_multiplexed_calls: 2, ..Default::default() });
    run_with_connection(&fixture, async |sender, _| {
        let mut oldest = start_waiting_call(&fixture, &sender).await;
        let _newer =
            [start_waiting_call(&fixture, &sender).await, start_waiting_call(&fixture, &sender).await];
        assert!(oldest.data().await.unwrap().unwrap_err().is_reset());
        assert_eq!(send_call(&sender, "http://localhost/health", None).await.0, 200);
    });
}

#[test]
fn connection_stalls_only_without_a_call_in_progress() {
    let stall_timeout = Duration::from_secs(2);
    let fixture = start_gateway(ConnectionLimits { stall_timeout, ..Default::default() });
    let mut silent_stream = open_stream(&fixture, "PRI * HT");
    run_with_connection(&fixture, async |sender, connection| {
        let url =
            format!("http://localhost/v1/accounts/{}?timeout_ms=5000", fixture.network.genesis.registrar);
        let (waiting, brief) =
            tokio::join!(send_call(&sender, &url, None), send_call(&sender, "http://localhost/health", None));
        assert_eq!((waiting.0, brief.0), (504, 200));
        connection.await.unwrap();
    });
    assert_eq!(silent_stream.read(&mut [0]).unwrap(), 0);
}

#[test]
fn streams_without_bodies_count_as_buffered_bytes() {
    let stall_timeout = Duration::from_secs(3600);
    let fixture =
        start_gateway(ConnectionLimits { max_buffered_bytes: 1 << 20, stall_timeout, ..Default::default() });
    for host in ["localhost", "other.example"] {
        run_with_connection(&fixture, async |sender, connection| {
            let head = Request::post(format!("http://{host}/v1/requests")).body(()).unwrap();
            let _streams: Vec<_> =
                (0..2000).map(|_| sender.clone().send_request(head.clone(), false)).collect();
            connection.await.unwrap();
        });
    }
    assert_write_is_admitted(&fixture);
}

fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[frame_type, flags], &stream_id.to_be_bytes(), payload]
        .concat()
}

/// A gateway that is behind reads each call together with its cancellation.
#[test]
fn calls_that_are_cancelled_before_they_are_read_leave_their_connection_open() {
    // HPACK for `GET http://localhost/health`.
    let head = b"\x82\x86\x01\x09localhost\x04\x07/health";
    let last_stream_id = 401;
    let mut bytes = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &encode_frame(SETTINGS, 0, 0, &[])[..]].concat();
    for stream_id in (1..last_stream_id).step_by(2) {
        bytes.extend(encode_frame(HEADERS, END_STREAM_AND_HEADERS, stream_id, head));
        bytes.extend(encode_frame(RST_STREAM, 0, stream_id, &CANCEL.to_be_bytes()));
    }
    bytes.extend(encode_frame(HEADERS, END_STREAM_AND_HEADERS, last_stream_id, head));

    let fixture = start_gateway(ConnectionLimits::default());
    let mut stream = fixture.connect_stream();
    stream.write_all(&bytes).unwrap();
    loop {
        let mut header = [0; 9];
        stream.read_exact(&mut header).unwrap();
        let mut payload = vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        stream.read_exact(&mut payload).unwrap();
        assert_ne!(header[3], GOAWAY, "{}", String::from_utf8_lossy(&payload));
        if header[3] == HEADERS && header[5..] == last_stream_id.to_be_bytes() {
            return;
        }
    }
}

/// Returns whether the gateway closes a connection that reads nothing and sends `call_count` calls, in groups.
fn is_closed_without_reads(fixture: &Fixture, head: &[u8], (call_count, cancels_calls): (u32, bool)) -> bool {
    const GROUP_SIZE: u32 = 100;
    let address: SocketAddr = fixture.connect_stream().peer_addr().unwrap();
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None).unwrap();
    // The kernels would otherwise buffer the responses.
    socket.set_recv_buffer_size(2048).unwrap();
    socket.set_tcp_mss(536).unwrap();
    socket.connect(&address.into()).unwrap();
    socket.set_tcp_nodelay(true).unwrap();
    let mut stream = TcpStream::from(socket);
    // The setting turns the compression of response heads off.
    let settings = encode_frame(SETTINGS, 0, 0, &[0, 1, 0, 0, 0, 0]);
    stream.write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &settings[..]].concat()).unwrap();
    let mut send_group = |first_index: u32, frame_type, flags, payload: &[u8]| {
        let indexes = first_index..first_index + GROUP_SIZE;
        let frames =
            Vec::from_iter(indexes.flat_map(|index| encode_frame(frame_type, flags, 2 * index + 1, payload)));
        std::thread::sleep(Duration::from_millis(5));
        stream.write_all(&frames).is_ok()
    };
    let has_sent_all = (0..call_count).step_by(GROUP_SIZE as usize).all(|first_index| {
        send_group(first_index, HEADERS, END_STREAM_AND_HEADERS, head)
            && (!cancels_calls || send_group(first_index, RST_STREAM, 0, &CANCEL.to_be_bytes()))
    });
    // Frames of an unknown type are ignored, so they only test the connection while the gateway catches up.
    !has_sent_all || !(0..6000).all(|_| send_group(0, u8::MAX, 0, &[]))
}

#[test]
fn unsent_responses_without_a_body_and_cancelled_ones_count_as_buffered_bytes() {
    let stall_timeout = Duration::from_secs(3600);
    let fixture =
        start_gateway(ConnectionLimits { max_buffered_bytes: 1 << 20, stall_timeout, ..Default::default() });
    // Each of its last bytes is a header of 60 bytes, so the library itself answers with status 431.
    let oversized_head = [&b"\x82\x86\x01\x09localhost\x04\x07/health"[..], &[0x90; 300]].concat();
    let cases: [(&[u8], _); 4] = [
        (&oversized_head, (16_000, false)),
        (b"\x02\x04HEAD\x86\x01\x09localhost\x04\x07/health", (16_000, false)),
        (b"\x02\x04HEAD\x86\x01\x05other\x04\x05/v1/x", (16_000, false)),
        (b"\x82\x86\x01\x09localhost\x04\x07/health", (1_000_000, true)),
    ];
    for (head, calls) in cases {
        assert!(is_closed_without_reads(&fixture, head, calls), "{}", head.escape_ascii());
    }
    assert_write_is_admitted(&fixture);
}

#[test]
fn sent_responses_without_a_body_leave_their_connection_open() {
    let fixture = start_gateway(ConnectionLimits { max_buffered_bytes: 64 << 10, ..Default::default() });
    run_with_connection(&fixture, async |sender, _| {
        for _ in 0..200 {
            let head = Request::head("http://localhost/health").body(()).unwrap();
            let (response, _) = sender.clone().ready().await.unwrap().send_request(head, true).unwrap();
            let response = response.await.unwrap();
            assert_eq!(
                (response.status().as_u16(), &response.headers()["cache-control"].as_bytes()),
                (200, &&b"no-store"[..])
            );
        }
    });
}

#[test]
fn burst_of_heads_is_partly_refused_and_its_connection_stays_open() {
    let fixture = start_gateway(ConnectionLimits { max_buffered_bytes: 16 << 20, ..Default::default() });
    run_with_connection(&fixture, async |sender, _| {
        let head = Request::post("http://localhost/v1/requests").header("content-type", "application/json");
        let head = head.body(()).unwrap();
        let mut calls = Vec::new();
        // Each health check shows that the gateway has read the heads before it.
        for _ in 0..100 {
            for _ in 0..100 {
                calls.push(sender.clone().ready().await.unwrap().send_request(head.clone(), false).unwrap());
            }
            assert_eq!(send_call(&sender, "http://localhost/health", None).await.0, 200);
        }
        assert_eq!(calls.pop().unwrap().0.await.unwrap().status(), 503);
        let (response, mut stream) = calls.swap_remove(0);
        stream.send_data("{}".into(), true).unwrap();
        assert_eq!(response.await.unwrap().status(), 400);
    });
}

#[test]
fn closed_connection_frees_the_slots_of_its_calls() {
    let fixture = start_gateway(ConnectionLimits { max_buffered_bytes: 1 << 20, ..Default::default() });
    run_with_connection(&fixture, async |sender, connection| {
        let head = Request::post("http://localhost/v1/requests").header("content-type", "application/json");
        let (head, mut calls) = (head.body(()).unwrap(), Vec::new());
        while count_queued_requests(&fixture) < 500.0 {
            for _ in 0..200 {
                let body = json!({"request": fixture.sign_request(), "timeout_ms": 600_000}).to_string();
                let mut call =
                    sender.clone().ready().await.unwrap().send_request(head.clone(), false).unwrap();
                call.1.send_data(body.into(), true).unwrap();
                calls.push(call);
            }
            assert_eq!(send_call(&sender, "http://localhost/health", None).await.0, 200);
        }
        // These fill the buffers, so the gateway closes the connection before any call is reset.
        let _heads: Vec<_> = (0..2000).map(|_| sender.clone().send_request(head.clone(), false)).collect();
        connection.await.unwrap();
    });
    wait_until(|| count_queued_requests(&fixture) == 0.0);
}

#[test]
fn idle_connection_is_closed_for_the_stream_table_of_its_past_burst() {
    let stall_timeout = Duration::from_secs(3600);
    let fixture =
        start_gateway(ConnectionLimits { max_idle_stream_entries: 900, stall_timeout, ..Default::default() });
    run_with_connection(&fixture, async |sender, connection| {
        // Calls in sequence share one entry.
        for _ in 0..1000 {
            assert_eq!(send_call(&sender, "http://localhost/health", None).await.0, 200);
        }
        let url =
            format!("http://localhost/v1/accounts/{}?timeout_ms=600000", fixture.network.genesis.registrar);
        let (head, mut calls) = (Request::get(url).body(()).unwrap(), Vec::new());
        for _ in 0..10 {
            for _ in 0..100 {
                calls.push(sender.clone().ready().await.unwrap().send_request(head.clone(), true).unwrap());
            }
            assert_eq!(send_call(&sender, "http://localhost/health", None).await.0, 200);
        }
        drop(calls);
        connection.await.unwrap();
    });
}

#[test]
fn waiting_submissions_leave_streams_of_their_connection_free() {
    let fixture = start_gateway(ConnectionLimits::default());
    run_with_connection(&fixture, async |sender, _| {
        let head = Request::post("http://localhost/v1/requests").header("content-type", "application/json");
        let (head, mut calls) = (head.body(()).unwrap(), Vec::new());
        // A connection has 16,384 streams. Each sender is new, so no limit of a sender applies.
        for _ in 0..170 {
            for _ in 0..100 {
                let request = fixture.sign_operation(AccountId(rand::random()), Operation::FreezeAccount);
                let body = json!({"request": request, "timeout_ms": 600_000}).to_string();
                let mut call =
                    sender.clone().ready().await.unwrap().send_request(head.clone(), false).unwrap();
                call.1.send_data(body.into(), true).unwrap();
                calls.push(call);
            }
            assert_eq!(send_call(&sender, "http://localhost/health", None).await.0, 200);
        }
        let mut body = calls.pop().unwrap().0.await.unwrap().into_body();
        assert!(String::from_utf8_lossy(&body.data().await.unwrap().unwrap()).contains("few free streams"));
    });
}
