//! The UDP socket, with segmentation and receive offload: one system call sends a write, and one receives many.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};

use mio::net::UdpSocket;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::Type;

use super::options::create_socket;

/// The kernel grants at most `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// A peer may have this fraction of the receive buffer in flight.
const WINDOW_DIVISOR: usize = 16;
const MAX_OFFLOAD_BYTES: usize = 65_000;
const RECEIVE_SLOT_BYTES: usize = 64 << 10;
const RECEIVE_SLOT_COUNT: usize = 16;
/// Bounds the time that one turn spends on datagrams.
const MAX_READS_PER_TURN: usize = 16;

pub(super) struct DatagramSocket {
    pub socket: UdpSocket,
    state: UdpSocketState,
    is_ipv6: bool,
    pub is_readable: bool,
    pub max_window_bytes: u32,
    receive_buffer: Box<[u8]>,
}

impl DatagramSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = create_socket(address, Type::DGRAM)?;
        socket.bind(&address.into())?;
        let socket = UdpSocket::from_std(socket.into());
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let max_window_bytes = (state.recv_buffer_size((&socket).into())? / WINDOW_DIVISOR) as u32;
        let receive_buffer = vec![0; RECEIVE_SLOT_COUNT * RECEIVE_SLOT_BYTES].into();
        Ok(Self {
            socket,
            state,
            is_ipv6: address.is_ipv6(),
            is_readable: false,
            max_window_bytes,
            receive_buffer,
        })
    }

    /// Sends `packets`, each of `packet_bytes`. A failure is packet loss, to which the path's window responds.
    pub fn send_packets(&self, mut destination: SocketAddr, packets: &[u8], packet_bytes: usize) {
        if let (true, IpAddr::V4(ip)) = (self.is_ipv6, destination.ip()) {
            destination.set_ip(ip.to_ipv6_mapped().into());
        }
        let segment_count = self.state.max_gso_segments().min(MAX_OFFLOAD_BYTES / packet_bytes).max(1);
        for contents in packets.chunks(segment_count * packet_bytes) {
            let segment_size = (contents.len() > packet_bytes).then_some(packet_bytes);
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                tracing::debug!(%destination, %error, "cannot send a datagram");
            }
        }
    }

    /// Passes each group of packets of one size, and that size, to `handle`.
    pub fn receive_packets(&mut self, handle: &mut dyn FnMut(&mut [u8], usize)) {
        for _ in 0..MAX_READS_PER_TURN {
            let mut slots = self.receive_buffer.chunks_mut(RECEIVE_SLOT_BYTES);
            let mut slices: [_; RECEIVE_SLOT_COUNT] =
                std::array::from_fn(|_| IoSliceMut::new(slots.next().unwrap_or_default()));
            let mut metadata = [RecvMeta::default(); RECEIVE_SLOT_COUNT];
            let slot_count;
            (slot_count, self.is_readable) =
                match self.state.recv((&self.socket).into(), &mut slices, &mut metadata) {
                    Ok(slot_count) => (slot_count, slot_count == RECEIVE_SLOT_COUNT),
                    Err(error) => (0, error.kind() != io::ErrorKind::WouldBlock),
                };
            for (slot, meta) in slices.iter_mut().zip(&metadata).take(slot_count) {
                handle(&mut slot[..meta.len], meta.stride.max(1));
            }
            if !self.is_readable {
                return;
            }
        }
    }
}
