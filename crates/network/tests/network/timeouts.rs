//! No delay prevents a connection, and no stranger holds one.

use std::io::Read;
use std::net::TcpStream;
use std::time::Duration;

use mojave_network::LinkEmulation;
use mojave_types::Lane;

use crate::fixture::*;

fn create_fixture(rtt_ms: f64) -> Fixture {
    let mut fixture =
        Fixture { emulation: Some(LinkEmulation { rtt_ms, ..Default::default() }), ..Fixture::new() };
    fixture.limits.handshake_timeout = Duration::from_millis(5);
    fixture
}

#[test]
fn handshake_longer_than_every_initial_timeout_completes() {
    // The hello arrives after 60 handshake timeouts, and the dial takes 80.
    let fixture = create_fixture(200.0);
    let (mut first, mut second) = (fixture.start_validator(0), fixture.start_validator(1));
    poll_until([&mut first, &mut second], |[first, second]| {
        first.endpoint.send(make_peer(1), Lane::Control, b"vote");
        second.endpoint.send(make_peer(0), Lane::Control, b"vote");
        !first.frames.is_empty() && !second.frames.is_empty()
    });
}

#[test]
fn connection_that_sends_nothing_is_closed() {
    let mut fixture = create_fixture(0.0);
    let mut validator = fixture.start_validator(1);
    let mut stream = TcpStream::connect(fixture.get_address(1).as_str()).unwrap();
    stream.set_nonblocking(true).unwrap();
    poll_until([&mut validator], |_| matches!(stream.read(&mut [0]), Ok(0)));
    assert_eq!(validator.endpoint.get_statistics().handshake_count, 0);
}
