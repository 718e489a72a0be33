//! Links: dialing one lane of one validator, and choosing the connection that carries it.
//!
//! Either end may dial, and a connection carries both directions. When both dial at once, both ends send on the
//! connection that the lower validator id dialed. The other stays open as a standby, so no frame in flight is lost.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::Token;
use mojave_types::{Lane, ValidatorId};

use super::session::Role;
use super::turn::Timer;
use super::{Endpoint, Event, Peer};
use crate::ConnectionError;
use crate::connection::Connection;
use crate::framing::append_frame;
use crate::socket::start_connect;

const MIN_DIAL_BACKOFF: Duration = Duration::from_millis(10);
/// A connection that lasted this long resets the backoff.
const MIN_STABLE_LIFETIME: Duration = Duration::from_secs(1);

pub(super) type LinkKey = (ValidatorId, Lane);

#[derive(Default)]
pub(super) struct Link {
    /// The session on which frames are sent.
    pub active: Option<Token>,
    /// The session that lost a simultaneous dial. It only receives.
    standby: Option<Token>,
    /// Whether a dial is waiting for its backoff, resolving or in its handshake.
    is_dialing: bool,
    /// The addresses that the current dial has not tried, last first.
    untried_addresses: Vec<SocketAddr>,
    /// Frames that wait for a connection. A failed dial drops them.
    pub queued_frames: Vec<u8>,
    backoff: Duration,
    earliest_dial: Option<Instant>,
    pub last_error: Option<ConnectionError>,
}

impl Link {
    fn record_failure(&mut self, error: ConnectionError, max_backoff: Duration) {
        self.earliest_dial = Some(Instant::now() + self.backoff);
        self.backoff = (self.backoff * 2).max(MIN_DIAL_BACKOFF).min(max_backoff);
        self.last_error = Some(error);
    }
}

impl Endpoint {
    /// Returns whether the frame was queued.
    pub(super) fn queue_until_connected(&mut self, key: LinkKey, frame: &[u8]) -> bool {
        self.request_dial(key);
        // Every link may be dialing at once, so each gets a share of the total, which still admits one frame.
        let max_bytes = self.limits.max_validator_buffer_bytes / self.links.len().max(1);
        let max_bytes = max_bytes.clamp(1, self.limits.max_queue_bytes.max(1));
        match self.links.get_mut(&key) {
            Some(link) if link.is_dialing && link.queued_frames.len() < max_bytes => {
                append_frame(&mut link.queued_frames, frame);
                true
            }
            _ => false,
        }
    }

    pub(super) fn request_dial(&mut self, key: LinkKey) {
        if self.local_id == Some(key.0) || self.network.get_validator(key.0).is_none() {
            return;
        }
        let link = self.links.entry(key).or_default();
        if link.is_dialing || link.active.is_some() {
            return;
        }
        link.is_dialing = true;
        match link.earliest_dial.filter(|time| *time > Instant::now()) {
            Some(time) => self.timers.push(Reverse((time, Timer::Dial(key)))),
            None => self.start_dial(key),
        }
    }

    pub(super) fn start_dial(&mut self, key: LinkKey) {
        let Some(validator) = self.network.get_validator(key.0) else { return };
        match validator.address.parse() {
            Ok(address) => self.dial_addresses(key, Ok(vec![address])),
            Err(_) => self.resolver.start_lookup(key, validator.address.clone()),
        }
    }

    pub(super) fn dial_addresses(&mut self, key: LinkKey, addresses: std::io::Result<Vec<SocketAddr>>) {
        let error = match addresses {
            Ok(addresses) => {
                self.links.entry(key).or_default().untried_addresses = addresses.into_iter().rev().collect();
                std::io::Error::other("it has no address")
            }
            Err(error) => error,
        };
        self.dial_next_address(key, ConnectionError::Resolution(error));
    }

    /// Dials the next address of the link, or fails the dial with `error` if none is left.
    pub(super) fn dial_next_address(&mut self, key: LinkKey, mut error: ConnectionError) {
        loop {
            let link = self.links.entry(key).or_default();
            if link.active.is_some() {
                link.is_dialing = false;
                link.untried_addresses.clear();
                return;
            }
            // A further address must not hide that the validator at this one is misconfigured.
            if matches!(error, ConnectionError::WrongNetwork(_) | ConnectionError::WrongKey) {
                link.untried_addresses.clear();
            }
            let Some(address) = link.untried_addresses.pop() else { return self.fail_dial(key, error) };
            match self.open_outbound_session(key, address) {
                Ok(_) => return,
                Err(next_error) => error = next_error,
            }
        }
    }

    fn open_outbound_session(&mut self, key: LinkKey, address: SocketAddr) -> Result<Token, ConnectionError> {
        let stream = start_connect(address, self.limits.dead_peer_timeout)?;
        let connection = Connection::new(stream, self.tls.start_dial(key.1)?);
        self.open_session(connection, Role::Dialing(key), address)
    }

    fn fail_dial(&mut self, key: LinkKey, error: ConnectionError) {
        let link = self.links.entry(key).or_default();
        if error.is_misconfiguration()
            && !link.last_error.as_ref().is_some_and(|last| last.is_misconfiguration())
        {
            let address = self.network.get_validator(key.0).map(|validator| validator.address.as_str());
            tracing::warn!(validator = %key.0, address, %error, "cannot connect");
        }
        link.is_dialing = false;
        link.queued_frames = Vec::new();
        link.record_failure(error, self.limits.max_dial_backoff);
        self.pending_events.push(Event::Disconnected(Peer::Validator(key.0)));
    }

    /// Adds a session whose handshake has completed to its link.
    pub(super) fn attach_session(&mut self, key: LinkKey, token: Token) {
        let Some(session) = self.sessions.get(&token) else { return };
        let link = self.links.entry(key).or_default();
        if session.is_outbound() {
            link.is_dialing = false;
            link.untried_addresses.clear();
        }
        // Any other connection is one that the peer has lost, for example in a restart.
        let is_simultaneous = |other: &Token| {
            self.sessions.get(other).is_some_and(|other| {
                other.is_outbound() != session.is_outbound()
                    && session.opened_at.duration_since(other.opened_at) < self.limits.handshake_timeout
            })
        };
        let previous_active = link.active;
        let (simultaneous, stale): (Vec<_>, Vec<_>) =
            link.active.into_iter().chain(link.standby).partition(is_simultaneous);
        let is_preferred = session.is_outbound() == (self.local_id < Some(key.0));
        (link.active, link.standby) = match simultaneous.first() {
            Some(other) if !is_preferred => (Some(*other), Some(token)),
            other => (Some(token), other.copied()),
        };
        link.last_error = None;
        if previous_active.is_none_or(|previous| stale.contains(&previous)) {
            self.pending_events.extend(previous_active.map(|_| Event::Disconnected(Peer::Validator(key.0))));
            self.pending_events.push(Event::Connected(key.0));
        }
        if let Some(session) = self.sessions.get_mut(&token) {
            session.connection.plaintext = std::mem::take(&mut link.queued_frames);
        }
        for token in stale {
            self.close_session(token, ConnectionError::Replaced);
        }
    }

    pub(super) fn detach_session(
        &mut self,
        key: LinkKey,
        token: Token,
        opened_at: Instant,
        error: ConnectionError,
    ) {
        let link = self.links.entry(key).or_default();
        link.standby.take_if(|standby| *standby == token);
        if link.active != Some(token) {
            return;
        }
        link.active = link.standby.take();
        self.pending_events.push(Event::Disconnected(Peer::Validator(key.0)));
        if link.active.is_some() {
            self.pending_events.push(Event::Connected(key.0));
            return;
        }
        if opened_at.elapsed() >= MIN_STABLE_LIFETIME {
            link.backoff = Duration::ZERO;
        }
        link.record_failure(error, self.limits.max_dial_backoff);
    }
}
