//! Bounded queues, connection limits and fair reading.

use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::time::Duration;

use mojave_network::{ConnectionError, Limits, Peer};
use mojave_types::{Lane, MAX_CLIENT_FRAME_BYTES};

use crate::fixture::*;

const MEBIBYTE: usize = 1 << 20;

fn create_fixture(limits: Limits) -> Fixture {
    Fixture { limits: Limits { uses_datagrams: false, ..limits }, ..Fixture::new() }
}

/// Connects `dialer` to validator 1, and returns the name under which that validator knows it.
fn connect_to(listener: &mut Recorder, dialer: &mut Recorder) -> Peer {
    dialer.endpoint.send(make_peer(1), Lane::Data, b"hello");
    poll_until([listener, dialer], |[listener, _]| !listener.frames.is_empty());
    listener.frames.remove(0).0
}

#[test]
fn full_queue_drops_whole_frames_and_recovers() {
    let fixture = create_fixture(Limits { max_queue_bytes: MEBIBYTE, ..Limits::default() });
    let (mut sender, mut receiver) = (fixture.start_validator(0), fixture.start_validator(1));
    connect_to(&mut receiver, &mut sender);
    let frame = vec![7; 100_000];
    while sender.endpoint.get_statistics().dropped_frame_count < 10 {
        sender.endpoint.send(make_peer(1), Lane::Data, &frame);
        sender.endpoint.flush();
        assert!(sender.endpoint.count_queued_bytes(make_peer(1), Lane::Data) <= MEBIBYTE + frame.len() + 4);
    }
    let queued_count = sender.endpoint.get_statistics().sent_frame_count as usize - 1;
    poll_until([&mut sender, &mut receiver], |[_, receiver]| receiver.frames.len() == queued_count);
    assert!(receiver.frames.iter().all(|(_, received)| *received == frame));
    assert_eq!(sender.endpoint.count_queued_bytes(make_peer(1), Lane::Data), 0);
}

#[test]
fn client_that_does_not_read_is_closed_and_others_are_not() {
    let fixture = create_fixture(Limits { max_client_buffer_bytes: MEBIBYTE, ..Limits::default() });
    let mut validator = fixture.start_validator(1);
    let (mut stalled, mut healthy) = (fixture.start_client(), fixture.start_client());
    let stalled_peer = connect_to(&mut validator, &mut stalled);
    let healthy_peer = connect_to(&mut validator, &mut healthy);
    poll_until([&mut validator], |[validator]| {
        validator.endpoint.send(stalled_peer, Lane::Data, &[0; 100_000]);
        !validator.disconnected.is_empty()
    });
    assert_eq!(validator.disconnected, [stalled_peer]);
    validator.endpoint.send(healthy_peer, Lane::Data, b"reply");
    poll_until([&mut validator, &mut healthy], |[_, healthy]| !healthy.frames.is_empty());
    assert_eq!(validator.endpoint.get_statistics().client_buffer_bytes, 0);
}

#[test]
fn clients_and_stalled_handshakes_do_not_displace_validators() {
    let limits = Limits {
        max_clients: 2,
        max_handshakes: 3,
        handshake_timeout: Duration::from_secs(600),
        ..Limits::default()
    };
    let mut fixture = create_fixture(limits);
    let (mut validator, mut early_peer) = (fixture.start_validator(1), fixture.start_validator(0));
    connect_to(&mut validator, &mut early_peer);
    let mut clients: Vec<_> = (0..5).map(|_| fixture.start_client()).collect();
    let client_peers: Vec<_> = clients.iter_mut().map(|client| connect_to(&mut validator, client)).collect();
    let mut streams: Vec<_> =
        (0..8).map(|_| TcpStream::connect(fixture.get_address(1).as_str()).unwrap()).collect();

    assert_eq!(connect_to(&mut validator, &mut fixture.start_validator(2)), make_peer(2));
    assert_eq!(validator.disconnected[..3], client_peers[..3]);
    assert!(validator.endpoint.is_connected(make_peer(0), Lane::Data));
    assert_eq!(validator.endpoint.get_statistics().client_connection_count, 2);
    assert_eq!(streams[0].read(&mut [0]).unwrap(), 0);
    streams[7].set_nonblocking(true).unwrap();
    assert_eq!(streams[7].read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn one_turn_reads_a_bounded_part_of_a_flooding_client() {
    let fixture = Fixture::new();
    let (mut validator, mut peer, mut client) =
        (fixture.start_validator(1), fixture.start_validator(0), fixture.start_client());
    connect_to(&mut validator, &mut peer);
    connect_to(&mut validator, &mut client);
    (0..8000).for_each(|_| client.endpoint.send(make_peer(1), Lane::Data, &[0; 1020]));
    client.endpoint.flush();
    peer.endpoint.send(make_peer(1), Lane::Data, b"vote");
    peer.endpoint.flush();
    let mut previous_count = 0;
    poll_until([&mut validator, &mut client], |[validator, _]| {
        // 64 KiB per turn, and the rest of a TLS record of 16 KiB.
        assert!(validator.frames.len() - previous_count <= 64 + 16 + 2);
        previous_count = validator.frames.len();
        previous_count == 8001
    });
    assert!(validator.frames.iter().position(|(from, _)| *from == make_peer(0)) < Some(4000));
}

#[test]
fn oversized_frame_and_unknown_peer_are_dropped() {
    let mut client = Fixture::new().start_client();
    client.endpoint.send(make_peer(1), Lane::Data, &vec![0; MAX_CLIENT_FRAME_BYTES + 1]);
    client.endpoint.send(make_peer(200), Lane::Data, b"frame");
    client.endpoint.send(Peer::Client(mojave_types::ClientId(1)), Lane::Data, b"frame");
    assert_eq!(client.endpoint.get_statistics().dropped_frame_count, 3);
}

#[test]
fn dial_of_a_paused_validator_times_out() {
    let fixture =
        create_fixture(Limits { handshake_timeout: Duration::from_millis(10), ..Limits::default() });
    let mut client = fixture.start_client();
    client.endpoint.connect(make_id(1), Lane::Data);
    poll_until([&mut client], |[client]| client.disconnected == [make_peer(1)]);
    let error = client.endpoint.get_last_error(make_id(1), Lane::Data);
    assert!(matches!(error, Some(ConnectionError::HandshakeTimeout(_))), "{error:?}");
}

#[test]
fn new_connection_replaces_one_that_the_peer_has_abandoned() {
    let fixture = Fixture::new();
    let mut validator = fixture.start_validator(1);
    // The first instance stays open and silent, like a machine that lost power.
    let (mut abandoned, mut restarted) = (fixture.start_validator(0), fixture.start_validator(0));
    connect_to(&mut validator, &mut abandoned);
    connect_to(&mut validator, &mut restarted);
    validator.endpoint.send(make_peer(0), Lane::Data, b"reply");
    poll_until([&mut validator, &mut restarted], |[_, restarted]| !restarted.frames.is_empty());
    assert_eq!(validator.endpoint.get_statistics().validator_connection_count, 1);
}
