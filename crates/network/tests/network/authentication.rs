//! Who may connect, and what a misconfigured dialer is told.

use std::io::Write;
use std::net::TcpStream;

use mojave_network::{ConnectionError, Endpoint, Identity, Limits, LinkEmulation};
use mojave_types::Lane;
use mojave_types::testing::derive_key;

use crate::fixture::*;

/// Sends to validator 1, whose address `listener` has, and returns the dialer once it has seen the failure.
fn dial_until_failure(mut dialer: Recorder, mut listener: Recorder) -> Recorder {
    dialer.endpoint.send(make_peer(1), Lane::Data, b"frame");
    poll_until([&mut dialer, &mut listener], |[dialer, _]| dialer.disconnected == [make_peer(1)]);
    assert_eq!(listener.frames, []);
    assert_eq!(dialer.endpoint.count_queued_bytes(make_peer(1), Lane::Data), 0);
    dialer
}

fn get_error(dialer: &Recorder) -> &ConnectionError {
    dialer.endpoint.get_last_error(make_id(1), Lane::Data).expect("the dial failed")
}

#[test]
fn another_network_is_named_in_the_error() {
    let mut fixture = Fixture::new();
    let listener = fixture.start_validator(1);
    fixture.genesis.name = "another".to_owned();
    let dialer = dial_until_failure(fixture.start_client(), listener);
    assert!(matches!(get_error(&dialer), ConnectionError::WrongNetwork(_)), "{}", get_error(&dialer));
}

#[test]
fn another_validator_at_the_address_receives_nothing() {
    let mut fixture = Fixture::new();
    *fixture.get_address(1) = fixture.get_address(2).clone();
    let dialer = dial_until_failure(fixture.start_validator(0), fixture.start_validator(2));
    assert!(matches!(get_error(&dialer), ConnectionError::WrongKey), "{}", get_error(&dialer));
    assert_eq!(dialer.connected, []);
}

/// Starts validator `index` with a key that genesis does not list, while it claims the right network id.
fn start_impostor(fixture: &Fixture, index: u8) -> Recorder {
    let mut config = fixture.make_config(Some(index));
    let key = derive_key("impostor");
    let mut term = config.network.get_newest_term(make_id(index).shard).clone();
    term.committee.validators[usize::from(index)].public_key = key.public_key();
    config.network = config.network.pin_term(make_id(index).shard, &term).into();
    config.identity = Identity::Validator(make_id(index), key);
    Recorder::new(config)
}

#[test]
fn listener_with_an_unlisted_key_receives_nothing() {
    let fixture = Fixture::new();
    let dialer = dial_until_failure(fixture.start_client(), start_impostor(&fixture, 1));
    assert!(matches!(get_error(&dialer), ConnectionError::WrongKey), "{}", get_error(&dialer));
}

#[test]
fn dialer_with_an_unlisted_key_delivers_nothing() {
    let fixture = Fixture::new();
    dial_until_failure(start_impostor(&fixture, 0), fixture.start_validator(1));
}

#[test]
fn bytes_that_are_not_tls_do_not_disturb_the_listener() {
    let mut fixture = Fixture::new();
    let (mut validator, mut client) = (fixture.start_validator(1), fixture.start_client());
    let mut stream = TcpStream::connect(fixture.get_address(1).as_str()).unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    client.endpoint.send(make_peer(1), Lane::Data, b"frame");
    poll_until([&mut validator, &mut client], |[validator, _]| !validator.frames.is_empty());
    assert_eq!(validator.endpoint.get_statistics().client_connection_count, 1);
}

#[test]
fn real_network_refuses_emulation() {
    let mut fixture = Fixture { emulation: Some(LinkEmulation::default()), ..Fixture::new() };
    fixture.genesis.is_test_network = false;
    let error = Endpoint::new(fixture.make_config(None)).err().unwrap();
    assert!(error.to_string().contains("is_test_network"), "{error}");
}

fn start_open_listener(fixture: &Fixture) -> Recorder {
    let mut listener = fixture.start_validator(1);
    listener.endpoint.accept_unknown_peers();
    listener
}

#[test]
fn unknown_peer_exchanges_small_frames_apart_from_validators_until_its_key_is_listed() {
    let fixture = Fixture { limits: Limits::default(), ..Fixture::new() };
    let (mut dialer, mut listener) = (start_impostor(&fixture, 0), start_open_listener(&fixture));
    for frame in [&b"first"[..], &vec![0; 3 << 20], b"", b"last"] {
        dialer.endpoint.send(make_peer(1), Lane::Data, frame);
    }
    let mut frames = Vec::new();
    poll_until([&mut dialer, &mut listener], |[_, listener]| {
        frames.extend(listener.endpoint.take_unknown_peer_frames());
        frames.len() == 4
    });
    assert_eq!(
        Vec::from_iter(frames.iter().map(|(_, frame)| &frame[..])),
        [&b""[..], b"first", b"", b"last"]
    );
    let (peer, key) = (frames[0].0, derive_key("impostor").public_key());
    assert_eq!((peer.key, listener.frames.len(), listener.connected.len()), (key, 0, 0));
    listener.endpoint.send_to_unknown_peer(peer, b"reply");
    poll_until([&mut dialer, &mut listener], |[dialer, _]| {
        dialer.frames == [(make_peer(1), b"reply".to_vec())]
    });

    let network = fixture.make_config(None).network;
    let mut term = network.get_newest_term(make_id(0).shard).clone();
    term.committee.validators[0].public_key = key;
    listener.endpoint.set_network(network.pin_term(make_id(0).shard, &term).into());
    poll_until([&mut dialer, &mut listener], |[dialer, _]| dialer.disconnected == [make_peer(1)]);
    dialer.endpoint.send(make_peer(1), Lane::Data, b"vote");
    poll_until([&mut dialer, &mut listener], |[_, listener]| {
        listener.frames == [(make_peer(0), b"vote".to_vec())]
    });
}

#[test]
fn unknown_peer_gets_no_other_lane() {
    let fixture = Fixture::new();
    let (mut dialer, mut listener) = (start_impostor(&fixture, 0), start_open_listener(&fixture));
    dialer.endpoint.send(make_peer(1), Lane::Control, b"frame");
    poll_until([&mut dialer, &mut listener], |[dialer, _]| dialer.disconnected == [make_peer(1)]);
    assert_eq!((listener.frames.len(), listener.endpoint.take_unknown_peer_frames().len()), (0, 0));
}
