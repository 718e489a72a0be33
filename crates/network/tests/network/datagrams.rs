//! Frames take UDP while it works, and TCP otherwise.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use mojave_network::{Limits, LinkEmulation, Peer};
use mojave_types::{Lane, MAX_CLIENT_FRAME_BYTES, MAX_PEER_FRAME_BYTES};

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
fn control_and_data_frames_take_udp_also_after_a_restart() {
    let fixture = create_fixture();
    let mut sender = fixture.start_validator(0);
    for _ in 0..2 {
        let mut receiver = fixture.start_validator(1);
        open_path(&mut sender, &mut receiver);
        assert!(transmit_frame(&mut sender, &mut receiver, Lane::Control, b"vote"));
        assert!(transmit_frame(&mut sender, &mut receiver, Lane::Data, &[1; 5000]));
        assert!(transmit_frame(&mut sender, &mut receiver, Lane::Data, &vec![2; MAX_PEER_FRAME_BYTES]));
        assert!(!transmit_frame(&mut sender, &mut receiver, Lane::Bulk, b"chunk"));
        drop(receiver);
        poll_until([&mut sender], |[sender]| {
            sender.endpoint.get_statistics().validator_connection_count == 0
        });
    }
}

#[test]
fn control_frames_over_udp_are_within_the_read_limit_of_a_turn() {
    let limits = Limits { max_validator_read_bytes: 1000, ..Limits::default() };
    let fixture = Fixture { limits, ..Fixture::new() };
    let (mut sender, mut receiver) = (fixture.start_validator(0), fixture.start_validator(1));
    open_path(&mut sender, &mut receiver);
    let previous_count = sender.endpoint.get_statistics().datagram_frame_count;
    for number in 0..20 {
        sender.endpoint.send(make_peer(1), Lane::Control, &[number; 1000]);
        sender.endpoint.flush();
    }
    assert_eq!(sender.endpoint.get_statistics().datagram_frame_count, previous_count + 20);
    let start = Instant::now();
    while receiver.frames.len() < 20 {
        assert!(start.elapsed() < TEST_TIMEOUT, "only {} frames have arrived", receiver.frames.len());
        let previous_count = receiver.frames.len();
        receiver.poll_once();
        // A turn finishes the block that reaches the limit, which has up to 4 KiB of such frames.
        assert!(
            receiver.frames.len() - previous_count <= 4,
            "a turn has read {} frames",
            receiver.frames.len()
        );
        sender.poll_once();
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
fn emulated_sites_delay_streams_and_datagrams() {
    let mut fixture = create_fixture();
    let [mut sender, mut receiver] = [(0, "0/40@0,0,0"), (1, "40/0@1,0,0")].map(|(index, link)| {
        fixture.emulation = link.parse().ok();
        fixture.start_validator(index)
    });
    let start = Instant::now();
    open_path(&mut sender, &mut receiver);
    // The handshakes of TCP and TLS take two round trips.
    assert!(start.elapsed() >= Duration::from_millis(79));
    let start = Instant::now();
    assert!(transmit_frame(&mut sender, &mut receiver, Lane::Data, &[3; 5000]));
    assert!(start.elapsed() >= Duration::from_millis(19));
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
    // Any UDP socket of the machine may have the number of a free TCP port.
    fixture.listeners[1] = std::iter::repeat_with(|| mojave_network::bind_all_interfaces(0).unwrap())
        .find(|listener| std::net::UdpSocket::bind(listener.local_addr().unwrap()).is_ok())
        .unwrap();
    *fixture.get_address(1) = format!("localhost:{}", fixture.listeners[1].local_addr().unwrap().port());
    open_path(&mut fixture.start_validator(0), &mut fixture.start_validator(1));
}

/// Returns a client whose path to validator 1 is open in both directions, and the validator's name for it.
fn open_client_path(fixture: &Fixture, validator: &mut Recorder) -> (Recorder, Peer) {
    let mut client = fixture.start_client();
    client.endpoint.enable_datagrams();
    let (start, previous_count) = (Instant::now(), validator.endpoint.get_statistics().datagram_frame_count);
    loop {
        client.endpoint.send(make_peer(1), Lane::Data, b"request");
        poll_until([&mut client, validator], |[_, validator]| !validator.frames.is_empty());
        let (peer, _) = validator.frames.remove(0);
        validator.endpoint.send(peer, Lane::Data, b"reply");
        poll_until([&mut client, validator], |[client, _]| client.frames.pop().is_some());
        if client.endpoint.get_statistics().datagram_frame_count > 0
            && validator.endpoint.get_statistics().datagram_frame_count > previous_count
        {
            return (client, peer);
        }
        assert!(start.elapsed() < TEST_TIMEOUT, "the path did not open within {TEST_TIMEOUT:?}");
    }
}

#[test]
fn client_frames_stay_in_order_over_a_lossy_emulated_link() {
    let emulation =
        Some(LinkEmulation { rtt_ms: 10.0, jitter_ms: 2.0, loss_percent: 5.0, ..Default::default() });
    let fixture = Fixture { emulation, ..create_fixture() };
    let mut validator = fixture.start_validator(1);
    let (mut client, peer) = open_client_path(&fixture, &mut validator);
    let sizes = [0, 200, 3000, MAX_CLIENT_FRAME_BYTES, 5].repeat(20);
    let frames: Vec<_> = (0..).zip(sizes).map(|(number, size)| vec![number; size]).collect();
    for frame in &frames {
        client.endpoint.send(make_peer(1), Lane::Data, frame);
        validator.endpoint.send(peer, Lane::Control, frame);
        client.poll_once();
        validator.poll_once();
    }
    poll_until([&mut client, &mut validator], |both| both.iter().all(|end| end.frames.len() == frames.len()));
    for end in [client, validator] {
        assert!(end.frames.iter().map(|(_, frame)| frame).eq(&frames));
    }
}

#[test]
fn one_turn_reads_a_bounded_part_of_a_client_that_floods_its_path() {
    let fixture = create_fixture();
    let mut validator = fixture.start_validator(1);
    let (mut client, _) = open_client_path(&fixture, &mut validator);
    (0..8000).for_each(|_| client.endpoint.send(make_peer(1), Lane::Data, &[0; 1020]));
    let mut previous_count = 0;
    poll_until([&mut validator, &mut client], |[validator, _]| {
        // 64 KiB per turn, and the rest of a block of at most 32 KiB.
        assert!(validator.frames.len() - previous_count <= 64 + 32 + 2);
        assert!(validator.endpoint.get_statistics().client_buffer_bytes <= 1 << 20);
        previous_count = validator.frames.len();
        previous_count == 8000
    });
}

#[test]
fn packets_of_strangers_do_not_displace_those_of_validators() {
    let fixture = create_fixture();
    let (mut sender, mut receiver) = (fixture.start_validator(0), fixture.start_validator(1));
    open_path(&mut sender, &mut receiver);
    // More than any socket buffer holds.
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    for size in [60_000; 200].into_iter().chain([2, 100].repeat(200)) {
        stranger.send_to(&vec![7; size], fixture.listeners[1].local_addr().unwrap()).unwrap();
    }
    sender.endpoint.send(make_peer(1), Lane::Control, b"vote");
    sender.endpoint.flush();
    // The sender is not polled, so it repairs nothing.
    poll_until([&mut receiver], |[receiver]| !receiver.frames.is_empty());
}

#[test]
fn frames_of_a_client_whose_path_gets_no_answer_arrive_once_over_tcp() {
    let fixture = create_fixture();
    let mut validator = fixture.start_validator(1);
    let (mut client, _) = open_client_path(&fixture, &mut validator);
    let mut frame_count = 0u32;
    poll_until([&mut client], |[client]| {
        let previous_count = client.endpoint.get_statistics().datagram_frame_count;
        client.endpoint.send(make_peer(1), Lane::Data, &frame_count.to_le_bytes());
        frame_count += 1;
        client.endpoint.get_statistics().datagram_frame_count == previous_count
    });
    poll_until([&mut client, &mut validator], |[_, validator]| {
        validator.frames.len() >= frame_count as usize
    });
    assert!(validator.frames.into_iter().map(|(_, frame)| frame).eq((0..frame_count).map(u32::to_le_bytes)));
}
