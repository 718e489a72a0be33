//! Connects a [`ClientCore`] to sockets and a clock, on the caller's thread.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use mojave_network::{
    Clock, ConnectionError, Endpoint, EndpointConfig, Event, Identity, Limits, LinkEmulation, Peer, Waker,
    read_wall_clock,
};
use mojave_types::{
    CLOCK_WIRE_VERSION, ClientMessage, CredentialError, HANDOVER_WIRE_VERSION, Lane, Micros, Network,
    ShardId, TICK_WIRE_VERSION, ValidatorId, encode,
};

use crate::credential_file::load_environment_credential;
use crate::{ClientConfig, ClientCore};

/// Sends the wall clock to a validator that has just connected, unless its release cannot decode that.
pub fn report_clock(endpoint: &mut Endpoint, peer: Peer) {
    if endpoint.get_wire_version(peer, Lane::Data) >= Some(CLOCK_WIRE_VERSION) {
        let report = ClientMessage::ReportClock { time_ms: read_wall_clock() / 1000 };
        endpoint.send(peer, Lane::Data, &encode(&report));
    }
}

pub struct Driver {
    pub core: ClientCore,
    endpoint: Endpoint,
    clock: Clock,
    reports_clock: bool,
    /// That of the endpoint's network.
    shard_count: usize,
    /// The validator whose connection closed last.
    last_disconnected: Option<ValidatorId>,
    /// The shards in which a validator has refused the credential since `take_credential_refusal`.
    refused_shards: BTreeSet<ShardId>,
}

impl Driver {
    pub fn new(
        network: Arc<Network>,
        config: ClientConfig,
        emulation: Option<LinkEmulation>,
    ) -> io::Result<Self> {
        Self::with_limits(network, config, emulation, Limits::default())
    }

    pub fn with_limits(
        network: Arc<Network>,
        config: ClientConfig,
        emulation: Option<LinkEmulation>,
        limits: Limits,
    ) -> io::Result<Self> {
        let credential = match config.credential.clone() {
            None if !network.genesis.is_test_network => load_environment_credential()?,
            credential => credential,
        };
        let reports_clock = config.reports_clock;
        let core = ClientCore::new(network.clone(), config, rand::random());
        let identity = Identity::Client(credential);
        let endpoint =
            Endpoint::new(EndpointConfig { network, identity, listener: None, emulation, limits })?;
        Ok(Self {
            shard_count: core.network().shard_count(),
            core,
            endpoint,
            clock: Clock::new(),
            reports_clock,
            last_disconnected: None,
            refused_shards: BTreeSet::new(),
        })
    }

    pub fn now(&self) -> Micros {
        self.clock.now()
    }

    /// Returns a handle with which another thread ends the wait in [`Self::run_once`].
    pub fn get_waker(&self) -> Waker {
        self.endpoint.get_waker()
    }

    /// Dials every validator, so that no later call waits for a handshake or takes TCP while its path opens.
    pub fn connect_all(&mut self) {
        self.endpoint.enable_datagrams();
        for validator in self.core.network().live_validators() {
            self.endpoint.connect(validator, Lane::Data);
        }
    }

    /// Sends [`ClientMessage::RequestTick`] to each connected validator of `shard` that can decode it, and dials the others.
    pub fn request_tick(&mut self, shard: ShardId, min_time_ms: u64) {
        let frame = encode(&ClientMessage::RequestTick { min_time_ms });
        for validator in self.core.network().validators().filter(|validator| validator.shard == shard) {
            self.endpoint.connect(validator, Lane::Data);
            let peer = Peer::Validator(validator);
            if self.endpoint.get_wire_version(peer, Lane::Data) >= Some(TICK_WIRE_VERSION) {
                self.endpoint.send(peer, Lane::Data, &frame);
            }
        }
    }

    /// Describes the newest connection failure since the last call.
    pub fn take_connection_error(&mut self) -> Option<String> {
        let validator = self.last_disconnected.take()?;
        let address = self.core.network().find_address(validator)?;
        let error = self.endpoint.get_last_error(validator, Lane::Data)?;
        Some(format!("validator {validator} at {address}: {error}"))
    }

    /// Like [`Self::take_credential_refusals`], for a caller that uses one shard.
    pub fn take_credential_refusal(&mut self) -> Option<CredentialError> {
        self.take_credential_refusals().pop().map(|(_, cause)| cause)
    }

    /// Returns each shard with a new refusal of the credential, once f+1 of its validators give the same cause. Until then,
    /// it asks the shard's other validators.
    pub fn take_credential_refusals(&mut self) -> Vec<(ShardId, CredentialError)> {
        let size = self.core.network().committee_size;
        let refusals = std::mem::take(&mut self.refused_shards).into_iter().filter_map(|shard| {
            let mut causes = Vec::new();
            for validator in size.members().iter().map(|index| ValidatorId { shard, index }) {
                match self.endpoint.get_last_error(validator, Lane::Data) {
                    Some(ConnectionError::CredentialRefused(cause)) => causes.push(*cause),
                    _ => self.endpoint.connect(validator, Lane::Data),
                }
            }
            let count_refusals = |cause| causes.iter().filter(|other| **other == cause).count();
            Some((shard, causes.iter().copied().find(|cause| count_refusals(*cause) > size.max_faulty())?))
        });
        refusals.collect()
    }

    /// Sends what is queued, waits at most `max_wait` for input or a timer, and processes it. The caller then
    /// takes the events from `core`.
    pub fn run_once(&mut self, max_wait: Duration) -> io::Result<()> {
        self.send_frames();
        let deadline = if self.core.has_events() { Some(0) } else { self.core.next_deadline() };
        let timer_wait = deadline.map(|deadline| Duration::from_micros(deadline.saturating_sub(self.now())));
        let Self { core, endpoint, clock, reports_clock, last_disconnected, refused_shards, .. } = self;
        let (mut turn_time, mut connected_validators) = (None, Vec::new());
        endpoint.poll(Some(timer_wait.map_or(max_wait, |wait| wait.min(max_wait))), &mut |event| {
            let now = *turn_time.get_or_insert_with(|| clock.now());
            match event {
                Event::Frame { from: Peer::Validator(validator), bytes } => {
                    core.handle_frame(validator, bytes, now)
                }
                Event::Disconnected(Peer::Validator(validator)) => {
                    *last_disconnected = Some(validator);
                    core.handle_disconnect(validator, now);
                }
                Event::Connected(validator) => connected_validators.push(validator),
                Event::Refused(validator) => {
                    *last_disconnected = Some(validator);
                    refused_shards.insert(validator.shard);
                }
                _ => {}
            }
        })?;
        for validator in connected_validators {
            let peer = Peer::Validator(validator);
            if *reports_clock {
                report_clock(endpoint, peer);
            }
            if endpoint.get_wire_version(peer, Lane::Data) >= Some(HANDOVER_WIRE_VERSION) {
                core.follow_handovers(validator);
            }
        }
        let now = clock.now();
        core.observe_partial_frames(|validator| {
            let age = endpoint.get_partial_frame_time(validator, Lane::Data)?.elapsed();
            Some(now.saturating_sub(age.as_micros() as Micros))
        });
        core.poll(now);
        self.send_frames();
        Ok(())
    }

    fn send_frames(&mut self) {
        if std::mem::replace(&mut self.shard_count, self.core.network().shard_count()) != self.shard_count {
            self.endpoint.set_network(self.core.network().clone());
        }
        self.core.drain_frames(|to, frame| self.endpoint.send(Peer::Validator(to), Lane::Data, frame));
        self.endpoint.flush();
    }
}
