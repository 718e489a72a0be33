//! Connects a [`ClientCore`] to sockets and a clock, on the caller's thread.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mojave_network::{Clock, Endpoint, EndpointConfig, Event, Limits, LinkEmulation, Peer, Waker};
use mojave_types::{Lane, Micros, Network, ValidatorId};

use crate::{ClientConfig, ClientCore};

pub struct Driver {
    pub core: ClientCore,
    endpoint: Endpoint,
    clock: Clock,
    /// The validator whose connection closed last.
    last_disconnected: Option<ValidatorId>,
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
        let core = ClientCore::new(network.clone(), config, rand::random());
        let endpoint =
            Endpoint::new(EndpointConfig { network, identity: None, listener: None, emulation, limits })?;
        Ok(Self { core, endpoint, clock: Clock::new(), last_disconnected: None })
    }

    pub fn now(&self) -> Micros {
        self.clock.now()
    }

    /// Returns a handle with which another thread ends the wait in [`Self::run_once`].
    pub fn get_waker(&self) -> Waker {
        self.endpoint.get_waker()
    }

    /// Dials every validator, so that no later call waits for a handshake.
    pub fn connect_all(&mut self) {
        for validator in self.core.network().validators() {
            self.endpoint.connect(validator, Lane::Data);
        }
    }

    /// Describes the newest connection failure since the last call.
    pub fn take_connection_error(&mut self) -> Option<String> {
        let validator = self.last_disconnected.take()?;
        let address = &self.core.network().get_validator(validator)?.address;
        let error = self.endpoint.get_last_error(validator, Lane::Data)?;
        Some(format!("validator {validator} at {address}: {error}"))
    }

    /// Sends what is queued, waits at most `max_wait` for input or a timer, and processes it. The caller then
    /// takes the events from `core`.
    pub fn run_once(&mut self, max_wait: Duration) -> io::Result<()> {
        self.send_frames();
        let deadline = if self.core.has_events() { Some(0) } else { self.core.next_deadline() };
        let timer_wait = deadline.map(|deadline| Duration::from_micros(deadline.saturating_sub(self.now())));
        let Self { core, endpoint, clock, last_disconnected } = self;
        let mut turn_time = None;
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
                _ => {}
            }
        })?;
        core.poll(clock.now());
        self.send_frames();
        Ok(())
    }

    fn send_frames(&mut self) {
        self.core.drain_frames(|to, frame| self.endpoint.send(Peer::Validator(to), Lane::Data, frame));
        self.endpoint.flush();
    }
}
