//! A path, and the addresses to which its packets may go.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::cipher::PathId;
use super::path::{Path, Reception, Workspace};
use crate::event::Peer;

/// A NAT may forget a client's port after 30 s, so a validator sends only to a client that it has heard recently.
const NAT_BINDING_LIFETIME: Duration = Duration::from_secs(15);
/// A validator's path is reported when this many probes, which take at least 15 s, and twice the handshake of its
/// session have passed without an answer.
const WARNING_PROBE_COUNT: u64 = 18;
/// Until a client's port is validated, it gets at most this many times the bytes that came from it, as in QUIC.
const MAX_AMPLIFICATION: usize = 3;

pub(super) struct Route {
    pub path: Path,
    pub path_id: PathId,
    pub peer: Peer,
    /// The session's remote IP address. With a validator, it has the port in genesis.
    pub session_address: SocketAddr,
    /// The addresses that probes try in turn. It is empty until a host name is resolved or a client's packet arrives.
    pub destinations: Vec<SocketAddr>,
    /// What may be sent to a client's port while the path is closed.
    unvalidated_credit_bytes: usize,
    /// Whether the route is in `Routes::dirty_tokens`.
    pub is_dirty: bool,
    /// Its entry in `Routes::timers`.
    pub timer: Option<Instant>,
    /// `None` if no warning is to be logged.
    pub warning_probe_count: Option<u64>,
    /// Only those of a validator are counted.
    pub lost_packet_count: u64,
}

impl Route {
    pub fn new(path: Path, path_id: PathId, peer: Peer, session_address: SocketAddr) -> Self {
        Self {
            path,
            path_id,
            peer,
            session_address,
            destinations: Vec::new(),
            unvalidated_credit_bytes: 0,
            is_dirty: false,
            timer: None,
            warning_probe_count: None,
            lost_packet_count: 0,
        }
    }

    pub fn compute_warning_probe_count(handshake_duration: Duration) -> u64 {
        WARNING_PROBE_COUNT + 2 * handshake_duration.as_secs()
    }

    fn is_to_client(&self) -> bool {
        matches!(self.peer, Peer::Client(_))
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.path.get_deadline().filter(|_| !self.destinations.is_empty())
    }

    /// A host with several addresses may dial from one on which it does not listen, so the session's address comes
    /// first only if the host name has it too.
    pub fn set_resolved_addresses(&mut self, addresses: &[SocketAddr]) {
        self.destinations =
            addresses.iter().copied().filter(|other| *other != self.session_address).collect();
        let index = if addresses.contains(&self.session_address) { 0 } else { self.destinations.len() };
        self.destinations.insert(index, self.session_address);
    }

    fn replace_client_address(&mut self, address: Option<SocketAddr>, now: Instant) {
        (self.destinations, self.unvalidated_credit_bytes) = (address.into_iter().collect(), 0);
        self.path.prober.invalidate_destination(now);
        self.path.abandon_blocks(now);
    }

    /// Returns whether a frame may take the path now. Otherwise it asks for a probe.
    pub fn prepare_frame(&mut self, now: Instant) -> bool {
        if self.is_to_client()
            && !self.destinations.is_empty()
            && self.path.last_received_at
                + NAT_BINDING_LIFETIME
                + 2 * self.path.congestion.round_trip.smoothed
                < now
        {
            self.replace_client_address(None, now);
        }
        if self.path.prober.is_open() {
            self.path.request_loss_probe(now);
            return !self.path.selector.is_stream_selected();
        }
        // Only its own packets make a validator probe a client.
        if !self.is_to_client() {
            self.path.prober.request_probe();
        }
        let probe_count = self.path.prober.count_unanswered_probes();
        if self.warning_probe_count.take_if(|count| probe_count >= *count).is_some() {
            let (peer, addresses) = (self.peer, &self.destinations);
            tracing::warn!(
                ?peer,
                ?addresses,
                "datagrams get no answer, so all frames use TCP; is UDP blocked?"
            );
        }
        false
    }

    /// Passes what is due to `send`: a destination, packets and the size of each.
    pub fn send_packets(
        &mut self,
        workspace: &mut Workspace,
        now: Instant,
        send: &mut dyn FnMut(SocketAddr, &[u8], usize),
    ) {
        if self.destinations.is_empty() {
            return;
        }
        let needs_credit = self.is_to_client() && !self.path.prober.is_open();
        self.path.send_packets(workspace, now, &mut |index, packets, packet_bytes| {
            let cost_bytes = if needs_credit { packets.len() } else { 0 };
            if let Some(credit_bytes) = self.unvalidated_credit_bytes.checked_sub(cost_bytes) {
                self.unvalidated_credit_bytes = credit_bytes;
                send(self.destinations[index % self.destinations.len()], packets, packet_bytes);
            }
        });
    }

    /// The source of a validator's packet never becomes a destination. A client's must have the IP address of its
    /// session, and its port counts only if the packet is authentic and the newest.
    pub fn receive_packet(
        &mut self,
        source: SocketAddr,
        packet: &mut [u8],
        now: Instant,
    ) -> Option<Reception> {
        if self.is_to_client() && source.ip().to_canonical() != self.session_address.ip() {
            return None;
        }
        let reception = self.path.receive_packet(packet, now)?;
        let mut address = self.session_address;
        address.set_port(source.port());
        if self.is_to_client() && reception.is_newest {
            if self.destinations != [address] {
                self.replace_client_address(Some(address), now);
            }
            self.unvalidated_credit_bytes += MAX_AMPLIFICATION * packet.len();
        }
        if !self.is_to_client() || self.unvalidated_credit_bytes >= self.path.packet_bytes {
            self.path.prober.request_probe();
        }
        Some(reception)
    }
}
