//! The paths of all sessions: their creation, their timers, and their exchange with the sockets and the sessions.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use mio::Token;
use mojave_types::{Network, ValidatorId, decode, encode};

use super::block::Coder;
use super::cipher::{Cipher, PathId, SECRET_BYTES, read_path_id};
use super::format::{MIN_PACKET_BYTES, Offer};
use super::path::{Path, Workspace};
use super::route::Route;
use super::urgent_frames::UrgentFrames;
use crate::error::ConnectionError;
use crate::event::{Event, Handler, Peer};
use crate::resolver::Resolver;
use crate::sessions::{ReadQueue, Session, Sessions};
use crate::sockets::{DatagramInfo, PacketQueue, Sockets, Waker};

const EXPORTER_LABEL: &[u8] = b"EXPORTER-mojave-datagrams";
/// The unacknowledged bytes that a validator and a client may send on one path.
const VALIDATOR_WINDOW_BYTES: u32 = 4 << 20;
const CLIENT_WINDOW_BYTES: u32 = 512 << 10;
/// What one turn reads from the socket of the validators' packets.
const MAX_VALIDATOR_READ_BYTES: usize = 16 << 20;

pub(crate) struct Routes {
    /// By session.
    routes: HashMap<Token, Route>,
    tokens: HashMap<PathId, Token>,
    socket_info: DatagramInfo,
    resolver: Resolver<ValidatorId>,
    resolving: HashSet<ValidatorId>,
    /// Those for which the warning has been logged.
    small_mtu_peers: HashSet<ValidatorId>,
    /// The routes that the next flush visits.
    dirty_tokens: Vec<Token>,
    timers: BTreeSet<(Instant, Token)>,
    workspace: Workspace,
    pub urgent_frames: UrgentFrames,
    /// The validators whose path has opened since the caller took them.
    pub reached_validators: Vec<ValidatorId>,
    pub lost_packet_count: u64,
    pub sent_packet_count: u64,
}

fn mark_dirty(route: &mut Route, token: Token, dirty_tokens: &mut Vec<Token>) {
    if !std::mem::replace(&mut route.is_dirty, true) {
        dirty_tokens.push(token);
    }
}

/// Queues what `route` has to send over TCP.
fn forward_messages(route: &mut Route, token: Token, sessions: &mut Sessions) {
    for message in std::mem::take(&mut route.path.stream_messages) {
        sessions.queue_escaped_frame(token, &encode(&message));
    }
}

impl Routes {
    pub fn new(socket_info: DatagramInfo, waker: Waker) -> Self {
        Coder::start_building_tables();
        Self {
            routes: HashMap::default(),
            tokens: HashMap::default(),
            socket_info,
            resolver: Resolver::new(waker),
            resolving: HashSet::default(),
            small_mtu_peers: HashSet::default(),
            dirty_tokens: Vec::new(),
            timers: BTreeSet::new(),
            workspace: Workspace::default(),
            urgent_frames: UrgentFrames::default(),
            reached_validators: Vec::new(),
            lost_packet_count: 0,
            sent_packet_count: 0,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|(deadline, _)| *deadline)
    }

    pub fn count_unsent_bytes(&self, token: Token) -> usize {
        self.routes.get(&token).map_or(0, |route| route.path.sender.count_unsent_bytes())
    }

    /// Returns `None` unless the path of the session is open and has a sample.
    pub fn get_round_trip(&self, token: Token) -> Option<Duration> {
        let path = &self.routes.get(&token)?.path;
        Some(path.congestion.round_trip.smoothed).filter(|time| path.prober.is_open() && !time.is_zero())
    }

    pub fn count_lost_packets(&self, token: Token) -> u64 {
        self.routes.get(&token).map_or(0, |route| route.lost_packet_count)
    }

    /// Derives the path of a session whose handshake has completed, and offers it to the peer.
    pub fn add_route(
        &mut self,
        token: Token,
        sessions: &mut Sessions,
        network: &Network,
        (packet_bytes, is_validator): (usize, bool),
    ) -> Option<()> {
        let session = sessions.get(token)?;
        let peer = session.get_peer()?;
        let (mut path_id, mut window_bytes): (PathId, _) = (rand::random(), CLIENT_WINDOW_BYTES);
        if let Peer::Validator(validator) = peer {
            path_id[..4].copy_from_slice(&self.socket_info.validator_prefix);
            window_bytes = VALIDATOR_WINDOW_BYTES;
            if packet_bytes < MIN_PACKET_BYTES && is_validator && self.small_mtu_peers.insert(validator) {
                tracing::warn!(peer = %validator, packet_bytes, "the MTU is too small for datagrams");
            }
        }
        if packet_bytes < MIN_PACKET_BYTES || self.tokens.contains_key(&path_id) {
            return None;
        }
        let secret = session.connection.tls.export_keying_material([0; SECRET_BYTES], EXPORTER_LABEL, None);
        let offer = Offer { path_id, window_bytes, burst_bytes: self.socket_info.burst_bytes };
        let path = Path::new(
            Cipher::new(&secret.ok()?, session.is_outbound()),
            packet_bytes,
            offer,
            session.opened_at,
        );
        let mut route = Route::new(path, path_id, peer, session.remote_address);
        match peer {
            Peer::Validator(validator) if is_validator => {
                self.find_validator(&mut route, validator, session, network)?
            }
            Peer::Validator(_) => route.destinations.push(session.remote_address),
            Peer::Client(_) => {}
        }
        forward_messages(&mut route, token, sessions);
        self.tokens.insert(path_id, token);
        self.routes.insert(token, route);
        Some(())
    }

    /// Sets the destination to the address in genesis, or starts to resolve it.
    fn find_validator(
        &mut self,
        route: &mut Route,
        validator: ValidatorId,
        session: &Session,
        network: &Network,
    ) -> Option<()> {
        let address = network.find_address(validator)?;
        route.session_address.set_port(address.rsplit_once(':')?.1.parse().ok()?);
        route.destinations.extend(address.parse::<SocketAddr>());
        route.warning_probe_count = Some(Route::compute_warning_probe_count(session.handshake_duration));
        if route.destinations.is_empty() && self.resolving.insert(validator) {
            self.resolver.start_lookup(validator, address.clone());
        }
        Some(())
    }

    pub fn remove_route(&mut self, token: Token) {
        if let Some(route) = self.routes.remove(&token) {
            self.tokens.remove(&route.path_id);
            route.timer.map(|time| self.timers.remove(&(time, token)));
        }
    }

    /// Queues `frame` on the path of a session, and returns whether there was room. Returns `None` if it must take TCP.
    pub fn queue_frame(
        &mut self,
        token: Token,
        (frame, is_urgent): (&[u8], bool),
        sessions: &mut Sessions,
        now: Instant,
    ) -> Option<bool> {
        let route = self.routes.get_mut(&token)?;
        mark_dirty(route, token, &mut self.dirty_tokens);
        if !route.prepare_frame(now) {
            forward_messages(route, token, sessions);
            return None;
        }
        let has_room = route.path.sender.count_unsent_bytes() < sessions.get_limits().max_queue_bytes;
        Some(has_room.then(|| route.path.sender.queue_frame(frame, is_urgent)).is_some())
    }

    /// Queues `frame` on the TCP connection of a session, and returns whether there was room.
    pub fn queue_stream_frame(&mut self, token: Token, frame: &[u8], sessions: &mut Sessions) -> bool {
        let Some(route) = self.routes.get_mut(&token) else { return sessions.queue_frame(token, frame) };
        if !sessions.has_queue_room(token) {
            return false;
        }
        if route.path.try_queue_segments(frame) {
            forward_messages(route, token, sessions);
            return true;
        }
        sessions.queue_frame(token, frame)
    }

    /// Counts a frame that has arrived on the session's TCP connection.
    pub fn skip_received_frame(&mut self, token: Token, frame_bytes: usize) {
        if let Some(route) = self.routes.get_mut(&token).filter(|route| route.path.has_peer_offer()) {
            route.path.receiver.skip_frame(frame_bytes);
        }
    }

    /// Handles an escaped frame of the session. Without a route, it is an offer that this end declines.
    pub fn apply_message(&mut self, token: Token, frame: &[u8]) -> Result<(), ConnectionError> {
        let Some(route) = self.routes.get_mut(&token) else { return Ok(()) };
        mark_dirty(route, token, &mut self.dirty_tokens);
        route.path.apply_message(decode(frame).map_err(|_| ConnectionError::MalformedPathMessage)?)
    }

    /// Delivers the frames that are next on the session's path, for about `max_bytes`, and returns their cost.
    pub fn deliver_frames(
        &mut self,
        token: Token,
        (max_bytes, max_frame_bytes): (usize, usize),
        now: Instant,
        handle: &mut Handler<'_>,
    ) -> Result<usize, ConnectionError> {
        let Some(route) = self.routes.get_mut(&token) else { return Ok(0) };
        mark_dirty(route, token, &mut self.dirty_tokens);
        let from = route.peer;
        let mut deliver = |bytes: &[u8]| handle(Event::Frame { from, bytes });
        route.path.deliver_frames((max_bytes, max_frame_bytes), &mut self.workspace, now, &mut deliver)
    }

    /// Sends what is due on the routes that have changed or whose timer has expired.
    pub fn flush_routes(&mut self, sessions: &mut Sessions, sockets: &mut dyn Sockets) {
        let now = Instant::now();
        for (_, token) in self.timers.iter().take_while(|(time, _)| *time <= now) {
            self.routes.entry(*token).and_modify(|route| mark_dirty(route, *token, &mut self.dirty_tokens));
        }
        for token in self.dirty_tokens.drain(..) {
            let Some(route) = self.routes.get_mut(&token) else { continue };
            route.is_dirty = false;
            let read_stream_state = || {
                let mut state = sockets.read_stream_state(token)?;
                state.unacknowledged_bytes += sessions.get(token)?.connection.count_unsent_bytes();
                Some(state)
            };
            route.path.compare_loss(read_stream_state, now);
            route.send_packets(&mut self.workspace, now, &mut |destination, packets, packet_bytes| {
                self.sent_packet_count += (packets.len() / packet_bytes) as u64;
                sockets.queue_packets(destination, packets, packet_bytes);
            });
            forward_messages(route, token, sessions);
            let deadline = route.get_deadline();
            if deadline != route.timer {
                std::mem::replace(&mut route.timer, deadline).map(|time| self.timers.remove(&(time, token)));
                self.timers.extend(deadline.map(|time| (time, token)));
            }
            let byte_count = route.path.sender.count_buffered_bytes()
                + route.path.sender.count_segment_bytes()
                + route.path.receiver.count_buffered_bytes();
            sessions.set_path_bytes(token, byte_count);
        }
        sockets.get_kernel().flush_packets();
    }

    fn apply_lookups(&mut self) {
        while let Some((validator, result)) = self.resolver.take_result() {
            self.resolving.remove(&validator);
            for (token, route) in &mut self.routes {
                if route.peer == Peer::Validator(validator) && route.destinations.is_empty() {
                    route.set_resolved_addresses(result.as_deref().unwrap_or_default());
                    mark_dirty(route, *token, &mut self.dirty_tokens);
                }
            }
        }
    }

    /// Reads the sockets. A session with a complete block joins `read_queue`, and a validator's urgent frames are
    /// appended to `urgent_frames`.
    pub fn receive_packets(
        &mut self,
        sockets: &mut dyn Sockets,
        sessions: &mut Sessions,
        read_queue: &mut ReadQueue,
        now: Instant,
    ) {
        self.apply_lookups();
        let max_client_bytes = sessions.get_limits().max_client_read_bytes;
        for (queue, max_bytes) in
            [(PacketQueue::Validators, MAX_VALIDATOR_READ_BYTES), (PacketQueue::Others, max_client_bytes)]
        {
            sockets.receive_packets(queue, max_bytes, &mut |source, packets, packet_bytes| {
                for packet in packets.chunks_mut(packet_bytes) {
                    if let Some(session) =
                        self.receive_packet(source, packet, now).and_then(|token| sessions.get_mut(token))
                    {
                        session.has_path_input = true;
                        read_queue.push_session(session);
                    }
                }
            });
        }
    }

    /// Returns the session for which `packet` completes a block.
    fn receive_packet(&mut self, source: SocketAddr, packet: &mut [u8], now: Instant) -> Option<Token> {
        let token = *self.tokens.get(&read_path_id(packet)?)?;
        let route = self.routes.get_mut(&token)?;
        let was_open = route.path.prober.is_open();
        let reception = route.receive_packet(source, packet, now)?;
        mark_dirty(route, token, &mut self.dirty_tokens);
        if let Peer::Validator(validator) = route.peer {
            self.reached_validators.extend((!was_open && route.path.prober.is_open()).then_some(validator));
            self.lost_packet_count = self.lost_packet_count.saturating_add(reception.lost_packet_count);
            route.lost_packet_count = route.lost_packet_count.saturating_add(reception.lost_packet_count);
            let frames =
                route.path.receiver.get_urgent_frames(reception.completed_block?, &mut self.workspace.coder);
            self.urgent_frames.push_frames(validator, frames.unwrap_or_default());
        }
        reception.completed_block.map(|_| token)
    }
}
