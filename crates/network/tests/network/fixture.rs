//! A committee of endpoints on loopback, which one thread polls in turn.

use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits, LinkEmulation, Peer};
use mojave_types::testing::{build_genesis, derive_validator_key};
use mojave_types::{Genesis, Network, ShardId, ValidatorId, ValidatorIndex};

/// Ends a test that hangs. No assertion depends on it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The kernel assigns TCP and UDP ports independently, and a validator needs the same number of both.
fn is_free_for_udp(listener: &TcpListener) -> bool {
    listener.local_addr().and_then(UdpSocket::bind).is_ok()
}

pub fn make_id(index: u8) -> ValidatorId {
    ValidatorId { shard: ShardId(0), index: ValidatorIndex(index) }
}

pub fn make_peer(index: u8) -> Peer {
    Peer::Validator(make_id(index))
}

pub struct Fixture {
    pub genesis: Genesis,
    /// Kept open, so that no other test can bind the port of a stopped validator.
    pub listeners: Vec<TcpListener>,
    pub emulation: Option<LinkEmulation>,
    pub limits: Limits,
}

impl Fixture {
    pub fn new() -> Self {
        let listeners: Vec<_> = std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").expect("bind"))
            .filter(is_free_for_udp)
            .take(4)
            .collect();
        let mut genesis = build_genesis(1, 4);
        for (validator, listener) in genesis.committees[0].validators.iter_mut().zip(&listeners) {
            validator.address = listener.local_addr().expect("address").to_string();
        }
        // Only streams keep frames in order, which most tests assert.
        Self {
            genesis,
            listeners,
            emulation: None,
            limits: Limits { uses_datagrams: false, ..Limits::default() },
        }
    }

    pub fn get_address(&mut self, index: usize) -> &mut String {
        &mut self.genesis.committees[0].validators[index].address
    }

    pub fn make_config(&self, index: Option<u8>) -> EndpointConfig {
        EndpointConfig {
            network: Arc::new(Network::new(self.genesis.clone()).expect("valid genesis")),
            identity: index
                .map(make_id)
                .map_or(Identity::Client(None), |id| Identity::Validator(id, derive_validator_key(id))),
            listener: index.map(|index| self.listeners[usize::from(index)].try_clone().expect("clone")),
            emulation: self.emulation,
            limits: self.limits.clone(),
        }
    }

    pub fn start_validator(&self, index: u8) -> Recorder {
        Recorder::new(self.make_config(Some(index)))
    }

    pub fn start_client(&self) -> Recorder {
        Recorder::new(self.make_config(None))
    }
}

/// An endpoint and the events that it has produced.
pub struct Recorder {
    pub endpoint: Endpoint,
    pub frames: Vec<(Peer, Vec<u8>)>,
    pub connected: Vec<ValidatorId>,
    pub disconnected: Vec<Peer>,
    pub refused: Vec<ValidatorId>,
}

impl Recorder {
    pub fn new(config: EndpointConfig) -> Self {
        let endpoint = Endpoint::new(config).expect("valid configuration");
        Self {
            endpoint,
            frames: Vec::new(),
            connected: Vec::new(),
            disconnected: Vec::new(),
            refused: Vec::new(),
        }
    }

    pub fn poll_once(&mut self) {
        self.endpoint.flush();
        let mut record = |event: Event<'_>| match event {
            Event::Frame { from, bytes } => self.frames.push((from, bytes.to_vec())),
            Event::Connected(validator) => self.connected.push(validator),
            Event::Disconnected(peer) => self.disconnected.push(peer),
            Event::Refused(validator) => self.refused.push(validator),
        };
        self.endpoint.poll(Some(Duration::from_micros(200)), &mut record).expect("poll");
    }
}

#[track_caller]
pub fn poll_until<const N: usize>(
    mut recorders: [&mut Recorder; N],
    mut is_done: impl FnMut(&mut [&mut Recorder; N]) -> bool,
) {
    let start = Instant::now();
    while !is_done(&mut recorders) {
        assert!(start.elapsed() < TEST_TIMEOUT, "the condition did not hold within {TEST_TIMEOUT:?}");
        recorders.iter_mut().for_each(|recorder| recorder.poll_once());
    }
}
