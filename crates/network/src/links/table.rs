//! All links of an endpoint, and the timers and name lookups of their dials.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::Token;
use mojave_types::{Network, ValidatorId};

use super::dial::Dial;
use super::link::Link;
use crate::config::Limits;
use crate::error::ConnectionError;
use crate::event::{Event, LinkKey, Peer};
use crate::framing::append_frame;
use crate::resolver::Resolver;
use crate::sessions::{ClosedSession, Role, Sessions};
use crate::sockets::{Sockets, Waker};
use crate::tls::TlsContext;

/// A stalled dial drops a larger queue, so that a long outage does not end in a burst of obsolete frames.
const MAX_STALLED_QUEUE_BYTES: usize = 16 << 10;

pub(crate) struct Links {
    pub network: Arc<Network>,
    local_id: Option<ValidatorId>,
    limits: Limits,
    links: HashMap<LinkKey, Link>,
    timers: BTreeSet<(Instant, LinkKey)>,
    resolver: Resolver<LinkKey>,
    /// The changes that the caller has yet to see.
    pub events: Vec<Event<'static>>,
}

fn get_address(network: &Network, (validator, _): LinkKey) -> String {
    network.find_address(validator).unwrap_or_default()
}

impl Links {
    pub fn new(network: Arc<Network>, local_id: Option<ValidatorId>, limits: Limits, waker: Waker) -> Self {
        let (links, timers, events) = Default::default();
        Self { network, local_id, limits, links, timers, resolver: Resolver::new(waker), events }
    }

    /// Returns the session on which the link sends.
    pub fn get_active_token(&self, key: LinkKey) -> Option<Token> {
        self.links.get(&key)?.active
    }

    /// Returns the sessions on which the link receives.
    pub fn list_tokens(&self, key: LinkKey) -> impl Iterator<Item = Token> {
        self.links.get(&key).into_iter().flat_map(|link| [link.active, link.standby]).flatten()
    }

    pub fn get_last_error(&self, key: LinkKey) -> Option<&ConnectionError> {
        self.links.get(&key)?.last_error.as_ref()
    }

    pub fn count_queued_bytes(&self, key: LinkKey) -> usize {
        self.links.get(&key).map_or(0, |link| link.queued_frames.len())
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|(time, _)| *time)
    }

    fn get_link(&mut self, key: LinkKey) -> &mut Link {
        self.links.entry(key).or_default()
    }

    fn set_timer(&mut self, key: LinkKey, time: Option<Instant>) {
        if let Some(previous_time) = std::mem::replace(&mut self.get_link(key).timer, time) {
            self.timers.remove(&(previous_time, key));
        }
        self.timers.extend(time.map(|time| (time, key)));
    }

    fn report_error(&mut self, key: LinkKey, error: ConnectionError, now: Instant) {
        self.links.entry(key).or_default().report_error(key, &get_address(&self.network, key), error, now);
    }

    /// Returns whether the frame was queued.
    pub fn queue_until_connected(&mut self, key: LinkKey, frame: &[u8]) -> bool {
        self.request_dial(key);
        // Every link may be dialing at once, so each gets a share of the total, which still admits one frame.
        let max_bytes = self.limits.max_validator_buffer_bytes / self.links.len().max(1);
        let max_bytes = max_bytes.clamp(1, self.limits.max_queue_bytes.max(1));
        let link = self.links.get_mut(&key).filter(|link| link.queued_frames.len() < max_bytes);
        link.map(|link| append_frame(&mut link.queued_frames, frame)).is_some()
    }

    /// `advance_dials` starts the dial after the link's backoff.
    pub fn request_dial(&mut self, key: LinkKey) {
        if self.local_id == Some(key.0)
            || self.network.get_validator(key.0).is_none()
            || self.local_id.is_some() && self.network.is_retired(key.0.shard)
        {
            return;
        }
        let link = self.links.entry(key).or_default();
        if link.dial.is_none() && link.active.is_none() {
            let now = Instant::now();
            let start = link.earliest_dial.map_or(now, |time| time.max(now));
            link.dial = Some(Dial::new(self.limits.handshake_timeout, link.timeout_count, start));
            self.set_timer(key, Some(start));
        }
    }

    pub fn advance_dials(
        &mut self,
        tls: &TlsContext,
        sessions: &mut Sessions,
        sockets: &mut dyn Sockets,
        now: Instant,
    ) {
        while let Some((key, result)) = self.resolver.take_result() {
            let link = self.get_link(key);
            link.is_resolving = false;
            match (&mut link.dial, result) {
                (Some(dial), Ok(addresses)) => {
                    dial.set_addresses(addresses);
                    self.set_timer(key, Some(now));
                }
                (Some(_), Err(error)) => {
                    self.fail_attempt(key, ConnectionError::Resolution(error), sessions, now)
                }
                (None, _) => {}
            }
        }
        while let Some(&(_, key)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.set_timer(key, None);
            let Some(address) = self.prepare_attempt(key, sessions, now) else { continue };
            let result = (tls.start_dial(key.1))
                .and_then(|connection| Ok((sockets.get_kernel().connect_stream(address)?, connection)));
            match result {
                Ok((token, connection)) => {
                    sessions.open_session(token, connection, Role::Dialing(key), address, now);
                    let dial = self.get_link(key).dial.as_mut().expect("only a dial has an address");
                    dial.attempts.push(token);
                    let time = dial.get_next_attempt_time();
                    self.set_timer(key, Some(time));
                }
                Err(error) => self.fail_attempt(key, error, sessions, now),
            }
        }
    }

    /// Handles the dial's timer, and returns the address to try now.
    fn prepare_attempt(&mut self, key: LinkKey, sessions: &mut Sessions, now: Instant) -> Option<SocketAddr> {
        let link = self.links.get_mut(&key)?;
        let dial = link.dial.as_mut()?;
        let (deadline, stall) = (dial.get_deadline(), dial.measure_stall(now));
        if deadline <= now {
            link.timeout_count += 1;
            let error = ConnectionError::HandshakeTimeout(dial.get_timeout());
            self.fail_dial(key, error, sessions, now);
            return None;
        }
        if let Some(token) = dial.take_replaced_attempt() {
            sessions.close_session(token, ConnectionError::Replaced);
        }
        let name = &get_address(&self.network, key);
        if !dial.has_untried_address() {
            match name.parse() {
                Ok(address) => dial.set_addresses(vec![address]),
                Err(_) if std::mem::replace(&mut link.is_resolving, true) => {}
                Err(_) => self.resolver.start_lookup(key, name.to_owned()),
            }
        }
        let address = dial.take_address(now);
        if let Some(duration) = stall {
            link.report_error(key, name, ConnectionError::HandshakeTimeout(duration), now);
            if link.queued_frames.len() > MAX_STALLED_QUEUE_BYTES {
                link.queued_frames = Vec::new();
                self.events.push(Event::Disconnected(Peer::Validator(key.0)));
            }
        }
        self.set_timer(key, Some(deadline));
        address
    }

    /// Continues with the next address or the remaining attempt. Without either, the dial fails.
    fn fail_attempt(&mut self, key: LinkKey, error: ConnectionError, sessions: &mut Sessions, now: Instant) {
        let Some(dial) = &self.get_link(key).dial else { return };
        // A further address must not hide that the validator at this one is misconfigured.
        let is_final = matches!(error, ConnectionError::WrongNetwork(_) | ConnectionError::WrongKey);
        if is_final || (dial.attempts.is_empty() && !dial.has_untried_address()) {
            return self.fail_dial(key, error, sessions, now);
        }
        let time = if dial.has_untried_address() { now } else { dial.get_next_attempt_time() };
        self.set_timer(key, Some(time));
    }

    fn fail_dial(&mut self, key: LinkKey, error: ConnectionError, sessions: &mut Sessions, now: Instant) {
        self.end_dial(key, sessions);
        self.report_error(key, error, now);
        let max_backoff = self.limits.max_dial_backoff;
        self.get_link(key).delay_next_dial(Duration::ZERO, max_backoff, now);
        self.events.push(Event::Disconnected(Peer::Validator(key.0)));
    }

    /// Closes the attempts that are still in their handshake, and returns the queued frames.
    fn end_dial(&mut self, key: LinkKey, sessions: &mut Sessions) -> Vec<u8> {
        self.set_timer(key, None);
        let link = self.get_link(key);
        for token in link.dial.take().into_iter().flat_map(|dial| dial.attempts) {
            if sessions.get(token).is_some_and(|session| session.role == Role::Dialing(key)) {
                sessions.close_session(token, ConnectionError::Replaced);
            }
        }
        std::mem::take(&mut link.queued_frames)
    }

    /// Adds a session whose handshake has completed to its link, and moves the queued frames to it.
    pub fn attach_session(&mut self, key: LinkKey, token: Token, sessions: &mut Sessions) {
        let Some(session) = sessions.get(token) else { return };
        let link = self.links.entry(key).or_default();
        let previous_active = link.active;
        let stale = link.add_session(session, sessions, self.local_id, key.0);
        if previous_active.is_none_or(|previous| stale.contains(&previous)) {
            self.events.extend(previous_active.map(|_| Event::Disconnected(Peer::Validator(key.0))));
            self.events.push(Event::Connected(key.0));
        }
        stale.into_iter().for_each(|token| sessions.close_session(token, ConnectionError::Replaced));
        let frames = self.end_dial(key, sessions);
        if let Some(session) = sessions.get_mut(token) {
            session.connection.plaintext.extend(frames);
        }
    }

    /// Closes the link to a member that has left, and drops its frames. The next dial reaches its successor at once.
    pub fn reset_link(&mut self, key: LinkKey, sessions: &mut Sessions) {
        if self.links.contains_key(&key) {
            self.end_dial(key, sessions);
            for token in Vec::from_iter(self.list_tokens(key)) {
                sessions.close_session(token, ConnectionError::Replaced);
            }
            self.links.remove(&key);
            self.events.push(Event::Disconnected(Peer::Validator(key.0)));
        }
    }

    /// Records that the peer has accepted a connection.
    pub fn clear_error(&mut self, key: LinkKey) {
        self.get_link(key).clear_error(key);
    }

    pub fn remove_session(
        &mut self,
        key: LinkKey,
        ClosedSession { session, error }: ClosedSession,
        sessions: &mut Sessions,
    ) {
        let (token, now) = (session.connection.token, Instant::now());
        let link = self.links.entry(key).or_default();
        if let Some(dial) = link.dial.as_mut().filter(|dial| dial.attempts.contains(&token)) {
            dial.attempts.retain(|attempt| *attempt != token);
            return self.fail_attempt(key, error, sessions, now);
        }
        link.standby.take_if(|standby| *standby == token);
        if link.active != Some(token) {
            return;
        }
        link.active = link.standby.take();
        self.events.push(match error {
            ConnectionError::CredentialRefused(_) => Event::Refused(key.0),
            _ => Event::Disconnected(Peer::Validator(key.0)),
        });
        if link.active.is_some() {
            return self.events.push(Event::Connected(key.0));
        }
        link.delay_next_dial(now - session.opened_at, self.limits.max_dial_backoff, now);
        self.report_error(key, error, now);
    }
}
