//! Frames arrive intact, in order and from the right peer.

use std::time::{Duration, Instant};

use mojave_network::{LinkEmulation, Peer};
use mojave_types::{Lane, MAX_PEER_FRAME_BYTES};

use crate::fixture::*;

fn exchange_frames(fixture: &Fixture) {
    let (mut first, mut second) = (fixture.start_validator(0), fixture.start_validator(1));
    let sizes = [0, 1, 200, 16 << 10, 300_000, MAX_PEER_FRAME_BYTES, 5];
    let frames = sizes.map(|size| (0..size).map(|offset| (offset % 251) as u8).collect::<Vec<_>>());
    frames.iter().for_each(|frame| first.endpoint.send(make_peer(1), Lane::Data, frame));
    poll_until([&mut first, &mut second], |[_, second]| second.frames.len() == frames.len());
    assert!(second.frames == frames.clone().map(|frame| (make_peer(0), frame)));

    for frame in &frames {
        second.endpoint.send(make_peer(0), Lane::Data, frame);
        second.endpoint.flush();
    }
    poll_until([&mut first, &mut second], |[first, _]| first.frames.len() == frames.len());
    assert!(first.frames == frames.map(|frame| (make_peer(1), frame)));
    for recorder in [first, second] {
        let statistics = recorder.endpoint.get_statistics();
        assert_eq!((statistics.validator_connection_count, statistics.validator_buffer_bytes), (1, 0));
    }
}

#[test]
fn one_connection_carries_both_directions_in_order() {
    exchange_frames(&Fixture::new());
}

#[test]
fn emulated_link_keeps_order() {
    let emulation =
        Some(LinkEmulation { rtt_ms: 10.0, jitter_ms: 10.0, loss_percent: 5.0, ..Default::default() });
    exchange_frames(&Fixture { emulation, ..Fixture::new() });
}

#[test]
fn bandwidth_cap_is_shared_by_all_connections() {
    let mut fixture = Fixture::new();
    let mut receivers = [1, 2].map(|index| fixture.start_validator(index));
    fixture.emulation = Some(LinkEmulation { link_mbit_s: Some(8.0), ..Default::default() });
    let (mut sender, start) = (fixture.start_validator(0), Instant::now());
    (1..=2).for_each(|index| sender.endpoint.send(make_peer(index), Lane::Bulk, &[0; 100_000]));
    let [first, second] = &mut receivers;
    poll_until([&mut sender, first, second], |[_, first, second]| {
        first.frames.len() + second.frames.len() == 2
    });
    assert!(start.elapsed() >= Duration::from_millis(200));
}

#[test]
fn host_names_are_resolved() {
    let mut fixture = Fixture::new();
    *fixture.get_address(1) = fixture.get_address(1).replace("127.0.0.1", "localhost");
    exchange_frames(&fixture);
}

#[test]
fn client_gets_a_reply_no_sooner_than_the_emulated_handshake_and_round_trip() {
    let emulation = Some(LinkEmulation { rtt_ms: 20.0, ..LinkEmulation::default() });
    let fixture = Fixture { emulation, ..Fixture::new() };
    let (mut validator, mut client) = (fixture.start_validator(2), fixture.start_client());
    let start = Instant::now();
    client.endpoint.send(make_peer(2), Lane::Data, b"request");
    poll_until([&mut validator, &mut client], |[validator, _]| !validator.frames.is_empty());
    let from = validator.frames[0].0;
    assert!(matches!(from, Peer::Client(_)));
    validator.endpoint.send(from, Lane::Data, b"reply");
    poll_until([&mut validator, &mut client], |[_, client]| !client.frames.is_empty());
    assert!(start.elapsed() >= Duration::from_millis(59));
    assert_eq!(client.frames, [(make_peer(2), b"reply".to_vec())]);
    assert_eq!(client.connected, [make_id(2)]);

    drop(client);
    poll_until([&mut validator], |[validator]| validator.disconnected == [from]);
}

#[test]
fn simultaneous_dials_lose_no_frame() {
    let fixture = Fixture::new();
    let (mut first, mut second) = (fixture.start_validator(0), fixture.start_validator(1));
    for number in 0..50 {
        first.endpoint.send(make_peer(1), Lane::Control, &[number]);
        second.endpoint.send(make_peer(0), Lane::Control, &[number]);
        first.poll_once();
        second.poll_once();
    }
    poll_until([&mut first, &mut second], |both| both.iter().all(|recorder| recorder.frames.len() == 50));
    for mut recorder in [first, second] {
        recorder.frames.sort();
        assert!(recorder.frames.iter().map(|(_, frame)| frame[0]).eq(0..50));
        assert_eq!((recorder.connected.len(), recorder.disconnected.len()), (1, 0));
    }
}

#[test]
fn restarted_validator_is_dialed_again() {
    let fixture = Fixture::new();
    let mut sender = fixture.start_validator(0);
    for number in 0..3 {
        let mut receiver = fixture.start_validator(1);
        sender.endpoint.send(make_peer(1), Lane::Bulk, &[number]);
        poll_until([&mut sender, &mut receiver], |[_, receiver]| !receiver.frames.is_empty());
        assert_eq!(receiver.frames, [(make_peer(0), vec![number])]);
        drop(receiver);
        poll_until([&mut sender], |[sender]| sender.disconnected.len() > usize::from(number));
    }
}

#[test]
fn waker_ends_a_poll_without_timeout() {
    let mut recorder = Fixture::new().start_client();
    let (sender, receiver) = std::sync::mpsc::channel();
    let waker = recorder.endpoint.get_waker();
    let thread = std::thread::spawn(move || {
        for number in 0..1000 {
            sender.send(number).expect("the receiver is alive");
            waker.wake();
        }
    });
    let mut numbers = Vec::new();
    while numbers.len() < 1000 {
        recorder.endpoint.poll(None, &mut |event| panic!("unexpected {event:?}")).unwrap();
        numbers.extend(receiver.try_iter());
    }
    thread.join().unwrap();
    assert!(numbers.into_iter().eq(0..1000));
}

#[test]
fn partial_frame_is_reported_until_it_is_complete() {
    let mut fixture = Fixture::new();
    fixture.limits.max_validator_read_bytes = 64 << 10;
    let (mut sender, mut receiver) = (fixture.start_validator(0), fixture.start_validator(1));
    let get_time = |receiver: &Recorder, lane| receiver.endpoint.get_partial_frame_time(make_id(0), lane);
    sender.endpoint.send(make_peer(1), Lane::Bulk, b"first");
    poll_until([&mut sender, &mut receiver], |[_, receiver]| receiver.frames.len() == 1);
    let sent_at = Instant::now();
    sender.endpoint.send(make_peer(1), Lane::Bulk, &vec![0; MAX_PEER_FRAME_BYTES]);
    while get_time(&receiver, Lane::Bulk).is_none() {
        assert!(sent_at.elapsed() < TEST_TIMEOUT, "no partial frame was reported");
        sender.poll_once();
        // A zero timeout runs one turn, which reads only a part of the frame.
        receiver.endpoint.poll(Some(Duration::ZERO), &mut |_| {}).expect("poll");
    }
    assert!(get_time(&receiver, Lane::Bulk) >= Some(sent_at));
    assert_eq!(get_time(&receiver, Lane::Data), None);
    poll_until([&mut sender, &mut receiver], |[_, receiver]| receiver.frames.len() == 2);
    assert_eq!(get_time(&receiver, Lane::Bulk), None);
}
