//! Small frames between validators take UDP while it works, and TCP otherwise.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use mojave_network::{Limits, LinkEmulation};
use mojave_types::Lane;

use crate::fixture::*;

fn create_fixture() -> Fixture {
    Fixture { limits: Limits::default(), ..Fixture::new() }
}

/// Sends `frame`, waits for it, and returns whether it took UDP.
fn transmit_frame(sender: &mut Recorder, receiver: &mut Recorder, lane: Lane, frame: &[u8]) -> bool {
    let previous_count = sender.endpoint.get_statistics().datagram_frame_count;
    sender.endpoint.send(make_peer(1), lane, frame);
    poll_until([sender, receiver], |[_, receiver]| !receiver.frames.is_empty());
    assert!(std::mem::take(&mut receiver.frames) == [(make_peer(0), frame.to_vec())]);
    sender.endpoint.get_statistics().datagram_frame_count > previous_count
}

fn open_path(sender: &mut Recorder, receiver: &mut Recorder) {
    let start = Instant::now();
    while !transmit_frame(sender, receiver, Lane::Data, b"proposal") {
        assert!(start.elapsed() < TEST_TIMEOUT, "the path did not open within {TEST_TIMEOUT:?}");
    }
}

#[test]
fn small_control_and_data_frames_take_udp_also_after_a_restart() {
    let fixture = create_fixture();
    let mut sender = fixture.start_validator(0);
    for _ in 0..2 {
        let mut receiver = fixture.start_validator(1);
        open_path(&mut sender, &mut receiver);
        assert!(transmit_frame(&mut sender, &mut receiver, Lane::Control, b"vote"));
        assert!(transmit_frame(&mut sender, &mut receiver, Lane::Data, &[1; 5000]));
        assert!(!transmit_frame(&mut sender, &mut receiver, Lane::Data, &[2; 120_000]));
        assert!(!transmit_frame(&mut sender, &mut receiver, Lane::Bulk, b"chunk"));
        drop(receiver);
        poll_until([&mut sender], |[sender]| {
            sender.endpoint.get_statistics().validator_connection_count == 0
        });
    }
}

#[test]
fn all_frames_take_tcp_if_the_udp_port_does_not_answer() {
    let fixture = create_fixture();
    let _occupant = UdpSocket::bind(fixture.listeners[1].local_addr().unwrap()).unwrap();
    let (mut sender, mut receiver) = (fixture.start_validator(0), fixture.start_validator(1));
    assert!((0..50).all(|number| !transmit_frame(&mut sender, &mut receiver, Lane::Data, &[number])));
}

#[test]
fn emulated_link_delays_datagrams() {
    let emulation = Some(LinkEmulation { rtt_ms: 20.0, ..LinkEmulation::default() });
    let fixture = Fixture { emulation, ..create_fixture() };
    let (mut sender, mut receiver) = (fixture.start_validator(0), fixture.start_validator(1));
    open_path(&mut sender, &mut receiver);
    let start = Instant::now();
    assert!(transmit_frame(&mut sender, &mut receiver, Lane::Data, &[3; 5000]));
    assert!(start.elapsed() >= Duration::from_millis(9));
}

#[test]
fn datagrams_reach_a_host_name_whose_connections_come_from_another_address() {
    // The dialer's connections come from 127.0.0.1. Only the resolver accepts the short form of its address.
    let mut fixture = create_fixture();
    fixture.listeners[0] = std::net::TcpListener::bind("127.0.0.2:0").unwrap();
    *fixture.get_address(0) = format!("127.2:{}", fixture.listeners[0].local_addr().unwrap().port());
    open_path(&mut fixture.start_validator(0), &mut fixture.start_validator(1));
}

#[test]
fn datagrams_pass_between_ipv4_and_dual_stack_listeners() {
    let mut fixture = create_fixture();
    fixture.listeners[1] = mojave_network::bind_all_interfaces(0).unwrap();
    *fixture.get_address(1) = format!("localhost:{}", fixture.listeners[1].local_addr().unwrap().port());
    open_path(&mut fixture.start_validator(0), &mut fixture.start_validator(1));
}
