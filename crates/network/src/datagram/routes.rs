//! The paths of all data-lane sessions: their destinations, their queued writes and their reports.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use mio::Token;
use mojave_types::ValidatorId;

use super::cipher::{Cipher, PathId, SECRET_BYTES, read_path_id};
use super::fragments::MAX_WRITE_BYTES;
use super::path::{MIN_PACKET_BYTES, Path, ReceiverState};
use super::window::REPORT_DELAY;
use crate::buffer::clear_buffer;
use crate::event::{Event, Handler, Peer};
use crate::framing::{LENGTH_BYTES, append_frame, decode_frames};
use crate::resolver::Resolver;
use crate::sessions::Session;
use crate::sockets::{Sockets, Waker};

const EXPORTER_LABEL: &[u8] = b"EXPORTER-mojave-datagrams";
/// Peers are asked for parity for this long after a lost packet on any path.
const PARITY_LIFETIME: Duration = Duration::from_secs(20);
/// A path whose probes are unanswered for this long, and for twice the handshake of its session, is reported.
const UNANSWERED_WARNING_DELAY: Duration = Duration::from_secs(15);

struct Route {
    path: Path,
    validator: ValidatorId,
    /// The session's remote IP address, with the validator's port.
    session_address: SocketAddr,
    /// The addresses that probes try in turn. It is empty while the host name is being resolved.
    destinations: Vec<SocketAddr>,
    /// The frames of the next write.
    write: Vec<u8>,
    /// Whether the route is in `dirty_tokens`.
    is_dirty: bool,
    /// `None` once the warning is logged.
    warning_delay: Option<Duration>,
}

impl Route {
    fn mark_dirty(&mut self, token: Token, dirty_tokens: &mut Vec<Token>) {
        if !self.destinations.is_empty() && !std::mem::replace(&mut self.is_dirty, true) {
            dirty_tokens.push(token);
        }
    }

    /// A host with several addresses may dial from one on which it does not listen, so the session's address comes
    /// first only if the host name has it too.
    fn set_resolved_addresses(&mut self, addresses: &[SocketAddr]) {
        self.destinations =
            addresses.iter().copied().filter(|other| *other != self.session_address).collect();
        let index = if addresses.contains(&self.session_address) { 0 } else { self.destinations.len() };
        self.destinations.insert(index, self.session_address);
    }
}

pub(crate) struct Routes {
    /// By session.
    routes: HashMap<Token, Route>,
    tokens: HashMap<PathId, Token>,
    resolver: Resolver<ValidatorId>,
    resolving: HashSet<ValidatorId>,
    /// Those for which the warning has been logged.
    small_mtu_peers: HashSet<ValidatorId>,
    dirty_tokens: Vec<Token>,
    /// In order of time. An entry is obsolete unless its path still has that deadline.
    report_deadlines: VecDeque<(Instant, Token)>,
    max_window_bytes: u32,
    last_loss_at: Instant,
    lost_packet_count: u64,
    send_buffer: Vec<u8>,
}

impl Routes {
    pub fn new(max_window_bytes: u32, waker: Waker) -> Self {
        Self {
            routes: HashMap::default(),
            tokens: HashMap::default(),
            resolver: Resolver::new(waker),
            resolving: HashSet::default(),
            small_mtu_peers: HashSet::default(),
            dirty_tokens: Vec::new(),
            report_deadlines: VecDeque::new(),
            max_window_bytes,
            last_loss_at: Instant::now(),
            lost_packet_count: 0,
            send_buffer: Vec::new(),
        }
    }

    pub fn get_lost_packet_count(&self) -> u64 {
        self.lost_packet_count
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.report_deadlines.front().map(|(deadline, _)| *deadline)
    }

    /// Derives the path of a data-lane session whose handshake has completed. `address` is the validator's in genesis.
    /// The source of a packet never becomes a destination.
    pub fn add_route(
        &mut self,
        session: &Session,
        validator: ValidatorId,
        address: &str,
        packet_bytes: usize,
    ) -> Option<()> {
        if packet_bytes < MIN_PACKET_BYTES {
            if self.small_mtu_peers.insert(validator) {
                tracing::warn!(peer = %validator, packet_bytes, "the MTU is too small for datagrams");
            }
            return None;
        }
        let secret = session.connection.tls.export_keying_material([0; SECRET_BYTES], EXPORTER_LABEL, None);
        let route = Route {
            path: Path::new(
                Cipher::new(&secret.ok()?, session.is_outbound()),
                packet_bytes,
                session.opened_at,
            ),
            validator,
            session_address: SocketAddr::new(
                session.remote_address.ip(),
                address.rsplit_once(':')?.1.parse().ok()?,
            ),
            destinations: address.parse().into_iter().collect(),
            write: Vec::new(),
            is_dirty: false,
            warning_delay: Some(UNANSWERED_WARNING_DELAY + 2 * session.handshake_duration),
        };
        if route.destinations.is_empty() && self.resolving.insert(validator) {
            self.resolver.start_lookup(validator, address.to_owned());
        }
        self.tokens.insert(route.path.get_id(), session.connection.token);
        self.routes.insert(session.connection.token, route);
        Some(())
    }

    pub fn remove_route(&mut self, token: Token) {
        if let Some(route) = self.routes.remove(&token) {
            self.tokens.remove(&route.path.get_id());
        }
    }

    /// Adds `frame` to the next write on the path of a session. Returns false if it must take a stream.
    pub fn queue_frame(&mut self, token: Token, frame: &[u8], now: Instant) -> bool {
        let Some(route) = self.routes.get_mut(&token) else { return false };
        let fits = route.write.len() + LENGTH_BYTES + frame.len() <= route.path.compute_capacity(now);
        if fits {
            append_frame(&mut route.write, frame);
        } else if !route.path.has_due_packet(now) {
            return false;
        } else if route.warning_delay.take_if(|delay| route.path.measure_unanswered_time() > *delay).is_some()
        {
            let (peer, addresses) = (route.validator, &route.destinations);
            tracing::warn!(%peer, ?addresses, "datagrams get no answer, so all frames use TCP; is UDP blocked?");
        }
        route.mark_dirty(token, &mut self.dirty_tokens);
        fits
    }

    /// Marks the paths whose report is due, and drops obsolete deadlines so that they cause no wake-up.
    fn poll_reports(&mut self, now: Instant) {
        while let Some(&(deadline, token)) = self.report_deadlines.front() {
            match self.routes.get_mut(&token).filter(|route| route.path.report_deadline == Some(deadline)) {
                Some(_) if deadline > now => return,
                Some(route) => route.mark_dirty(token, &mut self.dirty_tokens),
                None => {}
            }
            self.report_deadlines.pop_front();
        }
    }

    /// Sends the queued writes, and the probes and reports that are due.
    pub fn flush_writes(&mut self, sockets: &mut dyn Sockets, now: Instant) {
        self.poll_reports(now);
        if self.dirty_tokens.is_empty() {
            return;
        }
        let needs_parity = now - self.last_loss_at < PARITY_LIFETIME;
        let state = ReceiverState { max_window_bytes: self.max_window_bytes, needs_parity };
        for token in self.dirty_tokens.drain(..) {
            let Some(route) = self.routes.get_mut(&token) else { continue };
            route.is_dirty = false;
            let packet_bytes = route.path.seal_packets(&route.write, state, now, &mut self.send_buffer);
            clear_buffer(&mut route.write);
            let destination = route.destinations[route.path.get_probe_index() % route.destinations.len()];
            sockets.send_packets(destination, &self.send_buffer, packet_bytes);
        }
        self.poll_reports(now);
    }

    fn apply_lookups(&mut self, now: Instant) {
        while let Some((validator, result)) = self.resolver.take_result() {
            self.resolving.remove(&validator);
            for (token, route) in &mut self.routes {
                if route.validator == validator && route.destinations.is_empty() {
                    route.set_resolved_addresses(result.as_deref().unwrap_or_default());
                    if route.path.has_due_packet(now) {
                        route.mark_dirty(*token, &mut self.dirty_tokens);
                    }
                }
            }
        }
    }

    pub fn receive_frames(&mut self, sockets: &mut dyn Sockets, now: Instant, handle: &mut Handler<'_>) {
        self.apply_lookups(now);
        sockets.receive_packets(&mut |packets, packet_bytes| {
            for packet in packets.chunks_mut(packet_bytes) {
                if let Some((validator, write)) = self.receive_packet(packet, now) {
                    let from = Peer::Validator(validator);
                    // The rest of a malformed write is dropped.
                    decode_frames(&write, MAX_WRITE_BYTES, |bytes| handle(Event::Frame { from, bytes })).ok();
                }
            }
        });
    }

    /// Returns the write that `packet` completes, and its sender.
    fn receive_packet<'a>(
        &mut self,
        packet: &'a mut [u8],
        now: Instant,
    ) -> Option<(ValidatorId, Cow<'a, [u8]>)> {
        let token = *self.tokens.get(&read_path_id(packet)?)?;
        let route = self.routes.get_mut(&token)?;
        let previous_deadline = route.path.report_deadline;
        let reception = route.path.receive_packet(packet, now)?;
        match route.path.report_deadline.filter(|deadline| Some(*deadline) != previous_deadline) {
            Some(deadline) if deadline == now + REPORT_DELAY => {
                self.report_deadlines.push_back((deadline, token))
            }
            Some(_) => route.mark_dirty(token, &mut self.dirty_tokens),
            None => {}
        }
        if reception.lost_packet_count > 0 {
            self.last_loss_at = now;
            self.lost_packet_count = self.lost_packet_count.saturating_add(reception.lost_packet_count);
        }
        Some((route.validator, reception.write?))
    }
}
